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
                       "quorate_nextval", "fail"})
             ? Volatility::kValue
             : Volatility::kNone;
}

Volatility find_volatility(std::string_view text, Schema& schema) {
  Volatility highest = Volatility::kNone;
  std::set<std::string> visited_names;
  for (std::vector<std::string_view> pending = {text}; !pending.empty();) {
    const std::string_view current = pending.back();
    pending.pop_back();
    const auto has_effect = [&](const Token& name, const Token& next) {
      if (next.is("(") && name.is_identifier())
        highest = std::max(highest, get_function_volatility(to_lower(unquote_token(name))));
      return highest == Volatility::kEffect;
    };
    if (has_token(current, has_effect)) break;
    for (const std::string& name : list_source_names(current)) {
      const Table* table = visited_names.insert(name).second ? schema.find_table(name) : nullptr;
      if (table != nullptr) pending.emplace_back(table->view_sql);
    }
  }
  return highest;
}

}  // namespace quorate::sql
