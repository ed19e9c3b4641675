// The arguments of a CALL and of a job. Both reach their procedure with the types of their expressions.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "dialect/types/types.h"

namespace quorate::sql {

// Converts an argument of type `source` for a parameter of type `target`, in the session's time zone. Unlike
// an assignment, it takes any source type and does not round a fraction to an integer. A NUMERIC has its
// exact form before and after. kText reads input syntax, and kUnknown reads text without an offset as UTC.
void convert_argument(Value& value, Type source, DeclaredType target);

// The first argument of enqueue: a procedure's name, or a blob of format_type_prefix and the name.
struct JobTarget {
  std::string_view procedure_name;              // In the argument.
  absl::InlinedVector<Type, 8> argument_types;  // Empty if the arguments have the parameters' types.
};

std::string format_type_prefix(std::span<const Type> argument_types);
// Returns nothing if `value` has neither form.
std::optional<JobTarget> parse_job_target(const Value& value);

}  // namespace quorate::sql
