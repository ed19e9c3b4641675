#include "tools/bench/schema.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace quorate::bench {
namespace {

constexpr const char* kReceiptColumns =
    "user_id INTEGER NOT NULL, receipt_id BIGINT NOT NULL, spent_on TEXT NOT NULL, merchant TEXT NOT NULL, "
    "category TEXT NOT NULL, amount_cents INTEGER NOT NULL CHECK (amount_cents > 0), note TEXT NOT NULL";

// `auto_key` is the dialect's definition of an auto-assigned key column.
std::vector<std::string> make_table_statements(const SchemaOptions& options, std::string_view auto_key) {
  std::vector<std::string> statements = {
      "CREATE TABLE accounts (user_id INTEGER PRIMARY KEY, receipt_count INTEGER NOT NULL, "
      "total_cents BIGINT NOT NULL)",
      "CREATE TABLE summary_cache (user_id INTEGER NOT NULL, category TEXT NOT NULL, "
      "receipt_count INTEGER NOT NULL, total_cents BIGINT NOT NULL, PRIMARY KEY (user_id, category)) "
      "WITHOUT ROWID"};
  if (options.has_auto_key) {
    statements.push_back(fmt::format("CREATE TABLE receipts ({}, {})", auto_key, kReceiptColumns));
    statements.emplace_back("CREATE INDEX receipts_by_id ON receipts (user_id, receipt_id)");
    statements.emplace_back("CREATE INDEX receipts_by_date ON receipts (user_id, spent_on)");
  } else {
    statements.push_back(fmt::format(
        "CREATE TABLE receipts ({}, PRIMARY KEY (user_id, receipt_id)) WITHOUT ROWID", kReceiptColumns));
  }
  statements.emplace_back("CREATE INDEX receipts_by_category ON receipts (user_id, category, amount_cents)");
  return statements;
}

constexpr const char* kRebuildSummary = R"(CREATE PROCEDURE rebuild_summary(user_id INTEGER) AS $$
  DELETE FROM summary_cache WHERE user_id = :user_id;
  INSERT INTO summary_cache SELECT user_id, category, count(*), sum(amount_cents) FROM receipts
    WHERE user_id = :user_id GROUP BY category;
$$)";

constexpr const char* kAddReceipt = R"(CREATE PROCEDURE add_receipt(user_id INTEGER, receipt_id BIGINT,
    spent_on TEXT, merchant TEXT, category TEXT, amount_cents INTEGER, note TEXT) AS $$
  INSERT INTO receipts (user_id, receipt_id, spent_on, merchant, category, amount_cents, note)
    VALUES (:user_id, :receipt_id, :spent_on, :merchant, :category, :amount_cents, :note);
  INSERT INTO accounts VALUES (:user_id, 1, :amount_cents) ON CONFLICT (user_id)
    DO UPDATE SET receipt_count = receipt_count + 1, total_cents = total_cents + excluded.total_cents;
  SELECT {}('rebuild_summary', :user_id);
$$)";

Schema make_quorate_schema(const SchemaOptions& options) {
  Schema schema{
      .create_statements = make_table_statements(options, "id INTEGER PRIMARY KEY"),
      .drop_statements = {"DROP PROCEDURE IF EXISTS add_receipt", "DROP PROCEDURE IF EXISTS rebuild_summary"},
      .write_statement = "CALL add_receipt($1, $2, $3, $4, $5, $6, $7) WITH (request_id = $8)",
      .writes_in_blocks = options.writes_in_blocks};
  schema.create_statements.emplace_back(kRebuildSummary);
  schema.create_statements.push_back(
      fmt::format(fmt::runtime(kAddReceipt), options.coalesces_jobs ? "enqueue_unique" : "enqueue"));
  return schema;
}

// The advisory lock makes a duplicate wait for the attempt in flight. The lock on the account's row orders
// each enqueue with the user's rebuilds.
constexpr const char* kPostgresAddReceipt = R"(CREATE FUNCTION add_receipt(bigint, bigint, text, text, text,
    bigint, text, text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE job_id bigint;
