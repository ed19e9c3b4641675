#include "tools/engine_benchmark/workload.h"

#include <fmt/format.h>

#include "execution/entry.h"
#include "tools/bench/receipt.h"
#include "tools/bench/schema.h"
#include "tools/bench/traffic.h"

namespace quorate::bench {
namespace {

using sql::Statement;
using sql::Type;

constexpr uint32_t kUserCount = 12'000'000;
constexpr int64_t kCustomerCount = 50'000;

// The values of one command.
struct Arguments {
  int64_t number = 0;
  uint32_t user_id = 0;
  Receipt receipt;
  std::string uuid;

  int64_t get_customer_id() const { return user_id % kCustomerCount + 1; }
};

std::vector<std::string> list_order_definitions(const std::string& shape) {
  // NOLINTBEGIN(bugprone-suspicious-missing-comma): long statements span lines.
  std::vector<std::string> statements = {
      "CREATE TABLE customers (id BIGINT PRIMARY KEY, name VARCHAR(100) NOT NULL, balance BIGINT NOT NULL, "
      "updated_at TIMESTAMPTZ)",
      "CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, customer_id BIGINT NOT NULL REFERENCES customers, "
      "category VARCHAR(40) NOT NULL, amount_cents INTEGER NOT NULL, note TEXT, "
      "created_at TIMESTAMPTZ NOT NULL DEFAULT now())",
      "CREATE INDEX orders_by_customer ON orders (customer_id)",
      "CREATE TABLE events (id UUID PRIMARY KEY, customer_id BIGINT NOT NULL, price NUMERIC(12, 2), "
      "details JSONB, is_open BOOLEAN NOT NULL DEFAULT true, created_at TIMESTAMPTZ NOT NULL DEFAULT now())",
      "CREATE INDEX events_by_customer ON events (customer_id, created_at DESC)",
      fmt::format("WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {}) "
                  "INSERT INTO customers SELECT id, 'customer', 0, NULL FROM ids",
                  kCustomerCount)};
  // NOLINTEND(bugprone-suspicious-missing-comma)
  if (shape == "trigger" || shape == "mixed") {
    statements.emplace_back(
        "CREATE TRIGGER add_to_balance AFTER INSERT ON orders BEGIN "
        "UPDATE customers SET balance = balance + NEW.amount_cents WHERE id = NEW.customer_id; END");
  }
  return statements;
}

// As the load generator sends it.
Statement make_call(const std::string& text, const Arguments& arguments) {
  const Receipt& receipt = arguments.receipt;
  return {text,
          {Type::kInt4, Type::kInt8, Type::kText, Type::kText, Type::kText, Type::kInt4, Type::kText,
           Type::kText},
          {fmt::to_string(arguments.user_id), fmt::to_string(arguments.number), receipt.spent_on,
           receipt.merchant, receipt.category, fmt::to_string(receipt.amount_cents), receipt.note,
           arguments.uuid}};
}

Statement make_order_insert(const Arguments& arguments) {
  const Receipt& receipt = arguments.receipt;
  return {
      "INSERT INTO orders (customer_id, category, amount_cents, note) VALUES ($1, $2, $3, $4) RETURNING id",
      {Type::kInt8, Type::kText, Type::kInt8},
      {arguments.get_customer_id(), receipt.category, receipt.amount_cents, receipt.note}};
}

Statement make_customer_update(const Arguments& arguments) {
  return {"UPDATE customers SET name = $2, balance = balance + $3, updated_at = now() WHERE id = $1",
          {Type::kInt8, Type::kText, Type::kInt8},
          {arguments.get_customer_id(), arguments.receipt.category, arguments.receipt.amount_cents}};
}

Statement make_event_insert(const Arguments& arguments) {
  const Receipt& receipt = arguments.receipt;
  return {"INSERT INTO events (id, customer_id, price, details) VALUES ($1, $2, $3, $4)",
          {},
          {arguments.uuid, arguments.get_customer_id(), fmt::format("{}.50", receipt.amount_cents),
           fmt::format(R"({{"category": "{}", "count": 1}})", receipt.category)}};
}

std::vector<Statement> make_mixed_statements(const Arguments& arguments) {
  static constexpr std::array kCustomerStatements = {
      "SELECT * FROM customers WHERE id = $1",
      "SELECT o.id, o.note, c.name FROM orders o JOIN customers c ON c.id = o.customer_id "
      "WHERE o.customer_id = $1 ORDER BY o.id DESC LIMIT 20",
      "SELECT category, count(*), sum(amount_cents), max(created_at) FROM orders "
      "WHERE customer_id BETWEEN $1 AND $1 + 20 AND note IS NOT NULL GROUP BY category ORDER BY 2",
      "SELECT count(*) FROM customers c WHERE id >= $1 AND id < $1 + 30 AND (balance > 0 OR name <> "
      "'customer') "
      "AND NOT EXISTS (SELECT 1 FROM events e WHERE e.customer_id = c.id)",
      "UPDATE events SET price = price + 1, is_open = NOT is_open WHERE id IN "
      "(SELECT id FROM events WHERE customer_id = $1 ORDER BY created_at DESC LIMIT 2)",
      "DELETE FROM orders WHERE customer_id = $1 AND amount_cents % 3 = 0"};
  if (arguments.number % 2 == 0) {
    return {{kCustomerStatements.at(arguments.number / 2 % kCustomerStatements.size()),
             {Type::kInt8},
             {arguments.get_customer_id()}}};
  }
  if (arguments.number % 4 == 1) return {make_order_insert(arguments)};
  return {make_event_insert(arguments), make_customer_update(arguments)};
}

std::string encode_command(std::vector<Statement> statements) {
  return encode(execution::Work(sql::Command{"admin", std::move(statements)}));
}

}  // namespace

Workload generate_workload(const WorkloadOptions& options) {
  const std::string& shape = options.shape;
  const Schema ledger = make_schema(Engine::kQuorate, {.has_auto_key = options.has_auto_key});
  const auto make_statements = [&](const Arguments& arguments) -> std::vector<Statement> {
    if (shape == "call") return {make_call(ledger.write_statement, arguments)};
    if (shape == "mixed") return make_mixed_statements(arguments);
    return {shape == "update" ? make_customer_update(arguments) : make_order_insert(arguments)};
  };
  Workload workload;
  for (const std::string& text : shape == "call" ? ledger.create_statements : list_order_definitions(shape))
    workload.setup_commands.push_back(encode_command({{text}}));
  Random random(options.seed, 0);
  UserSelector users(kUserCount);
  for (Arguments arguments; workload.commands.size() < options.command_count; ++arguments.number) {
    generate_receipt(options.seed, arguments.number, arguments.receipt);
    arguments.user_id = users.draw_user(random, options.rate);
    arguments.uuid = generate_request_id(options.seed, arguments.number).data();
    workload.commands.push_back(encode_command(make_statements(arguments)));
  }
  return workload;
}

}  // namespace quorate::bench
