"""Generates queries whose answer SQL determines, whatever the plan.

LIMIT and order-sensitive window functions get a total order. Where one of several equal values represents
them all (DISTINCT, GROUP BY, UNION, min), equal values also have equal text: see make_key.
"""

import random
from typing import Sequence

from differential.expressions import ExpressionGenerator, Scope, make_literal
from differential.schema import RELATIONS, Column, qualify_columns
from differential.syntax import Node, Part, Precedence, concatenate, join_parts, make_optional
from differential.values import FRAGMENTS, SORTABLE_TYPES

_AGGREGATES = {
    "int": ["count(*)", "count({text})", "count(DISTINCT {int})", "count(DISTINCT {numeric})",
            "count(DISTINCT {jsonb})", "sum({int})::bigint", "bit_or({int})"],
    "jsonb": ["jsonb_agg(DISTINCT {text})", "jsonb_agg(DISTINCT {date})"],
    "numeric": ["sum({numeric})", "sum({numeric})", "sum({int}::bigint)", "sum(DISTINCT {int}::bigint)",
                "avg({int})", "avg({numeric})", "stddev({numeric})", "var_pop({int})"],
    "float": ["sum({float})", "avg({float})"],
    "bool": ["bool_and({bool})", "bool_or({bool})"],
}
_TYPES_WITH_MIN = ("int", "numeric", "float", "text", "date", "time", "timestamp", "timestamptz")
# Beside another column of its type, such a column has equal values with different text.
_AMBIGUOUS_DECLARATIONS = ("", "NUMERIC", "NUMERIC(22,6)", "CHAR(8)")
_DIRECTIONS = ("", "", " ASC", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")
_JOINS = ("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
_SET_OPERATORS = (" UNION ", " UNION ALL ", " INTERSECT ", " EXCEPT ", " INTERSECT ALL ", " EXCEPT ALL ")
_IMPLICITLY_CAST_TYPES = {"float": "int", "timestamp": "date", "timestamptz": "timestamp"}
_FRAME_BOUNDS = ("UNBOUNDED PRECEDING", "2 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING",
                 "UNBOUNDED FOLLOWING")
_FRAME_EXCLUSIONS = ("", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES")


class QueryGenerator(ExpressionGenerator):
    def __init__(self, generator: random.Random) -> None:
        super().__init__(generator)
        self.relations = dict(RELATIONS)
        self.subquery_budget = 0
        self._alias_count = 0

    def choose_types(self) -> list[str]:
        return self.random.choices(SORTABLE_TYPES, k=self.random.randint(1, 3))

    def make_clause(self, probability: float, keyword: str, scope: Scope, suffix: str = "") -> Part:
        """With the given probability, returns keyword and a condition."""
        if not self.draw(probability):
            return ""
        return make_optional(keyword, self.make_condition(scope), suffix)

    def make_condition(self, scope: Scope) -> Node:
        columns = [column for column in scope if column.type_name in SORTABLE_TYPES]
        if not columns or self.subquery_budget > 0 or self.draw(0.5):
            return self.make_expression("bool", scope, 2)
        # An index can serve this comparison, and the column gives an untyped constant its type.
        column = self.random.choice(columns)
        return Node((f"{column.name} {self.random.choice(FRAGMENTS['comparator'])} ",
                     self.make_comparand(column.type_name)), "bool", Precedence.COMPARISON)

    def make_expression(self, type_name: str, scope: Scope, depth: int) -> Node:
        if self.subquery_budget > 0 and depth > 0 and type_name in SORTABLE_TYPES and self.draw(0.5):
            self.subquery_budget -= 1
            parts = self._make_subquery(type_name, scope)
            return Node(parts, type_name, alternatives=(make_literal(type_name, None),))
        return super().make_expression(type_name, scope, depth)

    def make_key(self, type_name: str, scope: Scope) -> Node:
        """Returns an expression whose equal values have equal text, unlike 1.0 and 1.00, or 0 and -0."""
        columns = [column for column in scope
                   if column.type_name == type_name and column.declaration not in _AMBIGUOUS_DECLARATIONS]
        if columns and self.draw(0.6):
            return Node((self.random.choice(columns).name,), type_name)
        prefix, suffix = {"numeric": ("round(", ", 2)"), "float": ("((", ") + 0)"),
                          "text": ("CAST(", " AS text)")}.get(type_name, ("(", ")"))
        return concatenate(prefix, self.make_expression(type_name, scope, 1), suffix)

    def make_order(self, column_count: int) -> Node:
        """Returns ORDER BY over all result columns, and perhaps LIMIT."""
        numbers = self.random.sample(range(1, column_count + 1), column_count)
        keys = ", ".join(self.random.choice((str(number), f"c{number - 1}")) + self.random.choice(_DIRECTIONS)
                         for number in numbers)
        limit = self.random.choice(("", "", " LIMIT {positive}", " LIMIT {positive} OFFSET {positive}",
                                    " OFFSET {positive}", " FETCH FIRST {positive} ROWS ONLY"))
        return concatenate(f" ORDER BY {keys}", make_optional(*self.fill_template(limit, [], 0)))

    def make_source(self, join_count: int) -> tuple[Node, list[Column]]:
        """Returns the contents of a FROM clause, and its columns."""
        source, scope = self._make_relation()
        for _ in range(join_count):
            relation, columns = self._make_relation()
            keyword = self.random.choice(_JOINS)
            # PostgreSQL cannot hash a date with a timestamp, which it would need to for a FULL JOIN.
            mixed_types = [{"int", "numeric"}] + [{"date", "timestamp"}] * (keyword != "FULL JOIN")
            pairs = [(left.name, right.name) for left in scope for right in columns
                     if left.type_name == right.type_name != "json"
                     or {left.type_name, right.type_name} in mixed_types]
            scope = scope + columns
            if not pairs or self.draw(0.1):
                join = make_optional(" CROSS JOIN ", relation)
            else:
                join = make_optional(f" {keyword} ", relation,
                                     " ON {} = {}".format(*self.random.choice(pairs)),
                                     self.make_clause(0.3, " AND (", scope, ")"))
            source = concatenate(source, join)
        return source, scope

    def make_select(self, types: Sequence[str], outer_scope: Scope = (), join_count: int = 0,
                    has_keys: bool = True) -> Node:
        source, columns = self.make_source(join_count)
        scope = [*columns, *outer_scope]
        items = [self.make_key(name, scope) if has_keys else self.make_expression(name, scope, 2)
                 for name in types]
        return concatenate("SELECT ", make_optional("DISTINCT ") if has_keys and self.draw(0.2) else "",
                           self._name_items(items), " FROM ", source, self.make_clause(0.7, " WHERE ", scope))

    def make_grouped_select(self, types: Sequence[str]) -> Node:
        source, scope = self.make_source(self.draw(0.3))
        key_count = self.random.randrange(len(types))
        items = [self.make_key(name, scope) for name in types[:key_count]]
        items += [self._make_aggregate(name, scope) for name in types[key_count:]]
        keys = [self.random.choice((concatenate(str(index + 1)), concatenate(f"c{index}"), items[index]))
                for index in range(key_count)]
        type_name = self.random.choice(_TYPES_WITH_MIN)
        # An ungrouped column is a mistake, unless the primary key is grouped.
        operand = (self.make_key(type_name, scope) if self.draw(0.1)
                   else self._make_aggregate(type_name, scope))
        having = make_optional(" HAVING ", operand, f" {self.random.choice(FRAGMENTS['comparator'])} ",
                               self.make_comparand(type_name))
        return concatenate("SELECT ", self._name_items(items), " FROM ", source,
                           self.make_clause(0.4, " WHERE ", scope), " GROUP BY " * bool(keys),
                           join_parts(keys), having if self.draw(0.3) else "")

    def make_window_select(self) -> Node:
        """Returns a query of two columns."""
        table = self.random.choice(("plain", "keyed"))
        scope = RELATIONS[table]
        type_name, partition_type, order_type = self.random.choices(SORTABLE_TYPES, k=3)
        has_total_order = self.draw(0.5)
        start, end = sorted(self.random.sample(range(len(_FRAME_BOUNDS)), 2))
        unit = "ROWS" if has_total_order else "RANGE" if order_type in ("int", "numeric") else "GROUPS"
        frame = (f" {unit} BETWEEN {_FRAME_BOUNDS[start]} AND {_FRAME_BOUNDS[end]}"
                 + self.random.choice(_FRAME_EXCLUSIONS))
        partition = make_optional("PARTITION BY ", self.make_key(partition_type, scope), " ")
        window = concatenate(" OVER (", partition if self.draw(0.5) else "", "ORDER BY ",
                             self.make_key(order_type, scope), self.random.choice(_DIRECTIONS),
                             ", id" * has_total_order, make_optional(frame) if self.draw(0.4) else "", ")")
        templates = ["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]
        if has_total_order:
            templates = ["row_number()", "ntile({positive})", "lag({T})", "lead({T}, {small})",
                         "lag({T}, {positive}, {T})", "first_value({T})", "last_value({T})",
                         "nth_value({T}, {positive})", "string_agg({text}, ',')"]
        if self.draw(0.5):
            call = self._make_aggregate(type_name, scope, window)
        else:
            template = self.random.choice(templates).replace("T", type_name)
            call = concatenate(*self.fill_template(template, scope, 1), window)
        return concatenate("SELECT id AS c0, ", call, f" AS c1 FROM {table}",
                           self.make_clause(0.3, " WHERE ", scope))

    def make_set_operation(self, types: Sequence[str]) -> Node:
        other_types = [_IMPLICITLY_CAST_TYPES.get(name, name) if self.draw(0.5) else name for name in types]
        operands = [make_optional(self.random.choice(_SET_OPERATORS), self.make_select(other_types))
                    for _ in range(self.random.randint(1, 2))]
        return concatenate(self.make_select(types), *operands)

    def make_table_query(self) -> tuple[Node, list[Column]]:
        """Returns the query of a derived table, a view or a WITH clause, and its columns."""
        types = self.choose_types()
        form = self.random.randrange(3)
        query = (self.make_grouped_select(types) if form == 0 else
                 self.make_set_operation(types) if form == 1 else self.make_select(types))
        order: Part = make_optional(self.make_order(len(types))) if form and self.draw(0.3) else ""
        return concatenate(query, order), [Column(f"c{index}", name) for index, name in enumerate(types)]

    def _name_items(self, items: Sequence[Node]) -> Node:
        return concatenate(items[0], " AS c0", *(make_optional(", ", item, f" AS c{index}")
                                                 for index, item in enumerate(items[1:], 1)))

    def _make_relation(self) -> tuple[Node, list[Column]]:
        self._alias_count += 1
        alias = f"t{self._alias_count}"
        if self.subquery_budget > 0 and self.draw(0.25):
            self.subquery_budget -= 1
            query, columns = self.make_table_query()
            return concatenate("(", query, f") {alias}"), qualify_columns(alias, columns)
        if self.draw(0.05):
            columns = [Column(f"x{index}", name) for index, name in enumerate(self.choose_types())]
            rows = join_parts((join_parts(self.make_key(column.type_name, []) for column in columns)
                               for _ in range(3)), "), (")
            names = ", ".join(column.name for column in columns)
            return concatenate("(VALUES (", rows, f")) {alias} ({names})"), qualify_columns(alias, columns)
        name, = self.random.choices(list(self.relations), list(map(len, self.relations.values())))
        return concatenate(f"{name} {alias}"), qualify_columns(alias, self.relations[name])

    def _make_aggregate(self, type_name: str, scope: Scope, window: Part = "") -> Node:
        templates = [template for template in _AGGREGATES.get(type_name, [])
                     if not (window and "DISTINCT" in template)]
        call: tuple[Part, ...]
        cast = ""
        if templates and (type_name not in _TYPES_WITH_MIN or self.draw(0.8)):
            template, _, cast = self.random.choice(templates).rpartition(")")
            call = self.fill_template(template + ")", scope, 0 if "::" in template else 1)
        elif type_name in _TYPES_WITH_MIN:
            call = (self.random.choice(("min(", "max(")), self.make_key(type_name, scope), ")")
        else:
            return self.make_constant(type_name)
        return concatenate(*call, self.make_clause(0.2, " FILTER (WHERE ", scope, ")"), window, cast)

    def _make_subquery(self, type_name: str, scope: Scope) -> tuple[Part, ...]:
        if type_name == "bool":
            types = self.choose_types()[:self.random.randint(1, 2)]
            query = self.make_select(types, scope)
            if self.draw(0.3):
                return self.random.choice(("(EXISTS (", "(NOT EXISTS (")), query, "))"
            operator = self.random.choice(("IN", "IN", "NOT IN", "NOT IN", "= ANY", "<> ALL")
                                          + (("> ALL", "<= ANY") if len(types) == 1 else ()))
            operands = join_parts(self.make_expression(name, scope, 0) for name in types)
            return "((", operands, f") {operator} (", query, "))"
        if type_name not in _TYPES_WITH_MIN or self.draw(0.5):
            direction = self.random.choice(_DIRECTIONS)
            return "(", self.make_select([type_name], scope), f" ORDER BY 1{direction} LIMIT 1)"
        source, columns = self.make_source(0)
        return ("(SELECT ", self._make_aggregate(type_name, columns), " FROM ", source,
                self.make_clause(0.9, " WHERE ", [*columns, *scope]), ")")
