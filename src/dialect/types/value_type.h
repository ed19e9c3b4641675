#pragma once

#include "dialect/types/types.h"

namespace quorate::sql {

// Which rules govern a value whose type does not suit its context.
enum class Typing : uint8_t {
  kStrict,  // PostgreSQL's: the statement is refused.
  // SQLite's. The value comes from one of SQLite's own functions, such as datetime('now'), or is part of a
  // definition that was not written for these rules.
  kLoose,
  kDynamic,  // Like kLoose, and its storage class is unknown: it is computed from an untyped value.
};

// PostgreSQL's type modifier, as in DeclaredType. CREATE TABLE AS gives it to the new column.
struct TypeModifier {
  int32_t length = -1;
  int32_t scale = -1;

  static TypeModifier extract_from(const DeclaredType& type) { return {type.length, type.scale}; }
  bool operator==(const TypeModifier&) const = default;
};

// Of a CASE that PostgreSQL's planner may reduce to one result, whose modifier it then has.
inline constexpr TypeModifier kUndecidedModifier{-2, -2};

// The collation of a text, in ascending precedence. Under "C", only ASCII letters have a case. A collation is
// implicit if it comes from a column, and explicit if it comes from a COLLATE clause of the expression.
// That of an ICU locale is kImplicitC or kExplicitC plus the locale's code. See locale_collations.h.
enum class TextCollation : uint32_t {
  kDefault,
  kImplicitC = 1 << 28,
  kExplicitDefault = 2 << 28,
  kExplicitC = 3 << 28
};

// What resolution has found out about the values of an expression or a column.
struct ValueType {
  DeclaredType declared;
  // False only for a NUMERIC in its exact form, which is text with all of its digits, such as '1.50'. The
  // stored form is an integer or a double that is shown with `declared.scale` digits.
  bool is_stored_form = true;
  Typing typing = Typing::kStrict;
  // A NUMERIC that has been rounded, as by a division, or an untyped value that may be a rounded NUMERIC.
  bool is_inexact = false;
  bool is_not_null = false;
  // The modifiers of `declared` describe the values, so max(n) keeps those of n. It has no type modifier.
  TypeModifier modifier;
  // Evaluation raises an error or gives NULL, as with fail and RAISE, so any type suits the expression.
  bool is_error = false;
  TextCollation collation = TextCollation::kDefault;

  bool has_c_collation() const {
    return collation == TextCollation::kImplicitC || collation == TextCollation::kExplicitC;
  }
  bool is_untyped() const { return declared.type == Type::kUnknown || typing == Typing::kDynamic; }
  bool is_strict() const { return declared.type != Type::kUnknown && typing == Typing::kStrict; }
};

}  // namespace quorate::sql
