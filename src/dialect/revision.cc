#include "dialect/revision.h"

namespace quorate::sql {
namespace {

// The line break ends a comment that starts with "--".
constexpr std::string_view kRevision2Mark = "\n/*r2*/";
// The earlier mark stays outermost, where a node that knows only revision 2 finds it.
constexpr std::string_view kRevision3Suffix = "\n/*r3*/\n/*r2*/";
constexpr std::string_view kRevision3Prefix = "\n/*r2*/\n/*r3*/";

std::string concatenate_texts(std::string_view first, std::string_view second) {
  std::string text;
  text.reserve(first.size() + second.size());
  text.append(first).append(second);
  return text;
}

}  // namespace

std::string mark_statement(std::string_view text, Revision revision) {
  return concatenate_texts(text, revision == Revision::k2 ? kRevision2Mark : kRevision3Suffix);
}

std::string mark_definition(std::string_view text) {
  return concatenate_texts(kRevision3Prefix, text);
}

Revision get_revision(std::string_view marked_text) {
  if (marked_text.ends_with(kRevision3Suffix) || marked_text.starts_with(kRevision3Prefix))
    return Revision::k3;
  return marked_text.ends_with(kRevision2Mark) || marked_text.starts_with(kRevision2Mark) ? Revision::k2
                                                                                          : Revision::k1;
}

}  // namespace quorate::sql
