#include "sql/parameter_error.h"

#include <fmt/format.h>

#include <algorithm>

#include "dialect/types/conversion.h"

namespace quorate::sql {

void name_parameter(const Translation& translation, uint32_t parameter_number, Error& error) {
  const auto& columns = translation.parameter_columns;
  const auto found = std::ranges::find(columns, parameter_number, &ParameterColumn::parameter_number);
  if (found != columns.end()) error.column = found->name;
  error.detail = fmt::format("In parameter ${}{}.", parameter_number,
                             error.column.empty() ? "" : fmt::format(", for column \"{}\"", error.column));
}

void name_unassignable_parameter(const Translation& translation, std::span<const Value> parameters,
                                 Error& error) {
  for (const auto& [number, target] : translation.parameter_assignments) {
    try {
      Value assigned = parameters[number - 1];
      assign_value(assigned, translation.parameter_types[number - 1], target);
    } catch (const SqlException& exception) {
      if (exception.get_error().message == error.message) return name_parameter(translation, number, error);
    }
  }
}

}  // namespace quorate::sql
