#include "pgwire/session/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>

#include "base/cluster_config.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/search_path.h"
#include "dialect/types/time_zone.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {
namespace {

using sql::to_lower;
using std::chrono::milliseconds;
using Text = std::optional<std::string>;

constexpr const char* kDefaultDateStyle = "ISO, MDY";
constexpr std::string_view kPriorities = "high, normal or low";
constexpr std::string_view kBooleans = "on or off";
constexpr std::string_view kDurations = "a duration of up to 24 days, in ms or with us, ms, s, min, h or d";
constexpr std::string_view kIsolationLevels =
    "serializable, repeatable read, read committed or read uncommitted";

bool is_any_of(std::string_view text, std::initializer_list<std::string_view> candidates) {
  return std::ranges::find(candidates, to_lower(text)) != candidates.end();
}

std::optional<Priority> find_priority(std::string_view text) {
  if (is_any_of(text, {"high"})) return Priority::kHigh;
  if (is_any_of(text, {"normal"})) return Priority::kNormal;
  if (is_any_of(text, {"low"})) return Priority::kLow;
  return std::nullopt;
}

template <typename Flag>
Text parse_boolean(Flag& flag, std::string_view text) {
  const bool is_on = is_any_of(text, {"on", "true", "t", "yes", "1"});
  if (!is_on && !is_any_of(text, {"off", "false", "f", "no", "0"})) return std::nullopt;
  flag = is_on;
  return is_on ? "on" : "off";
}

Text parse_duration(milliseconds& duration, std::string_view text) {
  constexpr std::array<std::pair<std::string_view, double>, 6> kUnits = {
      {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"us", 0.001}}};
  const size_t unit_offset = std::min(text.find_first_not_of("0123456789. "), text.size());
  const std::string_view unit_name = unit_offset == text.size() ? "ms" : text.substr(unit_offset);
  const auto* unit = std::ranges::find(kUnits, unit_name, &std::pair<std::string_view, double>::first);
  double count = 0;
  if (unit == kUnits.end() || !absl::SimpleAtod(std::string(text.substr(0, unit_offset)), &count)) {
    return std::nullopt;
  }
  const double total_ms = std::ceil(count * unit->second);
  if (total_ms > std::numeric_limits<int32_t>::max()) return std::nullopt;
  duration = milliseconds(static_cast<int64_t>(total_ms));
  if (total_ms == 0) return "0";
  unit = std::ranges::find_if(kUnits, [&](auto entry) { return std::fmod(total_ms, entry.second) == 0; });
  return fmt::format("{}{}", static_cast<int64_t>(total_ms / unit->second), unit->first);
}

Text apply_priority(SettingValues& values, std::string_view text) {
  const std::optional<Priority> priority = find_priority(text);
  if (!priority) return std::nullopt;
  values.priority = *priority;
  return to_lower(text);
}

Text apply_read_consistency(SettingValues& values, std::string_view text) {
  values.is_linearizable = is_any_of(text, {"linearizable"});
  return values.is_linearizable || is_any_of(text, {"session"}) ? Text(to_lower(text)) : std::nullopt;
}

Text apply_min_commit_index(SettingValues& values, std::string_view text) {
  if (!absl::SimpleAtoi(std::string(text), &values.min_commit_index.value)) return std::nullopt;
  return std::to_string(values.min_commit_index.value);
}

Text apply_request_id(SettingValues& values, std::string_view text) {
  if (text.empty()) return std::nullopt;
  check_limit(text.size(), limits::kMaxRequestIdBytes, "request ID size in bytes", "kMaxRequestIdBytes");
  return values.request_id = text;
}

Text apply_change_threshold(SettingValues& values, std::string_view text) {
  try {
    values.stepped_change_threshold =
        is_any_of(text, {"off"}) ? std::nullopt : std::optional(parse_byte_size(text));
  } catch (const ConfigError&) {
    return std::nullopt;
  }
  return Text(text);
}

Text apply_statement_timeout(SettingValues& values, std::string_view text) {
  return parse_duration(values.statement_timeout, text);
}

Text apply_lock_timeout(SettingValues& values, std::string_view text) {
  return parse_duration(values.lock_timeout, text);
}

Text apply_idle_timeout(SettingValues& values, std::string_view text) {
  return parse_duration(values.idle_in_transaction_timeout, text);
}

Text apply_tcp_user_timeout(SettingValues& values, std::string_view text) {
  return parse_duration(values.tcp_user_timeout, text);
}

Text apply_default_read_only(SettingValues& values, std::string_view text) {
  return parse_boolean(values.is_read_only_by_default, text);
}

Text apply_read_only(SettingValues& values, std::string_view text) {
  return parse_boolean(values.is_transaction_read_only, text);
}

// The standard allows a stronger level than the requested one.
Text apply_isolation(SettingValues& /*values*/, std::string_view text) {
  const bool is_valid =
      is_any_of(text, {"serializable", "repeatable read", "read committed", "read uncommitted"});
  return is_valid ? Text("serializable") : std::nullopt;
}

