# The stored catalog

`sqlite_schema` alone could not serve PostgreSQL's catalog: it has no OIDs, no comments, and only the translation of each expression.
Fixed replies to recognized queries covered psql, and no ORM.

**Two stores, with no overlap.** `sqlite_schema` stays the truth about what runs: columns, types and constraints are parsed from it (`StoredTable`).
`quorate_internal_catalog` holds only what that text cannot show (`CatalogEntry`). So the two cannot disagree about a type, and a database of an
earlier release needs no migration: its entries are derived until the first schema change writes them.

**One `Catalog` for each schema version and connection,** built when a query first needs it. One virtual table serves all system tables from it,
with a hash index for each filtered column. Clients' queries run through the ordinary translator.

**`ALTER TABLE` edits a `StoredTable` and prints it again.** It writes rows only if their stored form changes. Views and triggers that depend on a
changed property are translated again from their source.

**A default is not the value of older rows.** SQLite reads a column's default for a row that predates the column, so `SET DEFAULT` would change
such rows. [A patch](../patches/sqlite/missing-value.patch) keeps that value apart, like PostgreSQL's `attmissingval`. Django drops the default
after each `ADD COLUMN`, which would otherwise rewrite the table.

**An enum is stored as its label,** so exports are readable and `ADD VALUE` touches no row or index. Its order is a collation that only
`ORDER BY`, `<` and `min` apply. The price is that an index serves no range, and that a label cannot be renamed.

**A schema is a prefix of the name.** SQLite's own schemas are separate files.

## Found by comparing random schema changes with PostgreSQL

- SQLite finds an object's rows in `sqlite_schema` by the name in its text, with its case. A rewritten `CREATE VIEW Early` that said `early` left
  its row behind after `DROP`. Rewritten texts keep the spelling.
- A second foreign key on the same columns was taken for the first, and so not checked.
- `a.t.x` ignored its schema, so beside `b.t` it could bind to the wrong table, and a `DELETE` removed every row. A reference now keeps its schema.
- A change of type kept the old scale in a numeric default.

`ANALYZE` also visited tables in an order that followed `malloc_usable_size`. That is constant with jemalloc, which the server uses, but varied in the
unit tests, with glibc. [A patch](../patches/sqlite/hash-table-size.patch) removes the dependency.

## Functions and collations

**A SQL function is inlined** by a lowering. So it needs no interpreter, an index can hold it, and the planner sees through it. A body that is one expression is substituted, unless an argument is volatile. Any other
gets its arguments from an enclosing query, which gives PostgreSQL's rule that a column hides a parameter. The price is no recursion and no writes.

**A locale's collation applies only to orderings,** like an enum's. Equality stays that of bytes, as in PostgreSQL, so no index depends on ICU.

**The type `name` is real.** It was described as `text`, but node-postgres parses a `text[]` and leaves a `name[]` as a string, which Sequelize then splits itself.

## What remains

- A view or an index of a release up to e1da65a has no source, and `pg_dump` shows its translation. An inverse translator cannot be verified, because today's translation of the right source differs from the stored one.
- `DROP DATABASE` is refused. Request IDs and jobs would outlive it, so a retry in the new database would get a result from the old one.
- Django's suite fails 5 tests that PostgreSQL passes: options of `EXPLAIN` (3), a race of `update_or_create` that gets 40001, and a back reference in a regular expression. Both servers fail 34 more, mostly because the runner skips the migrations. Of the 1,053 tests of `schema migrations introspection inspectdb`, 9 got `0A000` when they last ran, 4 of them for `CREATE COLLATION`.
- SQLAlchemy's suite fails 22 of 1,550: `timetz` (6), tables without columns (5), `INTERVAL (9)` (3), the reported isolation level (3), arrays of two dimensions (2), the collation `POSIX` (2), and a sequence's `CACHE`, which is always 1.
- Tryton stops at `CREATE TABLE t ()`. SQLite needs a column, and a placeholder would have to be hidden from `*`, whole rows, `COPY`, the catalog and exports.
- pg-boss needs `bit(n)`, PL/pgSQL and partitions. Sequelize's `findOrCreate` needs a PL/pgSQL function with an exception handler.
- Composite types and writes through simple views are refused.
