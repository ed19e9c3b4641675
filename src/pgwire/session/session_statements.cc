#include "pgwire/session/session_statements.h"

#include "dialect/syntax/ascii.h"

namespace quorate::pgwire {
namespace {

using sql::Type;

constexpr std::string_view kAllSettings = "all";

std::vector<sql::Column> describe_show(const SessionContext& context, const std::string& name) {
  if (name == kAllSettings) return {{"name", Type::kText}, {"setting", Type::kText}};
  const auto setting = context.settings.find(name);
  return {{setting ? setting->first : name, Type::kText}};
}

// set_config(name, value, is_local), current_setting(name, missing_ok), quorate_add_node and quorate_set_node
// end in a boolean.
Type get_argument_type(const sql::SessionFunctionDetails& call, size_t index) {
  if (call.function == "quorate_add_node" || call.function == "quorate_set_node")
    return index == 5 ? Type::kBoolean : Type::kText;
  return index == (call.function == "set_config" ? 2 : 1) ? Type::kBoolean : Type::kText;
}

sql::StatementDescription describe_function(const sql::SessionFunctionDetails& call, size_t parameter_count) {
  sql::StatementDescription description{
      .parameter_types = std::vector<Type>(parameter_count),
      .columns = {{call.column_name, call.function == "pg_backend_pid" ? Type::kInt4 : Type::kText}}};
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    const uint32_t number = call.arguments[index].parameter_number;
    if (number != 0) description.parameter_types.at(number - 1) = get_argument_type(call, index);
  }
  return description;
}

sql::Value read_setting(const SessionContext& context, Portal& portal, const std::string& name,
                        bool is_missing_ok) {
  portal.shows_commit_index = sql::equals_ignoring_case(name, kCommitIndexSetting);
  if (const auto setting = context.settings.find(name)) return setting->second;
  if (!portal.shows_commit_index && !is_missing_ok) throw_unknown_setting(name);
  return sql::Null{};
}

sql::Value call_function(SessionContext& context, Portal& portal, const std::string& function,
                         const std::vector<sql::Value>& arguments) {
  if (function == "current_database") return context.resources.database_name;
  if (function == "pg_backend_pid") return int64_t{context.cancel_key.process_id};
  if (function == "pg_advisory_unlock_all") {
    context.locks.release(context.locks.drop_session_locks());
    return std::string();
  }

  const auto* name = std::get_if<std::string>(&arguments.at(0));
  if (name == nullptr) {
    throw SqlException(sqlstate::kDataException, fmt::format("{} needs a setting name, not NULL", function));
  }
  const bool flag = arguments.back() == sql::Value(int64_t{1});
  if (function == "set_config") {
    const auto* value = std::get_if<std::string>(&arguments.at(1));
    // NULL resets any other setting. Here it would leave the block without its request ID.
    if (value == nullptr && sql::equals_ignoring_case(*name, kRequestIdSetting)) {
      throw SqlException(sqlstate::kNullValueNotAllowed, "quorate.request_id must not be NULL");
    }
    context.settings.set(*name, value == nullptr ? std::nullopt : std::optional<std::string_view>(*value),
                         flag);
  }
  return read_setting(context, portal, *name, flag);
}

}  // namespace

sql::StatementDescription describe_session_statement(const SessionContext& context,
                                                     const sql::ParsedStatement& parsed) {
  if (parsed.kind == sql::StatementKind::kShow) {
    return {.columns = describe_show(context, std::get<sql::SettingDetails>(parsed.details).name)};
  }
  if (const auto* call = std::get_if<sql::SessionFunctionDetails>(&parsed.details)) {
    return describe_function(*call, parsed.parameter_count);
  }
  return {};
}

void apply_transaction_modes(SessionContext& context, const sql::TransactionDetails& modes,
                             bool is_session_default) {
  if (!modes.is_read_only) return;
  context.settings.set(is_session_default ? "default_transaction_read_only" : "transaction_read_only",
                       *modes.is_read_only ? "on" : "off", /*is_local=*/!is_session_default);
}

void run_set(SessionContext& context, const sql::ParsedStatement& parsed) {
  const auto& setting = std::get<sql::SettingDetails>(parsed.details);
  if (parsed.kind == sql::StatementKind::kReset && setting.name == kAllSettings) {
    context.settings.reset_all();
  } else {
    context.settings.set(setting.name, setting.value, setting.is_local);
  }
}

void run_show(const SessionContext& context, Portal& portal) {
  const std::string& name = std::get<sql::SettingDetails>(portal.statement->parsed.details).name;
  sql::StatementResult& result = *portal.result;
  result.columns = describe_show(context, name);
  if (name != kAllSettings) {
    result.values = {read_setting(context, portal, name, /*is_missing_ok=*/false)};
    return;
  }
  for (auto& [setting_name, text] : context.settings.list_all()) {
    result.values.emplace_back(std::move(setting_name));
    result.values.emplace_back(std::move(text));
  }
}

std::vector<sql::Value> get_function_arguments(const sql::SessionFunctionDetails& call,
                                               const Portal& portal) {
  std::vector<sql::Value> arguments;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    arguments.push_back(call.arguments[index].get_value(portal.parameters));
    sql::convert_value(arguments.back(), get_argument_type(call, index));
  }
  return arguments;
}

void set_function_result(Portal& portal, sql::Value value) {
  const sql::ParsedStatement& parsed = portal.statement->parsed;
  const auto& call = std::get<sql::SessionFunctionDetails>(parsed.details);
  portal.result = {sql::format_command_tag("SELECT", 1),
                   describe_function(call, parsed.parameter_count).columns,
                   {std::move(value)}};
}

void run_session_function(SessionContext& context, Portal& portal) {
  const auto& call = std::get<sql::SessionFunctionDetails>(portal.statement->parsed.details);
  set_function_result(portal,
                      call_function(context, portal, call.function, get_function_arguments(call, portal)));
}

void apply_setting_changes(SessionContext& context, Portal& portal) {
  for (const sql::SessionFunctionDetails& call : portal.statement->parsed.setting_changes) {
    const std::vector<sql::Value> arguments = get_function_arguments(call, portal);
    if (const auto* name = std::get_if<std::string>(&arguments.front());
        name != nullptr && sql::to_lower(*name).starts_with("quorate."))
      throw SqlException(sqlstate::kFeatureNotSupported,
                         fmt::format("set_config of {} must be alone in its statement", *name));
    call_function(context, portal, call.function, arguments);
  }
}

void send_warning(SessionContext& context, const char* sqlstate, std::string message) {
  append_error(context.get_output(), {sqlstate, std::move(message)}, Severity::kWarning);
}

}  // namespace quorate::pgwire