// SQL_ASCII asks for no conversion.
Text apply_client_encoding(SettingValues& /*values*/, std::string_view text) {
  std::string name(text);
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  return is_any_of(name, {"utf8", "unicode", "sqlascii"}) ? Text("UTF8") : std::nullopt;
}

// The field order stays if `text` has none.
Text apply_date_style(SettingValues& values, std::string_view text) {
  Text style;
  for (const auto item : absl::StrSplit(std::string(text), ',')) {
    std::string_view name = sql::strip_whitespace({item.data(), item.size()});
    if (name.size() > 2 && name.starts_with('"') && name.ends_with('"'))
      name = name.substr(1, name.size() - 2);
    if (is_any_of(name, {"iso"})) continue;
    Text item_style;
    if (is_any_of(name, {"mdy", "us", "noneuro", "noneuropean"})) item_style = kDefaultDateStyle;
    if (is_any_of(name, {"dmy", "euro", "european"})) item_style = "ISO, DMY";
    if (is_any_of(name, {"ymd"})) item_style = "ISO, YMD";
    if (!item_style || (style && style != item_style)) return std::nullopt;
    style = item_style;
  }
  const auto previous = values.texts->find("datestyle");
  if (!style) style = previous == values.texts->end() ? kDefaultDateStyle : previous->second;
  if (values.time_zone.ends_with(sql::kOtherDateOrderSuffix))
    values.time_zone.resize(values.time_zone.size() - sql::kOtherDateOrderSuffix.size());
  if (style != kDefaultDateStyle) values.time_zone += sql::kOtherDateOrderSuffix;
  return style;
}

Text apply_time_zone(SettingValues& values, std::string_view text) {
  std::string name;
  const std::optional<sql::TimeZone> zone = sql::TimeZone::parse_name(text, &name);
  if (!zone) return std::nullopt;
  const bool has_other_date_order = values.time_zone.ends_with(sql::kOtherDateOrderSuffix);
  values.time_zone = zone->is_utc() ? "" : name;
  if (has_other_date_order) values.time_zone += sql::kOtherDateOrderSuffix;
  return name;
}

Text apply_standard_strings(SettingValues& /*values*/, std::string_view text) {
  bool is_on = false;
  const Text result = parse_boolean(is_on, text);
  return is_on ? result : std::nullopt;
}

Text apply_bytea_output(SettingValues& /*values*/, std::string_view text) {
  return is_any_of(text, {"hex"}) ? Text("hex") : std::nullopt;
}

// A path without any schema is for qualified names, as in the output of pg_dump.
Text apply_search_path(SettingValues& values, std::string_view text) {
  if (sql::contains_character(text, '*')) return std::nullopt;
  try {
    const auto user = values.texts->find("session_authorization");
    const std::vector<std::string> schemas =
        sql::parse_search_path(text, user != values.texts->end() ? user->second : "");
    values.is_search_path_default =
        sql::parse_search_path(text, "$user") == std::vector<std::string>{"$user", "public"};
    values.search_path = values.is_search_path_default || schemas == std::vector<std::string>{"public"}
                             ? ""
                             : sql::format_identifiers(schemas);
  } catch (const SqlException&) {
    return std::nullopt;
  }
  values.search_path_hash = values.is_search_path_default ? 0 : std::hash<std::string>()(values.search_path);
  return Text(text);
}

// A positive value selects the shortest exact output.
Text apply_extra_float_digits(SettingValues& /*values*/, std::string_view text) {
  return is_any_of(text, {"1", "2", "3"}) ? Text(text) : std::nullopt;
}

Text apply_interval_style(SettingValues& values, std::string_view text) {
  if (!is_any_of(text, {"postgres", "iso_8601"})) return std::nullopt;
  values.interval_style =
      is_any_of(text, {"postgres"}) ? sql::IntervalStyle::kPostgres : sql::IntervalStyle::kIso8601;
  return to_lower(text);
}

// For a setting of pg_dump's output whose feature Quorate lacks.
Text apply_empty_text(SettingValues& /*values*/, std::string_view text) {
  return text.empty() ? Text("") : std::nullopt;
}

Text apply_zero(SettingValues& /*values*/, std::string_view text) {
  return text == "0" ? Text(text) : std::nullopt;
}

// A session cannot take another user's privileges.
Text apply_session_user(SettingValues& values, std::string_view text) {
  return values.texts->at("session_authorization") == text ? Text(text) : std::nullopt;
}

Text apply_role(SettingValues& values, std::string_view text) {
  return is_any_of(text, {"none"}) ? Text("none") : apply_session_user(values, text);
}

// The value replica would turn foreign keys and triggers off.
Text apply_replication_role(SettingValues& /*values*/, std::string_view text) {
  return is_any_of(text, {"origin", "local"}) ? Text(to_lower(text)) : std::nullopt;
}

// For a setting that drivers send and that has no effect here.
Text apply_any_text(SettingValues& /*values*/, std::string_view text) {
  return std::string(text);
}

}  // namespace

