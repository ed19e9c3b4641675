#include "pgwire/protocol/constraint_message.h"

#include <fmt/format.h>

#include <array>

namespace quorate::pgwire {
namespace {

struct Wording {
  std::string_view sqlstate;
  std::string_view sqlite_prefix;
  std::string_view format;  // Takes the table, and the constraint or else the column.
  bool names_column = false;
};

// A foreign key's error does not tell whether the parent or the child was written.
constexpr auto kWordings = std::to_array<Wording>({
    {"23505", "UNIQUE constraint failed", R"(duplicate key value violates unique constraint "{1}")"},
    {"23502", "NOT NULL constraint failed",
     R"(null value in column "{1}" of relation "{0}" violates not-null constraint)", true},
    {"23514", "CHECK constraint failed", R"(new row for relation "{0}" violates check constraint "{1}")"},
    {"23503", "FOREIGN KEY constraint failed",
     R"(insert, update or delete violates foreign key constraint "{1}" on table "{0}")"},
    {"23001", "FOREIGN KEY constraint failed",
     R"(update or delete violates RESTRICT setting of foreign key constraint "{1}" on table "{0}")"},
});

}  // namespace

std::string format_client_message(const Error& error) {
  for (const Wording& wording : kWordings) {
    const std::string& subject = wording.names_column ? error.column : error.constraint;
    if (error.sqlstate != wording.sqlstate || error.table.empty() || subject.empty()) continue;
    // COPY puts the number of the line first.
    const size_t offset = error.message.find(wording.sqlite_prefix);
    if (offset == std::string::npos) continue;
    return error.message.substr(0, offset) + fmt::format(fmt::runtime(wording.format), error.table, subject);
  }
  return error.message;
}

}  // namespace quorate::pgwire
