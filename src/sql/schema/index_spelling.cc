#include "sql/schema/index_spelling.h"

#include <fmt/format.h>

#include "dialect/syntax/rewriter.h"
#include "sql/schema/definition_translation.h"
#include "sql/schema/legacy_source.h"
#include "sql/schema/typed_source.h"

namespace quorate::sql {
namespace {

// An index has only one table, so its columns need no qualifier. copy_float_casts would skip those with one.
std::string remove_qualifiers(std::string_view index_sql) {
  const TokenCursor cursor(index_sql);
  Rewriter rewriter(cursor);
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index + 1).is(".") && !cursor.get_token(index).is_any({"old", "new"}))
      rewriter.erase_range({index, index + 2});
  }
  return rewriter.render_range({0, cursor.get_token_count()});
}

// `target` is the text between ON CONFLICT and DO.
std::string respell_conflict_target(TransactionContext& context, std::string_view table,
                                    std::string_view target) {
  const std::string prefix = fmt::format("CREATE INDEX conflict_target ON {} ", quote_identifier(table));
  return respell_index(context, prefix + std::string(target)).substr(prefix.size());
}

}  // namespace

std::string respell_index(TransactionContext& context, std::string_view stored_text) {
  std::string sql = add_round_scales(stored_text);
  try {
    const std::string unqualified_sql = remove_qualifiers(sql);
    const std::string source = restore_legacy_source(unqualified_sql, /*restores_scales=*/false);
    const std::string new_sql = copy_float_casts(unqualified_sql, translate_definition(context, source));
    return new_sql == unqualified_sql ? sql : new_sql;
  } catch (const SqlException& exception) {
    if (is_local_error(exception.get_error())) throw;
    return sql;
  }
}

// Rewriter would drop the comment that holds a view's summary.
std::string respell_index_uses(TransactionContext& context, std::string_view stored_text) {
  const std::string text = add_round_scales(stored_text);
  std::string sql = text;
  std::string table;
  for (TokenCursor cursor(text); !cursor.is_at_end();) {
    if (cursor.accept_token("INTO")) {
      table = cursor.read_name();
    } else if (cursor.accept_sequence({"ON", "CONFLICT", "("})) {
      const uint32_t begin = cursor.get_index() - 1;
      while (!cursor.peek_token().is("DO") || !cursor.peek_token(1).is_any({"NOTHING", "UPDATE"}))
        cursor.read_token();
      const std::string_view target = cursor.get_text(cursor.get_range_from(begin));
      sql.replace(cursor.get_offset(cursor.get_token(begin)) + sql.size() - text.size(), target.size(),
                  respell_conflict_target(context, table, target));
    } else {
      cursor.read_token();
    }
  }
  return sql;
}

}  // namespace quorate::sql
