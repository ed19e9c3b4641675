#include "dialect/lower/translate_lowered.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/syntax/lowering.h"

namespace quorate::sql {
namespace {

// Each pass reads the whole statement.
constexpr size_t kMaxPassCount = 1000;
constexpr size_t kMaxLoweredBytes = limits::kMaxTranslationBytes;
// An upper estimate of the syntax tree and the edits for a byte that a lowering adds.
constexpr size_t kWorkingBytesPerSourceByte = 128;

}  // namespace

Translation translate_lowered(std::string_view text, ResolverContext& context,
                              absl::FunctionRef<Translation(std::string_view)> translate) {
  const ParameterTypes declared_parameters = context.parameters;
  std::string lowered_text;
  size_t total_bytes = 0;
  for (size_t pass_index = 0; pass_index < kMaxPassCount && total_bytes <= kMaxLoweredBytes; ++pass_index) {
    try {
      Translation translation = translate(pass_index == 0 ? text : lowered_text);
      if (pass_index != 0) translation.source_map.clear();
      return translation;
    } catch (LoweringRequest& request) {
      lowered_text = std::move(request.text);
    } catch (const SqlException& exception) {
      if (pass_index == 0) throw;
      Error error = exception.get_error();
      error.position = 0;
      throw SqlException(std::move(error));
    }
    total_bytes += lowered_text.size();
    ExecutionHost::check_interrupt();
    ExecutionHost::reserve_memory((std::max(lowered_text.size(), text.size()) - text.size()) *
                                  kWorkingBytesPerSourceByte);
    context.parameters = declared_parameters;
    context.parameter_columns.clear();
    context.parameter_assignments.clear();
    context.argument_types.clear();
    context.steps.clear();
    // `accesses` stays: a lowering may remove the clause that needed a privilege.
  }
  throw SqlException(sqlstate::kProgramLimitExceeded,
                     fmt::format("rewriting the statement exceeds the limit of {} passes or {} bytes",
                                 kMaxPassCount, kMaxLoweredBytes));
}

}  // namespace quorate::sql
