#pragma once

#include <span>
#include <string>

namespace quorate::backup {

// Returns the CREATE TABLE statement `text` with NULL as the expression of each of the generated `columns`.
std::string clear_generated_expressions(std::string_view text, std::span<const std::string> columns);

}  // namespace quorate::backup