BEGIN
  PERFORM pg_advisory_xact_lock(hashtextextended($8, 0));
  SELECT result INTO job_id FROM requests WHERE id = $8::uuid;
  IF FOUND THEN RETURN job_id; END IF;
  INSERT INTO receipts (user_id, receipt_id, spent_on, merchant, category, amount_cents, note)
    VALUES ($1, $2, $3, $4, $5, $6, $7);
  INSERT INTO accounts AS account VALUES ($1, 1, $6) ON CONFLICT (user_id)
    DO UPDATE SET receipt_count = account.receipt_count + 1, total_cents = account.total_cents + $6;
  SELECT id INTO job_id FROM jobs WHERE user_id = $1;
  IF NOT FOUND THEN INSERT INTO jobs (user_id) VALUES ($1) RETURNING id INTO job_id; END IF;
  INSERT INTO requests VALUES ($8::uuid, job_id);
  RETURN job_id;
END $$)";

// A job waits 2 seconds, so that one rebuild covers most of an upload.
constexpr const char* kPostgresRunJobs =
    R"(CREATE PROCEDURE run_jobs(partition_index int, partition_count int)
    LANGUAGE plpgsql AS $$
DECLARE job record;
BEGIN
  SET synchronous_commit = off;
  FOR job IN SELECT id, user_id FROM jobs WHERE user_id % partition_count = partition_index
      AND enqueued_at < now() - interval '2 seconds' ORDER BY id LIMIT 1000 LOOP
    PERFORM FROM accounts WHERE user_id = job.user_id FOR NO KEY UPDATE;
    DELETE FROM jobs WHERE id = job.id;
    DELETE FROM summary_cache WHERE user_id = job.user_id;
    INSERT INTO summary_cache SELECT user_id, category, count(*), sum(amount_cents) FROM receipts
      WHERE user_id = job.user_id GROUP BY user_id, category;
    COMMIT;
  END LOOP;
END $$)";

constexpr std::array kPostgresStatements = {
    "CREATE TABLE requests (id uuid PRIMARY KEY, result bigint NOT NULL)",
    "CREATE TABLE jobs (id bigserial PRIMARY KEY, user_id bigint NOT NULL UNIQUE, "
    "enqueued_at timestamptz NOT NULL DEFAULT now())",
    "CREATE VIEW quorate_jobs AS SELECT id, 'pending' AS state, NULL AS error FROM jobs",
    "CREATE FUNCTION job_state(bigint) RETURNS text LANGUAGE sql AS "
    "$$ SELECT coalesce((SELECT state FROM quorate_jobs WHERE id = $1), 'committed') $$",
    kPostgresAddReceipt,
    kPostgresRunJobs};

Schema make_postgres_schema(Engine engine, const SchemaOptions& options) {
  Schema schema{.drop_statements = {"DROP ROUTINE IF EXISTS add_receipt, run_jobs, job_state",
                                    "DROP TABLE IF EXISTS requests, jobs CASCADE"},
                .write_statement = "SELECT add_receipt($1, $2, $3, $4, $5, $6, $7, $8)",
                // A plan that is cached while the tables are empty would scan them.
                .session_statements = {"SET enable_seqscan = off"},
                .job_statement = "CALL run_jobs({0}, {1})"};
  for (const std::string& statement : make_table_statements(options, "id bigserial PRIMARY KEY")) {
    schema.create_statements.push_back(absl::StrReplaceAll(statement, {{" WITHOUT ROWID", ""}}));
  }
  schema.create_statements.insert(schema.create_statements.end(), kPostgresStatements.begin(),
                                  kPostgresStatements.end());
  if (engine == Engine::kPostgresAsynchronous) {
    schema.session_statements.emplace_back("SET synchronous_commit = off");
    // Only a transaction that writes to the WAL waits for the standbys.
    schema.barrier_statement =
        "SELECT set_config('synchronous_commit', 'on', true), pg_logical_emit_message(true, '', '')";
  }
  return schema;
}

}  // namespace

Schema make_schema(Engine engine, const SchemaOptions& options) {
  Schema schema =
      engine == Engine::kQuorate ? make_quorate_schema(options) : make_postgres_schema(engine, options);
  // Created last and dropped first, so that its presence implies the rest.
  schema.create_statements.emplace_back("CREATE TABLE bench_markers (name TEXT PRIMARY KEY)");
  for (const char* table : {"accounts", "receipts", "summary_cache", "bench_markers"}) {
    schema.drop_statements.insert(schema.drop_statements.begin(),
                                  fmt::format("DROP TABLE IF EXISTS {}", table));
  }
  return schema;
}

}  // namespace quorate::bench
