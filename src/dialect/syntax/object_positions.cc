#include "dialect/syntax/object_positions.h"

#include <map>

namespace quorate::sql {
namespace {

using enum NameRole;

// As in SQLite, a string may name a relation.
bool can_name_relation(const Token& token) {
  return token.is_identifier() || token.kind == TokenKind::kString;
}

class PositionFinder {
 public:
  explicit PositionFinder(const TokenCursor& cursor) : cursor_(cursor) {}

  std::vector<ObjectPosition> list_positions() {
    find_subjects();
    for (uint32_t index = 0; index < cursor_.get_token_count(); ++index) {
      find_in_query(index);
      find_in_expression(index);
      if (is_table_definition_) find_in_table_definition(index);
    }
    std::vector<ObjectPosition> positions;
    positions.reserve(positions_.size());
    for (const auto& [index, position] : positions_) positions.push_back(position);
    return positions;
  }

 private:
  // The statement, or a part in parentheses or brackets.
  struct Level {
    bool is_query = false;  // FROM starts a list of tables, unlike in EXTRACT.
    bool is_in_from = false;
    bool has_join = false;  // USING then takes columns, unlike that of DELETE and MERGE.
    bool is_in_with = false;
    bool is_recursive = false;
    bool is_cast = false;
    std::string pending_common_table;  // It is visible behind its query.
    std::vector<std::string> common_tables;
  };

  const Token& get_token(uint32_t index) const { return cursor_.get_token(index); }

  // The first role of a token stands. `part_count` is 2 for table.column. Returns the index behind the name.
  uint32_t add_name(uint32_t index, NameRole role, uint32_t part_count = 1) {
    const Token& token = get_token(index);
    if (role == kRelation || role == kCreated ? !can_name_relation(token) : !token.is_identifier())
      return index;
    uint32_t end = index + 1;
    while (get_token(end).is(".")) end += 2;
    positions_.try_emplace(index, index, role, end - index > 2 * part_count);
    return end;
  }

  uint32_t skip_keywords(uint32_t index, std::initializer_list<std::string_view> keywords) const {
    while (get_token(index).is_any(keywords) && can_name_relation(get_token(index + 1))) ++index;
    return index;
  }

  void add_names(uint32_t index, NameRole role) {
    do {
      index = add_name(skip_keywords(index, {"ONLY"}), role);
    } while (get_token(index++).is(","));
  }

  uint32_t find_keyword(uint32_t index, std::string_view keyword) const {
    while (index < cursor_.get_token_count() && !get_token(index).is(keyword)) ++index;
    return index;
  }

  // `index` is that of a word such as TABLE. Other kinds than these have no schema.
  void add_objects(uint32_t index, bool is_created) {
    const Token& kind = get_token(index);
    const uint32_t name_index = skip_keywords(index + 1, {"CONCURRENTLY", "IF", "NOT", "EXISTS"});
    if (kind.is_any({"TRIGGER", "CONSTRAINT"}) || (is_created && kind.is("INDEX"))) {
      add_names(find_keyword(index, "ON") + 1, kRelation);
    } else if (kind.is("COLUMN")) {
      add_name(name_index, kRelation, 2);
    } else if (kind.is_any({"TABLE", "VIEW", "SEQUENCE", "INDEX", "TYPE", "DOMAIN", "FUNCTION"})) {
      add_names(name_index, is_created                        ? kCreated
                            : kind.is_any({"TYPE", "DOMAIN"}) ? kType
                            : kind.is("FUNCTION")             ? kFunction
                                                              : kRelation);
    }
    if (kind.is("DOMAIN") && is_created)
      add_name(skip_keywords(name_index + (get_token(name_index + 1).is(".") ? 3 : 1), {"AS"}), kType);
    is_table_definition_ = kind.is_any({"TABLE", "SEQUENCE", "FUNCTION"});
  }

