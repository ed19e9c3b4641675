#pragma once

#include <span>

#include "pgwire/session/settings.h"

namespace quorate::pgwire {

struct SettingDefinition {
  std::string_view name;  // As PostgreSQL capitalizes it.
  std::string default_text;
  // Stores `text` in the typed field of `values`, if it has one, and returns the text that SHOW gives.
  // Returns nullopt if `text` is invalid. Null for a setting that cannot be changed.
  std::optional<std::string> (*apply)(SettingValues& values, std::string_view text) = nullptr;
  std::string_view valid_values;  // For the error's hint.
  bool is_reported = false;       // With ParameterStatus.
};

std::span<const SettingDefinition> get_setting_definitions();

}  // namespace quorate::pgwire
