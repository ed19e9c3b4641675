"""Generates queries with a rich structure over few columns, so that indexes apply and names collide.

A column's name determines its type in every table and subquery, so a statement stays well typed whichever
column a name binds to. No operation can fail on a value, so the tables may hold edge values.
"""

import random
from collections import Counter
from dataclasses import dataclass
from typing import Collection, Sequence, TypeVar

from differential.schema import VALUE_COLUMNS, Column, choose_repeated_value, list_column_values
from differential.syntax import Node, Part, concatenate, join_parts, make_optional
from differential.values import FRAGMENTS, format_array, quote_text

Option = TypeVar("Option")
Field = tuple[str, str]  # A relation's alias, and the name of one of its columns.
COLUMNS = {column.name: column for column in (Column("id", "int", "INTEGER"), *VALUE_COLUMNS)}
# Bounds on the product of the row counts of a FROM clause, and of all enclosing ones.
_MAX_JOINED_ROW_COUNT = 6000
_MAX_VISITED_ROW_COUNT = 50_000
_DIRECTIONS = ("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")
_JOINS = ("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
_TYPES_WITHOUT_MIN = ("bool", "uuid", "bytea", "jsonb")


@dataclass(frozen=True)
class Relation:
    column_names: Sequence[str]
    row_count: int  # An estimate.


@dataclass(frozen=True)
class Scope:
    fields: Sequence[Field] = ()
    row_count: int = 1
    outer: "Scope | None" = None
    ambiguous_names: Collection[str] = ()  # Of further columns, which no reference can name.

    def count_visited_rows(self) -> int:
        return self.row_count * (self.outer.count_visited_rows() if self.outer else 1)

    def list_visible_fields(self) -> list[Field]:
        aliases = {alias for alias, _ in self.fields}
        outer_fields = self.outer.list_visible_fields() if self.outer else []
        return [*self.fields, *(field for field in outer_fields if field[0] not in aliases)]

    def can_omit_alias(self, field: Field) -> bool:
        matches = [item for item in self.fields if item[1] == field[1]]
        if field[1] in self.ambiguous_names or field[0] == "new":
            return False
        return matches == [field] if matches or not self.outer else self.outer.can_omit_alias(field)


def _have_same_type(name: str, other_name: str) -> bool:
    return COLUMNS[name].type_name == COLUMNS[other_name].type_name


class RelationalGenerator:
    def __init__(self, generator: random.Random, has_edge_values: bool = False,
                 collision_probability: float = 0) -> None:
        """collision_probability is that of an alias or a WITH query with the name of a table."""
        self.random = generator
        self.has_edge_values = has_edge_values
        self.collision_probability = collision_probability
        self.relations: dict[str, Relation] = {}
        self.index_keys: list[list[str]] = []  # The columns of each index.
        self.subquery_budget = 0
        # Edge values of JSONB can be equal and have different text.
        others = ["n", "n", "s", "s", "d", *(name for name in COLUMNS if name not in (
            "id", "i", "k", "j", "jb" * has_edge_values))]
        self.column_names = list(dict.fromkeys(["i", "k",
                                                *generator.sample(others, generator.choice((1, 1, 2)))]))
        self._alias_count = 0
        self._feature_factors: dict[str, int] = {}
        self._feature_indexes: dict[str, list[int]] = {}

    def draw(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_feature(self, feature: str, probability: float) -> bool:
        """In some cases the feature is absent and in some frequent, so that rare combinations occur."""
        factor = self._feature_factors.setdefault(feature, self.random.choice((0, 0, 1, 1, 4)))
        return self.draw(min(probability * factor, max(probability, 0.85)))

    def choose_feature(self, feature: str, options: Sequence[Option]) -> Option:
        """Each case uses only a few of the options."""
        indexes = self.random.choices(range(len(options)), k=self.random.choice((1, 2, 4, 20)))
        return options[self.random.choice(self._feature_indexes.setdefault(feature, indexes))]

    def choose_names(self, max_count: int = 3) -> list[str]:
        return self.random.sample([*self.column_names, "id"], self.random.randint(1, max_count))

    def choose_alias(self, table: str, scope: Scope) -> str:
        self._alias_count += 1
        # A view may have failed to be created. A WITH query that names it would be recursive, as in SQLite.
        names = [name for name in self.relations if not name.startswith("view")]
        name = self.random.choice((table, *names)) if self.draw(self.collision_probability) else ""
        return name if name and name not in dict(scope.fields) else f"t{self._alias_count}"

    def make_constant(self, name: str) -> str:
        value = self._choose_value(name)
        is_number = COLUMNS[name].type_name in ("int", "numeric")
        return "NULL" if self.draw(0.03) else value if is_number else quote_text(value)

    def make_reference(self, field: Field, scope: Scope) -> str:
        is_bare = self.draw(0.1 + self.collision_probability) and scope.can_omit_alias(field)
        return field[1] if is_bare else ".".join(field)

    def make_value(self, name: str, scope: Scope, is_local: bool = False) -> Node:
        """Returns a value for the column name. Equal values of it have equal text."""
        fields = scope.fields if is_local or self.draw(0.8) else scope.list_visible_fields()
        is_any_integer = COLUMNS[name].type_name == "int" and self.draw(0.2)
        fields = [field for field in fields
                  if field[1] == name or is_any_integer and _have_same_type(field[1], name)]
        if fields:
            value = concatenate(self.make_reference(self.random.choice(fields), scope))
        else:
            declaration = COLUMNS[name].declaration
            value = concatenate(f"CAST({self.make_constant(name)} AS ", declaration, ")")
        if not is_local and self._spend_subquery("value", 0.15):
            value = Node((self.make_scalar_query(name, scope),), alternatives=(value,))
        return concatenate("round(", value, ", 20)") if name == "m" and self.has_edge_values else value

    def make_condition(self, scope: Scope, depth: int = 2, fields: Sequence[Field] = ()) -> Node:
        """Each comparison has one of fields, or else of the scope's own, as its first operand."""
        if depth and self.draw_feature(f"connective {depth}", 0.4 / (3 - depth)):
            left, right = (self.make_condition(scope, depth - 1, fields) for _ in range(2))
            prefix = self.random.choice(("(",) * 7 + ("NOT (",))
            return Node((prefix, left, self.choose_feature("connective", (" AND ", " AND ", " OR ")), right,
                         ")"),
                        alternatives=(left, right))
        fields = fields or scope.fields
        if self.draw_feature("index search", 0.25) and (search := self._make_index_search(scope, fields)):
            return search
        if self.draw(0.6):  # Only columns of one table can share an index.
            alias = self.random.choice(fields)[0]
            fields = [field for field in fields if field[0] == alias and field[1] != "id"] or fields
        field_count = self.random.choice((2, 2, 2, 3)) if self.draw_feature("row", 0.15) else 1
        fields = self.random.sample(fields, min(len(fields), field_count))
        names = [name for _, name in fields]
        operand = ", ".join(self.make_reference(field, scope) for field in fields)
        membership = self.random.choice(("IN", "IN", "IN", "NOT IN"))
        comparator = self.random.choice(FRAGMENTS["comparator"])
        if self._spend_subquery("condition", 0.4):
            if self.draw_feature("EXISTS", 0.15):
                return concatenate("NOT " * self.draw(0.5), "EXISTS (", self.make_query(names, scope)[0], ")")
            if self.draw_feature("scalar comparison", 0.25):
                return self.make_scalar_comparison(self.random.choice(self.column_names), scope)
            query, _ = self.make_query(names, scope if self.draw(0.3) else None)
            return concatenate(f"({operand}) {membership} (", query, ")")
        rows = [", ".join(map(self.make_constant, names)) for _ in range(self.random.randint(2, 4))]
        if len(fields) > 1:
            return concatenate(f"({operand}) {membership} (({'), ('.join(rows)}))" if self.draw(0.7) else
                               f"({operand}) {comparator} ({rows[0]})")
        others = [self.make_reference(field, scope) for field in scope.list_visible_fields()
                  if _have_same_type(field[1], names[0])]
        if self.draw_feature("computed operand", 0.15):
            operand = f"coalesce({operand}, {self.random.choice(others)})"
        array = quote_text(format_array(self._choose_value(names[0]) for _ in rows))
        return concatenate(f"{operand} " + self.choose_feature("predicate", (
            f"= {rows[0]}", f"= {rows[0]}", f"{comparator} {rows[0]}", "IS NULL", "IS NOT NULL",
            f"{membership} ({', '.join(rows)})", f"IN ({', '.join(rows)})",
            f"BETWEEN {rows[0]} AND {rows[1]}",
            f"= ANY ({array})", f"{comparator} {self.random.choice(others)}",
            f"IS NOT DISTINCT FROM {self.random.choice(others)}")))

    def make_scalar_comparison(self, name: str, scope: Scope) -> Node:
        return concatenate(self.make_scalar_query(name, scope),
                           f" {self.random.choice(FRAGMENTS['comparator'])} ",
                           self.make_value(name, scope, is_local=True)
                           if self.draw(0.5) else self.make_constant(name))

    def make_filter(self, scope: Scope, probability: float = 0.7) -> Part:
        """Returns a WHERE clause or nothing. Most subqueries are correlated."""
        conditions = [self.make_condition(scope)] if self.draw(probability) else []
        if scope.outer and self.draw(0.7):
            outer_fields = scope.list_visible_fields()[len(scope.fields):]
            conditions.append(self._make_equality(scope.fields, outer_fields, scope))
        if not conditions:
            return ""
        return make_optional(" WHERE ",
                             Node((join_parts(conditions, " AND "),), alternatives=tuple(conditions)))

    def make_source(self, outer: Scope | None) -> tuple[Node, Scope]:
        """Returns the contents of a FROM clause."""
        source, scope = self._make_relation(Scope(outer=outer))
        for _ in range(self.choose_feature("join count", (0, 0, 0, 1, 1, 1, 2))):
            if not self._list_small_relations(scope):
                break
            relation, joined = self._make_relation(scope)
            left, right = scope.fields, joined.fields[len(scope.fields):]
            keyword = self.choose_feature("join", _JOINS)
            left_names, right_names = [name for _, name in left], [name for _, name in right]
            shared_names = [name for name in right_names if left_names.count(name) == 1]
            if shared_names and self.draw_feature("USING", 0.1 + self.collision_probability / 3):
                names = self.random.sample(shared_names, min(len(shared_names), self.random.randint(1, 2)))
                source = concatenate(source, f" {keyword} ", relation, f" USING ({', '.join(names)})")
                return self._name_join(source, joined, names)
            extra = make_optional(" AND ", self.make_condition(joined, 1, right if self.draw(0.6) else ()))
            equality = self._make_equality(left, right, joined)
            # PostgreSQL needs an equality for a FULL JOIN.
            has_extra = equality.parts != ("true",) and self.draw_feature("join filter", 0.5)
            if keyword != "FULL JOIN" and self.draw_feature("index join", 0.25):
                equality = self._make_index_search(joined, right, left) or equality
            source = concatenate(source, f" {keyword} ", relation, " ON ", equality, extra
                                 if has_extra else "")
            scope = joined
        return source, scope

    def make_query(self, names: Sequence[str], outer: Scope | None = None,
                   is_ordered: bool = False) -> tuple[Node, int]:
        """Returns a query with the columns names, and an estimate of its row count."""
        relations, prefix = dict(self.relations), self.make_with_clause(0.05)
        query, row_count = self._make_select(names, outer)
        for _ in range(self.draw_feature("set operation", 0.2) * self.random.choice((1, 1, 1, 2))):
            operand, operand_row_count = self._make_select(names, outer)
            operator = self.random.choice((" UNION ALL ",) * 4 + (" UNION ", " INTERSECT ", " EXCEPT "))
            query = Node((query, operator, operand), alternatives=(query, operand))
            row_count += operand_row_count
        self.relations = relations
        limit = make_optional(f" LIMIT {self.random.randint(1, 5)}",
                              self.random.choice(("", "", " OFFSET 2")))
        if is_ordered:
            query = concatenate(query, self._make_order(names), limit if self.draw(0.3) else "")
        elif self.draw_feature("LIMIT", 0.2):
            query = concatenate(query, make_optional(self._make_order(names), limit))
        return concatenate(prefix, query), row_count

    def make_with_clause(self, probability: float) -> Part:
        """May add a WITH query to self.relations, which the caller must restore."""
        if not self._spend_subquery("WITH", probability + self.collision_probability / 3):
            return ""
        name, names = self.choose_alias("common", Scope()), self.choose_names(4)
        if self.draw(0.25):
            return self._make_recursive_query(names)
        query, row_count = self.make_query(names)
        self.relations[name] = Relation(names, row_count)
        keyword = self.random.choice(("", "", "", "MATERIALIZED ", "NOT MATERIALIZED "))
        return concatenate(f"WITH {name} AS {keyword}(", query, ") ")

    def make_scalar_query(self, name: str, outer: Scope) -> Node:
        if self.draw(0.3) or COLUMNS[name].type_name in _TYPES_WITHOUT_MIN:
            query, _ = self._make_select([name], outer)
            return concatenate("(", query, self._make_order([name]), " LIMIT 1)")
        source, scope = self.make_source(outer)
        return concatenate("(SELECT ", self._make_aggregate(name, scope), " FROM ", source,
                           self.make_filter(scope, 0.4), ")")

    def _choose_value(self, name: str) -> str:
        return (self.random.choice(list_column_values(COLUMNS[name], True)) if self.has_edge_values
                else choose_repeated_value(self.random, COLUMNS[name]))

    def _spend_subquery(self, feature: str, probability: float) -> bool:
        is_spent = self.subquery_budget > 0 and self.draw_feature(feature, probability)
        self.subquery_budget -= is_spent
        return is_spent

    def _make_order(self, names: Sequence[str]) -> str:
        numbers = self.random.sample(range(1, len(names) + 1), len(names))
        return " ORDER BY " + ", ".join(self.random.choice((str(number), names[number - 1]))
                                        + self.random.choice(_DIRECTIONS) for number in numbers)

    def _make_equality(self, left: Sequence[Field], right: Sequence[Field],
                       scope: Scope) -> Node:
        pairs = [(first, second) for first in left for second in right
                 if _have_same_type(first[1], second[1])]
        if not pairs:
            return concatenate("true")
        pair, = self.random.choices(pairs, [4 if first[1] == second[1] else 1 for first, second in pairs])
        return join_parts((self.make_reference(field, scope) for field in self.random.sample(pair, 2)), " = ")

    def _make_index_search(self, scope: Scope, fields: Sequence[Field],
                           join_fields: Sequence[Field] = ()) -> Node | None:
        """Constrains the leading columns of an index, on the table of one of fields."""
        alias = self.random.choice(fields)[0]
        keys = [key for key in self.index_keys if all((alias, name) in fields for name in key)]
        if not keys:
            return None
        remaining = self.random.choice(keys)
        terms: list[Node] = []
        join_index = self.random.randrange(len(remaining))
        while remaining and (not terms or self.draw(0.9)):
            count = self.random.choice((1, 1, 2))
            names, remaining = remaining[:count], remaining[count:]
            partners = [field for field in join_fields if _have_same_type(field[1], names[0])]
            if partners and len(terms) <= join_index:
                remaining = names[1:] + remaining
                terms.append(concatenate(f"{alias}.{names[0]} = {'.'.join(self.random.choice(partners))}"))
                join_fields = join_fields if self.draw(0.2) else ()
                continue
            if self.draw(0.25):
                names = list(dict.fromkeys((*names, self.random.choice(
                    [name for other_alias, name in fields if other_alias == alias]))))
            names = self.random.sample(names, len(names)) if self.draw(0.3) else names
            operand = ", ".join(f"{alias}.{name}" for name in names)
            rows = [", ".join(map(self.make_constant, names)) for _ in range(self.random.randint(2, 6))]
            if self._spend_subquery("searched subquery", 0.3):
                terms.append(concatenate(f"({operand}) IN (", self.make_query(names)[0], ")"))
            elif len(names) == 1 and self.draw(0.5):
                terms.append(concatenate(f"{operand} = {rows[0]}"))
            else:
                terms.append(concatenate(f"({operand}) IN (({'), ('.join(rows)}))"))
        return concatenate("(", terms[0], *(make_optional(" AND ", term) for term in terms[1:]), ")")

    def _list_small_relations(self, scope: Scope) -> list[str]:
        """Returns the relations that may be joined to scope."""
        max_row_count = min(_MAX_JOINED_ROW_COUNT // scope.row_count,
                            _MAX_VISITED_ROW_COUNT // scope.count_visited_rows())
        return [name for name, relation in self.relations.items() if relation.row_count <= max_row_count]

    def _make_relation(self, scope: Scope) -> tuple[Node, Scope]:
        """Returns an item of FROM, and scope with its columns."""
        tables = self._list_small_relations(scope)
        names: Sequence[str] = self.choose_names(4)
        if not tables or self.draw_feature("VALUES", 0.03 + self.collision_probability / 6):
            row_count, alias = self.random.randint(1, 3), self.choose_alias("listed", scope)
            rows = (join_parts(self.make_value(name, scope.outer or Scope(), is_local=True) for name in names)
                    for _ in range(row_count))
            item = concatenate("(VALUES (", join_parts(rows, "), ("), f")) {alias} ({', '.join(names)})")
        elif scope.row_count < 50 and self._spend_subquery("derived table", 0.2):
            query, row_count = self.make_query(names, Scope(row_count=scope.row_count, outer=scope.outer))
            alias = self.choose_alias("derived", scope)
            item = concatenate("(", query, f") {alias}")
        else:
            table = tables[-1] if self.draw(0.4) else self.random.choice(tables)
            names, row_count = self.relations[table].column_names, self.relations[table].row_count
            alias = self.choose_alias(table, scope)
            schema = "public." * (table.isalpha() and self.draw(self.collision_probability / 3))
            item = concatenate(schema + table + f" {alias}" * (alias != table))
        fields = [*scope.fields, *((alias, name) for name in names)]
        return item, Scope(fields, scope.row_count * row_count, scope.outer)

    def _name_join(self, source: Node, scope: Scope, merged_names: Sequence[str]) -> tuple[Node, Scope]:
        """May give the join an alias, which hides those of its tables."""
        counts = Counter(name for _, name in scope.fields)
        names = [name for name, count in counts.items() if name in merged_names or count == 1]
        if self.draw(0.5):
            return source, scope
        alias = self.choose_alias("joined", Scope())
        return (concatenate("(", source, f") {alias}"),
                Scope([(alias, name) for name in names], scope.row_count, scope.outer, counts.keys() - names))

    def _make_aggregate(self, name: str, scope: Scope, window: Part = "") -> Node:
        type_name = COLUMNS[name].type_name
        if type_name in _TYPES_WITHOUT_MIN:
            return self.make_value(name, Scope())
        function = self.random.choice(["min", "max"] + ["sum"] * 3 * (type_name in ("int", "numeric")))
        if type_name == "int" and self.draw(0.5):
            function, name = "count", self.random.choice(scope.fields)[1]
        is_distinct = not window and self.draw(0.4)
        condition = make_optional(" FILTER (WHERE ", self.make_condition(scope, 0), ")")
        return concatenate(f"{function}(", make_optional("DISTINCT " * is_distinct),
                           self.make_value(name, scope, is_local=True), ")",
                           condition if self.draw(0.4) else "", window)

    def _make_select(self, names: Sequence[str], outer: Scope | None) -> tuple[Node, int]:
        source, scope = self.make_source(outer)
        is_grouped = self.draw_feature("GROUP BY", 0.2)
        key_count = self.random.randrange(len(names)) if is_grouped else len(names)
        items = [self.make_value(name, scope, is_grouped) for name in names[:key_count]]
        items += [self._make_aggregate(name, scope) for name in names[key_count:]]
        if not is_grouped and self.draw_feature("window", 0.05):
            keyword = self.random.choice(("PARTITION", "ORDER"))
            key = self.make_reference(self.random.choice(scope.fields), scope)
            items[-1] = self._make_aggregate(names[-1], scope, f" OVER ({keyword} BY {key})")
        keys = ", ".join(str(index + 1) for index in range(key_count * is_grouped))
        return concatenate(
            "SELECT ", make_optional("DISTINCT " * self.draw_feature("DISTINCT", 0.25)),
            join_parts(concatenate(item, f" AS {name}") for item, name in zip(items, names)), " FROM ",
            source,
            self.make_filter(scope), f" GROUP BY {keys}" * bool(keys)), min(scope.row_count, 200)

    def _make_recursive_query(self, names: Sequence[str]) -> Node:
        table, relation = self.random.choice(list(self.relations.items()))
        names = [name for name in names if name in relation.column_names] or relation.column_names[:1]
        self._alias_count += 1
        name = f"t{self._alias_count}"
        first = Scope([("step", column) for column in relation.column_names], relation.row_count)
        own_fields = [(name, column) for column in names]
        scope = Scope([*first.fields, *own_fields], relation.row_count ** 2)
        budget, self.subquery_budget = self.subquery_budget, 0
        is_small = relation.row_count <= 12
        query = concatenate(
            f"WITH RECURSIVE {name} AS (SELECT {', '.join(names)}, 1 AS depth FROM {table} step",
            self.make_filter(first), " UNION ", "ALL " * (is_small and self.draw(0.6)), "SELECT ",
            make_optional("DISTINCT " * self.draw(0.2)),
            ", ".join(f"{self.random.choice(('step', name))}.{column}" for column in names),
            f", depth + 1 FROM {name} JOIN {table} step ON ",
            self._make_equality(first.fields, own_fields, scope),
            f" AND depth < {3 if is_small else 2}", self.make_filter(scope, 0.5), ") ")
        self.subquery_budget = budget
        self.relations[name] = Relation(names, min(relation.row_count * 5, 200))
        return query