  void find_subjects() {
    const Token& verb = get_token(0);
    if (verb.is_any({"CREATE", "ALTER", "DROP"})) {
      add_objects(skip_keywords(1, {"OR", "REPLACE", "GLOBAL", "LOCAL", "TEMP", "TEMPORARY", "UNLOGGED",
                                    "UNIQUE", "MATERIALIZED"}),
                  verb.is("CREATE"));
    } else if (verb.is_any({"COMMENT", "REFRESH"})) {
      add_objects(skip_keywords(2, {"MATERIALIZED"}), /*is_created=*/false);
    } else if (verb.is_any({"GRANT", "REVOKE"})) {
      const uint32_t index = find_keyword(0, "ON") + 1;
      const bool has_kind =
          get_token(index + 1).is_identifier() && !get_token(index + 1).is_any({"TO", "FROM"});
      has_kind ? add_objects(index, /*is_created=*/false) : add_names(index, kRelation);
    } else if (verb.is("REINDEX")) {
      const uint32_t index = get_token(1).is("(") ? find_keyword(0, ")") + 1 : 1;
      if (!get_token(index).is_any({"SCHEMA", "DATABASE", "SYSTEM"}))
        add_names(skip_keywords(index, {"TABLE", "INDEX", "CONCURRENTLY"}), kRelation);
    } else if (verb.is_any({"TRUNCATE", "LOCK", "COPY", "ANALYZE", "VACUUM"})) {
      add_names(skip_keywords(1, {"TABLE", "INDEX", "FULL", "VERBOSE", "ANALYZE"}), kRelation);
    }
    has_queries_ = !verb.is_any({"GRANT", "REVOKE", "LOCK", "COMMENT"});
  }

  bool is_common_table(uint32_t index) const {
    const std::string name = to_lower(unquote_token(get_token(index)));
    return !get_token(index + 1).is(".") && std::ranges::any_of(levels_, [&](const Level& level) {
      return std::ranges::count(level.common_tables, name) != 0;
    });
  }

  // Returns false if the token at `index` does not end the wait for an item of FROM.
  bool find_source(uint32_t index) {
    const Token& token = get_token(index);
    if (token.is_any({"LATERAL", "ONLY"})) return false;
    const uint32_t end = index + (get_token(index + 1).is(".") ? 3 : 1);
    if (can_name_relation(token) && !token.is_any({"SELECT", "WITH", "VALUES", "TABLE", "ROWS"}) &&
        !get_token(end).is("(") && !is_common_table(index))
      add_name(index, kRelation);
    return true;
  }

  void find_in_query(uint32_t index) {
    const Token& token = get_token(index);
    const Token& previous = get_token(index - 1);
    const bool is_source = expects_source_;
    if (is_source && !token.is("(") && find_source(index)) expects_source_ = false;
    if (token.is_any({"(", "["}))
      return levels_.push_back({.is_in_from = is_source, .is_cast = previous.is("CAST")});
    if (token.is_any({")", "]"}) && levels_.size() > 1) {
      levels_.pop_back();
      // A list of columns precedes AS.
      if (!levels_.back().pending_common_table.empty() && !get_token(index + 1).is("AS"))
        levels_.back().common_tables.push_back(std::exchange(levels_.back().pending_common_table, {}));
    }
    Level& level = levels_.back();
    if (!has_queries_ || previous.is(".") ||
        (previous.is("AS") && !token.is_any({"SELECT", "WITH", "TABLE"})))
      return;
    if (level.is_in_with && previous.is_any({"WITH", "RECURSIVE", ","})) {
      level.is_recursive |= token.is("RECURSIVE");
      (level.is_recursive ? level.common_tables.emplace_back() : level.pending_common_table) =
          to_lower(unquote_token(token));
    } else if (token.is("WITH") && get_token(index + 1).is_identifier() &&
               !get_token(index + 1).is("ORDINALITY") &&
               (get_token(index + 1).is("RECURSIVE") || get_token(index + 2).is_any({"AS", "("}))) {
      level.is_in_with = true;
      level.is_in_from = false;
    } else {
      follow_clause(index, level);
    }
  }

