#include "dialect/functions/numeric_formula.h"

#include <boost/container/static_vector.hpp>

#include "base/limits.h"
#include "dialect/catalog/source_text.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxFormulaSize = 32;

struct Operation {
  char symbol;
  std::string_view function_name;
};

constexpr auto kOperations = std::to_array<Operation>({{'+', "quorate_numeric_add"},
                                                       {'-', "quorate_numeric_subtract"},
                                                       {'*', "quorate_numeric_multiply"},
                                                       {'/', "quorate_numeric_divide"},
                                                       {'w', "quorate_numeric"},
                                                       {'r', "quorate_numeric_round"}});

bool takes_scale(char symbol) {
  return symbol == 'w' || symbol == 'r';
}

struct Formula {
  std::string symbols;
  std::string operands;  // Each follows a comma.

  void add_expression(TokenCursor& cursor, TokenRange range, size_t depth) {
    const bool is_group = cursor.get_token(range.begin).is("(");
    const auto* operation =
        std::ranges::find(kOperations, cursor.get_token(range.begin).text, &Operation::function_name);
    if (depth < kMaxFormulaSize && (is_group || operation != kOperations.end())) {
      cursor.set_index(range.begin + (is_group ? 1 : 2));
      const TokenRange first = skip_terms_until(cursor, {",", "SELECT", "WITH", "VALUES"});
      const TokenRange second =
          !is_group && cursor.accept_token(",") ? skip_terms_until(cursor, {}) : TokenRange();
      if (cursor.get_index() + 1 == range.end && is_group == second.is_empty()) {
        add_expression(cursor, first, depth + 1);
        if (is_group) return;
        if (takes_scale(operation->symbol)) {
          operands.append(", ").append(cursor.get_text(second));
        } else {
          add_expression(cursor, second, depth + 1);
        }
        symbols += operation->symbol;
        return;
      }
    }
    symbols += 'v';
    operands.append(", ").append(cursor.get_text(range));
  }
};

// Runs `formula` on a stack of Number. `apply` takes a symbol, the value to replace, and the second operand,
// which is a Value for a scale.
template <typename Number, typename Load, typename Apply>
Number run_formula(std::string_view formula, Arguments operands, Load load, Apply apply) {
  boost::container::static_vector<Number, kMaxFormulaSize> stack;
  size_t next_index = 0;
  for (const char symbol : formula) {
    const bool takes_operand = symbol == 'v' || takes_scale(symbol);
    if (formula.size() > kMaxFormulaSize || (takes_operand && next_index == operands.size()) ||
        stack.size() < (symbol == 'v'   ? 0
                        : takes_operand ? 1
                                        : 2))
      throw_invalid_argument("invalid numeric formula");
    if (symbol == 'v') {
      stack.push_back(load(operands[next_index++]));
    } else if (takes_operand) {
      apply(symbol, stack.back(), operands[next_index++]);
    } else {
      apply(symbol, stack[stack.size() - 2], stack.back());
      stack.pop_back();
    }
  }
  if (stack.size() != 1) throw_invalid_argument("invalid numeric formula");
  return std::move(stack.back());
}

struct ApplyToDecimals {
  void operator()(char symbol, Decimal& left, const Decimal& right) const {
    left = symbol == '*'   ? left * right
           : symbol == '-' ? left - right
           : symbol == '/' ? left / right
                           : left + right;
  }
  void operator()(char symbol, Decimal& number, Value& scale_argument) const {
    constexpr int64_t kBound = limits::kMaxComputedDigits + 1;
    const auto scale = static_cast<int>(std::clamp(get_integer_argument(scale_argument), -kBound, kBound));
    if (symbol == 'r' || scale > number.get_scale()) number = number.round_to_scale(scale);
  }
};

void apply_function(char symbol, Value& left, Value& right) {
  const auto* operation = std::ranges::find(kOperations, symbol, &Operation::symbol);
  if (operation == kOperations.end()) throw_invalid_argument("invalid numeric formula");
  std::array<Value, 2> arguments = {std::move(left), std::move(right)};
  left = std::ranges::find_if(get_numeric_functions(), [&](const ScalarFunction& function) {
           return function.name == operation->function_name && function.argument_count == 2;
         })->call(arguments);
}

}  // namespace

std::string fuse_numeric_operations(std::string_view sql) {
  TokenCursor cursor(sql);
  Formula formula;
  formula.add_expression(cursor, {0, cursor.get_token_count()}, 0);
  if (formula.symbols.size() == 1 || formula.symbols.size() > kMaxFormulaSize) return "";
  return "'" + formula.symbols + "'" + formula.operands;
}

std::variant<Decimal, Value> evaluate_formula(Arguments arguments) {
  const auto* formula = arguments.empty() ? nullptr : std::get_if<std::string>(arguments.data());
  if (formula == nullptr) throw_invalid_argument("invalid numeric formula");
  const Arguments operands = arguments.subspan(1);
  if (std::ranges::none_of(operands,
                           [](const Value& value) { return is_null(value) || find_non_finite(value); }))
    return run_formula<Decimal>(*formula, operands, Decimal::convert_from_value, ApplyToDecimals());
  return run_formula<Value>(
      *formula, operands, [](Value& value) { return std::move(value); }, apply_function);
}

}  // namespace quorate::sql
