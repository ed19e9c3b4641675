// The ledger's SQL, for Quorate and for PostgreSQL.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

namespace quorate::bench {

enum class Engine {
  kQuorate,
  kPostgresSynchronous,   // Plain synchronous commits.
  kPostgresAsynchronous,  // Asynchronous commits, acknowledged after a later synchronous one.
};

struct SchemaOptions {
  bool has_auto_key = false;      // `receipts` has an auto-assigned key and two more secondary indexes.
  bool coalesces_jobs = true;     // enqueue_unique instead of enqueue.
  bool writes_in_blocks = false;  // Only for Quorate.
};

// A write as a transaction block. Each step is one round trip.
enum class BlockStep : uint8_t {
  kBegin,
  kSetRequestId,
  kInsertReceipt,
  kUpdateAccount,
  kEnqueue,
  kCommit,
  kRollback
};
// The statements of add_receipt, for the steps from kInsertReceipt on.
constexpr std::array<const char*, 3> kBlockStatements = {
    "INSERT INTO receipts (user_id, receipt_id, spent_on, merchant, category, amount_cents, note) "
    "VALUES ($1, $2, $3, $4, $5, $6, $7)",
    "INSERT INTO accounts VALUES ($1, 1, $2) ON CONFLICT (user_id) "
    "DO UPDATE SET receipt_count = receipt_count + 1, total_cents = total_cents + excluded.total_cents",
    "SELECT enqueue_unique('rebuild_summary', $1)"};

struct Schema {
  std::vector<std::string> create_statements;
  std::vector<std::string> drop_statements;
  // Takes the seven columns of a receipt and a request ID, and returns a job ID.
  std::string write_statement;
  bool writes_in_blocks =
      false;  // In place of `write_statement`. A connection then takes one write at a time.
  // If set, a write is durable only after this statement, sent after the write's reply, has succeeded.
  std::optional<std::string> barrier_statement;
  std::vector<std::string> session_statements;  // Run on each connection of the load.
  // If set, the server runs no jobs itself. This statement runs those of partition {0} out of {1}.
  std::optional<std::string> job_statement;
};

Schema make_schema(Engine engine, const SchemaOptions& options);

// The reads beside the writes. Each takes a user ID.
enum class ReadQuery : uint8_t { kAccount, kSummary, kLastReceipts };
constexpr size_t kLastReceiptCount = 20;
constexpr std::array<const char*, 3> kReadStatements = {
    "SELECT receipt_count, total_cents FROM accounts WHERE user_id = $1",
    "SELECT category, receipt_count, total_cents FROM summary_cache WHERE user_id = $1",
    "SELECT receipt_id, spent_on, merchant, category, amount_cents, note FROM receipts WHERE user_id = $1 "
    "ORDER BY receipt_id DESC LIMIT 20"};

}  // namespace quorate::bench
