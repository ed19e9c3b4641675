#include "dialect/signatures/overloads.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include "dialect/signatures/casts.h"

namespace quorate::sql {
namespace {

using ArgumentTypes = std::span<const Type>;

bool is_known(Type argument) {
  return argument != Type::kUnknown && argument != kUntyped;
}

bool accepts_argument(Type parameter, Type argument) {
  const bool is_array = get_element_type(argument) != Type::kUnknown;
  if (parameter == kAnyArray) return is_array || argument == Type::kUnknown;
  if (parameter == kAnyElement) return !is_array;
  return parameter <= kAsJson || !is_known(argument) || has_cast(argument, parameter, CastContext::kImplicit);
}

bool is_exact_match(Type parameter, Type argument) {
  return parameter == argument;
}

bool is_preferred_match(Type parameter, Type argument) {
  return parameter == argument || parameter == get_preferred_type(argument);
}

size_t count_matches(const Signature& signature, ArgumentTypes arguments, bool (*is_match)(Type, Type)) {
  size_t match_count = 0;
  for (size_t index = 0; index < arguments.size(); ++index)
    match_count += is_match(signature.get_parameter(index), arguments[index]) ? 1 : 0;
  return match_count;
}

bool is_for_untyped_values(const Signature* signature) {
  return std::ranges::count(signature->parameters, kUntyped) != 0;
}

bool accepts_arguments(const Signature& signature, ArgumentTypes arguments) {
  const size_t parameter_count = signature.parameters.size();
  if (signature.has_trait(kVariadic) ? arguments.size() < parameter_count
                                     : arguments.size() != parameter_count)
    return false;
  const auto are_untyped = [](Type parameter, Type argument) {
    return parameter == kUntyped && argument == kUntyped;
  };
  if (is_for_untyped_values(&signature) && count_matches(signature, arguments, are_untyped) == 0)
    return false;
  return count_matches(signature, arguments, accepts_argument) == arguments.size();
}

// Keeps the candidates of the highest score.
template <typename GetScore>
void keep_best(Signatures& candidates, GetScore get_score) {
  if (candidates.size() < 2) return;
  const auto best_score = get_score(std::ranges::max(candidates, {}, get_score));
  std::erase_if(candidates, [&](const Signature* candidate) { return get_score(candidate) != best_score; });
}

// An unknown argument is a string if any candidate takes one, or else of the category that all of them take.
void choose_categories(Signatures& candidates, ArgumentTypes arguments) {
  Signatures chosen = candidates;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (is_known(arguments[index])) continue;
    const auto get_category = [&](const Signature* candidate) {
      return get_preferred_type(candidate->get_parameter(index));
    };
    const bool takes_text = std::ranges::count(candidates, Type::kText, get_category) != 0;
    const Type category = takes_text ? Type::kText : get_category(candidates.front());
    if (!takes_text && std::ranges::count(candidates, category, get_category) != std::ssize(candidates))
      return;
    keep_best(chosen, [&](const Signature* candidate) {
      return std::pair(get_category(candidate) == category, candidate->get_parameter(index) == category);
    });
  }
  candidates = std::move(chosen);
}

// If all known arguments have one type, returns `arguments` with that type throughout.
std::optional<std::vector<Type>> assume_uniform_type(ArgumentTypes arguments) {
  const auto known = std::ranges::find_if(arguments, is_known);
  if (known == arguments.end() ||
      std::ranges::any_of(arguments, [&](Type type) { return is_known(type) && type != *known; })) {
    return std::nullopt;
  }
  return std::vector(arguments.size(), *known);
}

}  // namespace

const Signatures& find_signatures(const std::string& name) {
  static const std::array kTables = {list_number_signatures(),   list_aggregate_signatures(),
                                     list_text_signatures(),     list_json_signatures(),
                                     list_datetime_signatures(), list_general_signatures(),
                                     list_array_signatures(),    list_catalog_signatures()};
  static const auto kOverloads = [] {
    absl::flat_hash_map<std::string, Signatures> overloads;
    for (const std::vector<Signature>& table : kTables) {
      for (const Signature& signature : table) {
        for (const auto alias : absl::StrSplit(std::string(signature.names), ' '))
          overloads[alias].push_back(&signature);
      }
    }
    return overloads;
  }();
  static const Signatures kNone;
  const auto entry = kOverloads.find(name);
  return entry != kOverloads.end() ? entry->second : kNone;
}

bool has_signature_trait(const std::string& name, SignatureTrait trait) {
  return std::ranges::any_of(find_signatures(name),
                             [&](const Signature* signature) { return signature->has_trait(trait); });
}

Signatures choose_signatures(const Signatures& overloads, ArgumentTypes arguments, bool is_operator) {
  Signatures candidates = overloads;
  std::erase_if(candidates,
                [&](const Signature* candidate) { return !accepts_arguments(*candidate, arguments); });
  if (is_operator) {
    // An operator on arrays needs one. Beside it, an unknown operand is an array too.
    const auto count_arrays = [](const Signature* candidate) {
      return std::ranges::count(candidate->parameters, kAnyArray);
    };
    if (std::ranges::count(arguments, Type::kUnknown, get_element_type) == std::ssize(arguments))
      std::erase_if(candidates, count_arrays);
    keep_best(candidates, count_arrays);
  }
  keep_best(candidates, is_for_untyped_values);
  keep_best(candidates, [](const Signature* candidate) { return !candidate->has_trait(kSqlite); });
  if (candidates.size() < 2) return candidates;

  const std::optional<std::vector<Type>> uniform_arguments = assume_uniform_type(arguments);
  if (is_operator && uniform_arguments) {
    keep_best(candidates,
              [&](const Signature* candidate) { return candidate->parameters == *uniform_arguments; });
  }
  for (const auto is_match : {is_exact_match, is_preferred_match}) {
    keep_best(candidates,
              [&](const Signature* candidate) { return count_matches(*candidate, arguments, is_match); });
  }
  choose_categories(candidates, arguments);
  if (uniform_arguments) {
    keep_best(candidates,
              [&](const Signature* candidate) { return accepts_arguments(*candidate, *uniform_arguments); });
  }
  return candidates;
}

}  // namespace quorate::sql