Priority parse_priority(std::string_view text) {
  if (const auto priority = find_priority(text)) return *priority;
  throw SqlException(sqlstate::kInvalidTextRepresentation, fmt::format("priority must be {}", kPriorities));
}

std::span<const SettingDefinition> get_setting_definitions() {
  constexpr bool kReported = true;
  static const std::vector<SettingDefinition> kDefinitions = {
      {"application_name", "", apply_any_text, "", kReported},
      {"bytea_output", "hex", apply_bytea_output, "hex"},
      {"check_function_bodies", "on", apply_any_text},
      {"client_encoding", "UTF8", apply_client_encoding, "UTF8", kReported},
      {"client_min_messages", "notice", apply_any_text},
      {"DateStyle", kDefaultDateStyle, apply_date_style, "ISO, optionally with one of MDY, DMY and YMD",
       kReported},
      {"default_table_access_method", "heap", apply_any_text},
      {"default_tablespace", "", apply_empty_text, "the empty text"},
      {"default_transaction_isolation", "serializable", apply_isolation, kIsolationLevels},
      {"default_transaction_read_only", "off", apply_default_read_only, kBooleans, kReported},
      {"effective_cache_size", "4GB", apply_any_text},
      {"enable_bitmapscan", "on", apply_any_text},
      {"enable_hashagg", "on", apply_any_text},
      {"enable_hashjoin", "on", apply_any_text},
      {"enable_indexonlyscan", "on", apply_any_text},
      {"enable_indexscan", "on", apply_any_text},
      {"enable_mergejoin", "on", apply_any_text},
      {"enable_nestloop", "on", apply_any_text},
      {"enable_seqscan", "on", apply_any_text},
      {"enable_sort", "on", apply_any_text},
      {"extra_float_digits", "1", apply_extra_float_digits, "1, 2 or 3"},
      {"from_collapse_limit", "8", apply_any_text},
      {"idle_in_transaction_session_timeout",
       fmt::format("{}s", limits::kDefaultIdleInTransactionTimeout.count()), apply_idle_timeout, kDurations},
      {"idle_session_timeout", "0", apply_zero, "0"},
      {"in_hot_standby", "off", nullptr, "", kReported},
      {"integer_datetimes", "on", nullptr, "", kReported},
      {"IntervalStyle", "postgres", apply_interval_style, "postgres or iso_8601", kReported},
      {"is_superuser", "off", nullptr, "", kReported},
      {"jit", "off", apply_any_text},
      {"join_collapse_limit", "8", apply_any_text},
      {"lock_timeout", "0", apply_lock_timeout, kDurations},
      {"maintenance_work_mem", "64MB", apply_any_text},
      {"max_identifier_length", "63"},
      {"max_index_keys", "32"},
      {"max_parallel_maintenance_workers", "0", apply_any_text},
      {"max_parallel_workers_per_gather", "0", apply_any_text},
      {"password_encryption", "scram-sha-256"},
      {"plan_cache_mode", "auto", apply_any_text},
      {"quorate.min_commit_index", "0", apply_min_commit_index, "an integer of 0 or more"},
      {"quorate.priority", "normal", apply_priority, kPriorities},
      {"quorate.read_consistency", "linearizable", apply_read_consistency, "linearizable or session"},
      {"quorate.request_id", "", apply_request_id, "text of 1 byte or more"},
      {"quorate.stepped_change_threshold", "4MiB", apply_change_threshold, "a size such as 4MiB, or off"},
      {"random_page_cost", "4", apply_any_text},
      {"role", "none", apply_role, "none or the session's own user"},
      {"row_security", "on", apply_any_text},
      {"search_path", R"("$user", public)", apply_search_path, "a list of schemas"},
      {"server_encoding", "UTF8", nullptr, "", kReported},
      {"server_version", "15.0", nullptr, "", kReported},
      {"server_version_num", "150000"},
      {"session_authorization", "", apply_session_user, "the session's own user", kReported},
      {"session_replication_role", "origin", apply_replication_role,
       "origin or local, since foreign keys and triggers cannot be turned off"},
      {"standard_conforming_strings", "on", apply_standard_strings, "on", kReported},
      {"statement_timeout", "0", apply_statement_timeout, kDurations},
      {"synchronize_seqscans", "off", apply_any_text},
      {"synchronous_commit", "on", apply_any_text},
      {"tcp_user_timeout", "0", apply_tcp_user_timeout, kDurations},
      {"TimeZone", "UTC", apply_time_zone, "a name such as UTC or America/New_York, or hours east of UTC",
       kReported},
      {"transaction_isolation", "serializable", apply_isolation, kIsolationLevels},
      {"transaction_read_only", "off", apply_read_only, kBooleans},
      {"transaction_timeout", "0", apply_zero, "0"},
      {"work_mem", "4MB", apply_any_text},
      {"xmloption", "content", apply_any_text},
  };
  return kDefinitions;
}

}  // namespace quorate::pgwire
