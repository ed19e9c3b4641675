#include "pgwire/session/settings.h"

#include <absl/container/flat_hash_map.h>

#include "dialect/syntax/ascii.h"
#include "dialect/types/types.h"
#include "pgwire/errors.h"
#include "pgwire/protocol/backend_messages.h"
#include "pgwire/session/setting_definitions.h"

namespace quorate::pgwire {
namespace {

constexpr std::string_view kReadOnlySetting = "transaction_read_only";
constexpr std::string_view kMinCommitIndexSetting = "quorate.min_commit_index";

const SettingDefinition* find_definition(std::string_view key) {
  static const auto kDefinitionsByKey = [] {
    absl::flat_hash_map<std::string, const SettingDefinition*> definitions;
    for (const SettingDefinition& definition : get_setting_definitions()) {
      definitions[sql::to_lower(definition.name)] = &definition;
    }
    return definitions;
  }();
  const auto entry = kDefinitionsByKey.find(absl::string_view(key.data(), key.size()));
  return entry == kDefinitionsByKey.end() ? nullptr : entry->second;
}

std::optional<std::string> find_text(const SettingValues& values, const std::string& key) {
  if (key == kReadOnlySetting) return values.is_read_only() ? "on" : "off";
  if (key == kRequestIdSetting) return values.request_id;
  if (key == kMinCommitIndexSetting) return std::to_string(values.min_commit_index.value);
  if (const auto entry = values.texts->find(key); entry != values.texts->end()) return entry->second;
  if (const SettingDefinition* definition = find_definition(key)) return definition->default_text;
  return std::nullopt;
}

// Whether `values` has a text for a reported setting that `other` lacks.
bool has_other_reported_text(const SettingValues& values, const SettingValues& other) {
  return std::ranges::any_of(*values.texts, [&](const auto& entry) {
    const auto other_entry = other.texts->find(entry.first);
    if (other_entry != other.texts->end() && other_entry->second == entry.second) return false;
    const SettingDefinition* definition = find_definition(entry.first);
    return definition != nullptr && definition->is_reported;
  });
}

std::string apply_definition(SettingValues& values, const std::string& key, std::string_view text) {
  const SettingDefinition* definition = find_definition(key);
  if (key == kCommitIndexSetting || (definition != nullptr && definition->apply == nullptr)) {
    throw SqlException(sqlstate::kCantChangeRuntimeParam,
                       fmt::format("parameter \"{}\" cannot be changed", key));
  }
  if (definition == nullptr) {
    // As in PostgreSQL, an application may keep its own values under qualified names.
    if (key.find('.') == std::string::npos || key.starts_with("quorate.")) throw_unknown_setting(key);
    return std::string(text);
  }
  if (auto canonical_text = definition->apply(values, text)) return std::move(*canonical_text);
  // PostgreSQL uses 22023, which Quorate reserves for a reused request ID.
  throw SqlException(Error{.sqlstate = sqlstate::kInvalidTextRepresentation,
                           .message = fmt::format(R"(invalid value for parameter "{}": "{}")", key, text),
                           .hint = fmt::format("Valid values: {}.", definition->valid_values)});
}

void assign_value(SettingValues& values, const std::string& key, std::string_view text) {
  sql::check_utf8(key);
  sql::check_utf8(text);
  size_t total_bytes = key.size() + text.size();
  for (const auto& [other_key, other_text] : *values.texts) {
    if (other_key != key) total_bytes += other_key.size() + other_text.size();
  }
  check_limit(total_bytes, limits::kMaxSettingsBytes, "size of settings in bytes", "kMaxSettingsBytes");
  if (key == kRequestIdSetting || key == kMinCommitIndexSetting) {
    apply_definition(values, key, text);
    return;
  }
  auto texts = std::make_shared<SettingValues::Texts>(*values.texts);
  (*texts)[key] = apply_definition(values, key, text);
  values.texts = std::move(texts);
}

[[noreturn]] void throw_session_request_id() {
  throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                           .message = "quorate.request_id can be set only for one transaction",
                           .hint = "Use SET LOCAL in a transaction block, or WITH (request_id = ...)."});
}

}  // namespace

void throw_unknown_setting(std::string_view name) {
  throw SqlException(sqlstate::kUndefinedObject,
                     fmt::format("unrecognized configuration parameter \"{}\"", name));
}

Settings::Settings(const std::string& user, const NameValuePairs& startup_values) {
  auto values = std::make_shared<SettingValues>();
  values->texts =
      std::make_shared<SettingValues::Texts>(SettingValues::Texts{{"session_authorization", user}});
  for (const auto& [name, text] : startup_values) assign_value(*values, sql::to_lower(name), text);
  if (!values->request_id.empty()) throw_session_request_id();
  defaults_ = committed_ = state_.session = state_.current = std::move(values);
}

