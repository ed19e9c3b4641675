#pragma once

#include <absl/functional/function_ref.h>

#include "dialect/resolve/resolver.h"

namespace quorate::sql {

// Returns `translate(text)`, after applying each lowering that it requests. A lowered statement has no source
// positions. `translate` must resolve with `context`.
Translation translate_lowered(std::string_view text, ResolverContext& context,
                              absl::FunctionRef<Translation(std::string_view)> translate);

}  // namespace quorate::sql
