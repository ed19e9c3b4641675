#pragma once

namespace quorate::sql {

// The digits that a NUMERIC must keep when it becomes an untyped value, which is an integer or a double.
// Stored definitions pass these numbers to quorate_untyped_number.
enum class RequiredDigits {
  kNone = 0,
  kIntegerPart = 1,
  kAllInText = 2,  // In the double's shortest text, by which it is shown, and compared with a NUMERIC.
  kAllInCast = 3,  // Also in its cast to NUMERIC, which has 15 significant digits.
};

}  // namespace quorate::sql