std::optional<std::pair<std::string, std::string>> Settings::find(std::string_view name) const {
  const std::string key = sql::to_lower(name);
  std::optional<std::string> text = find_text(get_values(), key);
  if (!text && custom_keys_.contains(key)) text.emplace();
  if (!text) return std::nullopt;
  const SettingDefinition* definition = find_definition(key);
  return std::pair(definition == nullptr ? key : std::string(definition->name), std::move(*text));
}

NameValuePairs Settings::list_all(bool includes_custom) const {
  NameValuePairs settings;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    settings.push_back(*find(definition.name));
  }
  if (!includes_custom) return settings;
  std::set<std::string> keys = custom_keys_;
  for (const auto& [key, text] : *get_values().texts) {
    if (find_definition(key) == nullptr) keys.insert(key);
  }
  for (const std::string& key : keys) settings.push_back(*find(key));
  return settings;
}

void Settings::set(std::string_view name, std::optional<std::string_view> value, bool is_local) {
  const std::string key = sql::to_lower(name);
  if (key == kRequestIdSetting && value && !is_local) throw_session_request_id();
  if (const std::string& request_id = get_values().request_id;
      key == kRequestIdSetting && !request_id.empty() && value != request_id) {
    throw SqlException(Error{
        .sqlstate = sqlstate::kActiveSqlTransaction,
        .message = fmt::format(R"(quorate.request_id is already "{}" in this transaction)", request_id),
        .hint = "A transaction has one request ID. Use WITH (request_id = ...) for single statements."});
  }
  if (key == "default_transaction_read_only") fix_access_mode();
  const auto copy_with_change = [&](const SettingValues& old_values) {
    auto values = std::make_shared<SettingValues>(old_values);
    if (value) {
      assign_value(*values, key, *value);
    } else if (key == kRequestIdSetting) {
      values->request_id.clear();
    } else {
      assign_value(*values, key, find_text(*defaults_, key).value_or(""));
    }
    return values;
  };
  std::shared_ptr<const SettingValues> current = copy_with_change(*state_.current);
  if (find_definition(key) == nullptr) add_custom_key(key);
  if (!is_local && key != kReadOnlySetting) {
    state_.session = state_.session == state_.current ? current : copy_with_change(*state_.session);
  }
  state_.current = std::move(current);
}

void Settings::add_custom_key(const std::string& key) {
  if (custom_keys_.contains(key)) return;
  check_limit(custom_key_bytes_ + key.size(), limits::kMaxSettingsBytes,
              "size of the session's setting names in bytes", "kMaxSettingsBytes");
  custom_keys_.insert(key);
  custom_key_bytes_ += key.size();
}

void Settings::begin_block() {
  is_in_block_ = true;
}

void Settings::reset_all() {
  // The transaction's own properties stay.
  fix_access_mode();
  const std::shared_ptr<const SettingValues> old_values = state_.current;
  state_ = {defaults_, defaults_};
  if (old_values->is_transaction_read_only) {
    set(kReadOnlySetting, find_text(*old_values, std::string(kReadOnlySetting)), /*is_local=*/true);
  }
  if (!old_values->request_id.empty()) set(kRequestIdSetting, old_values->request_id, /*is_local=*/true);
}

void Settings::restore_state(const State& state) {
  const std::string request_id = get_values().request_id;
  state_ = state;
  if (request_id == get_values().request_id) return;
  auto values = std::make_shared<SettingValues>(get_values());
  values->request_id = request_id;
  state_.current = std::move(values);
}

void Settings::restore_access_mode(const State& state) {
  const bool is_read_only = state.current->is_read_only();
  if (is_read_only != get_values().is_read_only())
    set(kReadOnlySetting, is_read_only ? "on" : "off", /*is_local=*/true);
}

// A change of the default applies only to later blocks.
void Settings::fix_access_mode() {
  if (is_in_block_) set(kReadOnlySetting, get_values().is_read_only() ? "on" : "off", /*is_local=*/true);
}

void Settings::commit() {
  is_in_block_ = false;
  committed_ = state_.current = state_.session;
}

void Settings::roll_back() {
  is_in_block_ = false;
  state_.session = state_.current = committed_;
}

void Settings::append_changes(std::string& output) {
  if (reported_ == state_.current) return;
  const std::shared_ptr<const SettingValues> previous = std::exchange(reported_, state_.current);
  if (previous && previous->texts == get_values().texts) return;
  if (previous && !has_other_reported_text(*previous, get_values()) &&
      !has_other_reported_text(get_values(), *previous))
    return;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (!definition.is_reported) continue;
    const std::string key = sql::to_lower(definition.name);
    const std::optional<std::string> text = find_text(get_values(), key);
    if (!previous || find_text(*previous, key) != text)
      append_parameter_status(output, definition.name, *text);
  }
}

}  // namespace quorate::pgwire
