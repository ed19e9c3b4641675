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
