#include "dialect/signatures/volatility.h"

#include "dialect/syntax/table_names.h"

namespace quorate::sql {

Volatility get_function_volatility(std::string_view name) {
  const Token token{.text = name};
  if (token.is_any({"enqueue", "enqueue_unique", "retry_job", "delete_job", "setval", "pg_cancel_backend",
                    "pg_terminate_backend"}))
    return Volatility::kEffect;
  if (name.starts_with("pg_advisory_") || name.starts_with("pg_try_advisory_")) return Volatility::kValue;
  return token.is_any({"random", "quorate_random", "randomblob", "gen_random_uuid", "uuid_generate_v4",
                       "uuidv4", "uuidv7", "quorate_uuidv7", "clock_timestamp", "quorate_clock_time",
                       "quorate_random_between", "gen_random_bytes", "quorate_gen_random_bytes", "nextval",
                       "quorate_nextval", "currval", "lastval", "fail", "pg_sleep"})
             ? Volatility::kValue
             : Volatility::kNone;
}

std::vector<const Table*> list_read_tables(std::string_view text, Schema& schema) {
  std::vector<const Table*> tables;
  for (size_t index = 0; index <= tables.size(); ++index) {
    for (const std::string& name : list_source_names(index == 0 ? text : tables[index - 1]->view_sql)) {
      const Table* table = schema.find_table(name);
      if (table != nullptr && std::ranges::count(tables, table) == 0) tables.push_back(table);
    }
  }
  return tables;
}

Volatility find_volatility(std::string_view text, Schema& schema) {
  Volatility highest = Volatility::kNone;
  const auto has_effect = [&](const Token& name, const Token& next) {
    if (next.is("(") && name.is_identifier())
      highest = std::max(highest, get_function_volatility(to_lower(unquote_token(name))));
    return highest == Volatility::kEffect;
  };
  if (has_token(text, has_effect)) return highest;
  for (const Table* table : list_read_tables(text, schema)) has_token(table->view_sql, has_effect);
  return highest;
}

}  // namespace quorate::sql
