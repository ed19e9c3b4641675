"""Generates writes and schema changes, each followed by queries of the tables that it may have changed."""

from differential.expressions import Scope
from differential.queries import QueryGenerator
from differential.schema import TABLES, VALUE_COLUMNS, Column, make_insert, qualify_columns
from differential.syntax import (Case, Node, Part, Statement, concatenate, join_parts,
                                 make_optional)
from differential.values import SORTABLE_TYPES

_DECLARATIONS = {"int": ["INT4", "INT8", "INT2"],
                 "numeric": ["NUMERIC(5)", "DECIMAL(15,4)", "NUMERIC(3,3)", "NUMERIC(38,12)"],
                 "text": ["VARCHAR", "CHARACTER VARYING(3)", "CHAR(3)"], "float": ["FLOAT"],
                 "time": ["TIME(0)"],
                 "timestamp": ["TIMESTAMP(0)"], "timestamptz": ["TIMESTAMP(2) WITH TIME ZONE"]}


def _join_names(columns: Scope) -> str:
    return ", ".join(column.name for column in columns)


class WriteGenerator(QueryGenerator):
    def make_write_case(self) -> Case:
        table = self.random.choice(("plain", "keyed", "keyed", "parent", "child"))
        make_write = self.random.choice((self._make_insert, self._make_insert_select, self._make_row_update,
                                         self._make_update, self._make_delete))
        columns = self.random.sample(TABLES[table][1:], self.random.randint(1, 3))
        write = make_write(table, columns)
        self.can_fail = False
        if self.draw(0.5):
            scope = qualify_columns(table, TABLES[table])
            item = self.make_expression(self.random.choice(SORTABLE_TYPES), scope, 1)
            write = concatenate(write, make_optional(f" RETURNING {table}.{columns[0].name}",
                                                     make_optional(", ", item)))
        tables = ["parent", "child"] if table in ("parent", "child") else [table]
        undo_script = "; ".join([f"DELETE FROM {name}" for name in reversed(tables)]
                                + list(map(make_insert, tables))) if self.draw(0.3) else ""
        queries = [f"SELECT id, {_join_names(columns)} FROM {table}",
                   *(f"SELECT * FROM {name}" for name in tables)]
        return Case(tuple(map(Statement, (write, *map(concatenate, queries)))), True, undo_script,
                    row_source=f" FROM {table} WHERE id = 2")

    def make_table_case(self) -> Case:
        """Creates a table with defaults, constraints and an index, and writes to it."""
        self.parameter_probability = 0
        columns = self.random.sample(VALUE_COLUMNS[:-1], 3)
        first, second, third = columns
        definitions = [self._define_column(column) for column in columns]
        has_generated_column = self.draw(0.3)
        generated = make_optional(f", {third.name} ", third.declaration,
                                  " GENERATED ALWAYS AS (",
                                  self.make_key(third.type_name, columns[:2]), ") STORED")
        trees = [concatenate(
            "CREATE TABLE created (id BIGINT PRIMARY KEY, ", definitions[0], ", ", definitions[1],
            generated if has_generated_column else "",
            self.make_clause(0.3, ", CHECK (", columns[:2], ")"), ")")]
        for key, column in enumerate((first, second, first)):
            trees.append(concatenate(f"INSERT INTO created (id, {column.name}) VALUES ({key}, ",
                                     self.make_comparand(column.type_name), ") ON CONFLICT DO NOTHING"))
        index = concatenate(f"CREATE {'UNIQUE ' * self.draw(0.5)}INDEX created_index ON created ((",
                            self.make_expression(first.type_name, columns[:2], 1), "))",
                            self.make_clause(0.3, " WHERE ", columns[:2]))
        trees.insert(self.random.randint(1, len(trees)), index)
        if not has_generated_column:
            trees.append(concatenate("ALTER TABLE created ADD COLUMN ", definitions[2]))
        trees.append(concatenate("SELECT * FROM created", self.make_clause(0.5, " WHERE ", columns)))
        return Case(tuple(map(Statement, trees)), is_write=True)

    def make_view_case(self) -> Case:
        self.parameter_probability = 0
        query, columns = self.make_table_query()
        self.relations = {"created": columns}
        select = self.make_select([column.type_name for column in columns], has_keys=False)
        definition = concatenate(f"CREATE {'VIEW' if self.draw(0.8) else 'TABLE'} created AS ", query)
        return Case((Statement(definition), Statement(select)), is_write=True)

    def _define_column(self, column: Column) -> Node:
        declaration = self.random.choice([column.declaration, *_DECLARATIONS.get(column.type_name, [])])
        default = make_optional(" DEFAULT (", self.make_expression(column.type_name, [], self.draw(0.3)), ")",
                                " NOT NULL" * self.draw(0.3))
        return concatenate(f"{column.name} {declaration}", default
                           if self.draw(0.6) else "")

    def _make_value(self, column: Column, scope: Scope) -> Part:
        if self.draw(0.05):
            return "DEFAULT"
        # Every type has an assignment cast to text.
        is_cast = self.can_fail and column.type_name == "text" and self.draw(0.3)
        type_name = self.random.choice(SORTABLE_TYPES) if is_cast else column.type_name
        return self.make_expression(type_name, scope, self.random.randint(0, 2 - self.can_fail))

    def _make_assignments(self, columns: Scope, scope: Scope) -> Node:
        first, *others = (concatenate(f"{column.name} = ", self._make_value(column, scope))
                          for column in columns)
        return concatenate(" SET ", first, *(make_optional(", ", other) for other in others))

    def _make_conflict_clause(self, table: str, columns: Scope) -> Part:
        if self.draw(0.3):
            return self.random.choice((" ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO NOTHING"))
        scope = qualify_columns(table, TABLES[table]) + qualify_columns("excluded", TABLES[table])
        return make_optional(" ON CONFLICT (id) DO UPDATE", self._make_assignments(columns, scope),
                             self.make_clause(0.3, " WHERE ", scope))

    def _make_insert(self, table: str, columns: Scope) -> Node:
        has_conflicts = self.draw(0.4)
        self.can_fail = not has_conflicts
        self.subquery_budget = has_conflicts and self.draw(0.3)
        keys = self.random.choices((1, 2, 3, 7, 20, 21, 22), k=self.random.randint(1, 3))
        first, *others = (
            concatenate(f"({key}, ", join_parts(self._make_value(column, []) for column in columns), ")")
            for key in (keys if has_conflicts else [20]))
        return concatenate(f"INSERT INTO {table} (id, {_join_names(columns)}) VALUES ",
                           first, *(make_optional(", ", row) for row in others),
                           self._make_conflict_clause(table, columns) if has_conflicts else "")

    def _make_insert_select(self, table: str, columns: Scope) -> Node:
        source = self.random.choice((table, "plain"))
        scope = qualify_columns("source", TABLES[source])
        self._allow_subqueries(table)
        offset = self.random.choice((5, 100))
        return concatenate(
            f"INSERT INTO {table} (id, {_join_names(columns)}) SELECT id + {offset}, ",
            join_parts(self.make_expression(column.type_name, scope, 1) for column in columns),
            f" FROM {source} source", self.make_clause(0.6, " WHERE ", scope), " ORDER BY 1",
            self._make_conflict_clause(table, columns) if offset == 5 else "")

    def _make_row_update(self, table: str, columns: Scope) -> Node:
        self.can_fail = True
        key_assignment = make_optional(f", id = {self.random.choice((1, 50))}" * self.draw(0.2))
        return concatenate(f"UPDATE {table}", self._make_assignments(columns, TABLES[table]), key_assignment,
                           " WHERE id = 2")

    def _make_update(self, table: str, columns: Scope) -> Node:
        # Whether a unique column of several rows can be updated depends on the order of the rows.
        columns = [column for column in columns if "UNIQUE" not in column.declaration] or TABLES[table][-1:]
        scope = qualify_columns(table, TABLES[table])
        self._allow_subqueries(table)
        if self.draw(0.7):
            return concatenate(f"UPDATE {table}", self._make_assignments(columns, scope),
                               self.make_clause(0.7, " WHERE ", scope))
        source = self.random.choice((table, "plain", "parent"))
        scope += qualify_columns("source", TABLES[source])
        return concatenate(f"UPDATE {table}", self._make_assignments(columns, scope),
                           f" FROM {source} source WHERE source.id = {table}.id - 1",
                           self.make_clause(0.4, " AND (", scope, ")"))

    def _make_delete(self, table: str, columns: Scope) -> Node:
        self._allow_subqueries(table)
        return concatenate(f"DELETE FROM {table}",
                           self.make_clause(0.95, " WHERE ", qualify_columns(table, TABLES[table])))

    def _allow_subqueries(self, table: str) -> None:
        """Half of the subqueries read the written table, whose changes they must not see."""
        self.subquery_budget = self.draw(0.6)
        if self.draw(0.5):
            self.relations = {table: TABLES[table]}