  void follow_clause(uint32_t index, Level& level) {
    const Token& token = get_token(index);
    const Token& previous = get_token(index - 1);
    const bool is_write = token.is_any({"INSERT", "UPDATE", "DELETE", "MERGE"}) &&
                          !previous.is_any({"FOR", "KEY", "DO", "ON", "THEN", "BEFORE", "AFTER", "OF"});
    if (is_write || token.is_any({"SELECT", "VALUES"})) {
      level.is_query = true;
      level.is_in_with = level.is_in_from = false;
      if (token.is("UPDATE"))
        add_name(skip_keywords(index + (get_token(index + 1).is("OR") ? 3 : 1), {"ONLY"}), kRelation);
      if (token.is("DELETE") && get_token(index + 1).is("FROM"))
        add_name(skip_keywords(index + 2, {"ONLY"}), kRelation);
    } else if (token.is("INTO")) {
      add_name(skip_keywords(index + 1, {"ONLY"}), kRelation);
    } else if (token.is("JOIN") ||
               (level.is_query && ((token.is("FROM") && !previous.is_any({"DISTINCT", "ROWS"})) ||
                                   (token.is("USING") && !level.has_join)))) {
      level.has_join |= token.is("JOIN");
      expects_source_ = level.is_in_from = true;
    } else if (token.is(",")) {
      expects_source_ = level.is_in_from;
    } else if (token.is("TABLE") &&
               (index == 0 ||
                previous.is_any({"(", ")", "AS", "UNION", "ALL", "EXCEPT", "INTERSECT", "EXPLAIN"}) ||
                level.is_query)) {
      expects_source_ = true;
      level.is_in_with = false;
    } else if (token.is_any({"WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "FOR", "RETURNING",
                             "SET", ";"})) {
      level.is_in_from = false;
    }
  }

  void find_in_expression(uint32_t index) {
    const Token& token = get_token(index);
    const Token& next = get_token(index + 1);
    if (token.is("::") || (token.is("AS") && levels_.back().is_cast)) {
      add_name(index + 1, kType);
    } else if (token.kind == TokenKind::kString) {
      if ((get_token(index - 1).is("(") &&
           get_token(index - 2).is_any({"nextval", "setval", "currval", "pg_get_serial_sequence"})) ||
          (next.is("::") && get_token(index + 2).is("regclass")))
        positions_.try_emplace(index, index, kRelationText);
    } else if (token.is_identifier() && next.is("(") &&
               !get_token(index - 1).is_any({".", "AS", "CALL", "PROCEDURE"}) && !levels_.back().is_in_with) {
      add_name(index, kFunction);
    }
  }

  void find_in_table_definition(uint32_t index) {
    const Token& token = get_token(index);
    if (token.is("REFERENCES") || (token.is("LIKE") && get_token(index - 1).is_any({"(", ","}))) {
      add_name(index + 1, kRelation);
    } else if (token.is("BY") && get_token(index - 1).is("OWNED") && !get_token(index + 1).is("NONE")) {
      add_name(index + 1, kRelation, 2);
    } else if (token.is("NAME") && get_token(index - 1).is("SEQUENCE")) {
      add_name(index + 1, kCreated);
    } else if (!levels_.back().is_query && levels_.size() <= 2 && token.is_identifier() &&
               (token.is_any({"TYPE", "RETURNS"}) ||
                (get_token(index - 1).is_any({"(", ",", "ADD", "COLUMN", "EXISTS"}) &&
                 !token.is_any({"CONSTRAINT", "COLUMN", "ALTER", "DROP", "ADD"})))) {
      add_name(index + 1, kType);
    }
  }

  const TokenCursor& cursor_;
  std::map<uint32_t, ObjectPosition> positions_;
  std::vector<Level> levels_{1};
  bool expects_source_ = false;
  bool has_queries_ = true;
  bool is_table_definition_ = false;  // Or that of a sequence or a function.
};

}  // namespace

std::vector<ObjectPosition> list_object_positions(const TokenCursor& cursor) {
  return PositionFinder(cursor).list_positions();
}

}  // namespace quorate::sql
