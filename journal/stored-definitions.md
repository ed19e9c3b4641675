# Migrating stored definitions

279b3df stored views, triggers, checks, defaults, generated columns and indexes only as translated text. Left alone, a view would keep dropping the cents
of `sum(cents) / 100`, and an index on `lower(email)` would no longer match the text that a query becomes.

Passing the stored text through the new resolver is not enough: `quorate_divide(amount, 3)` is not what `amount / 3` becomes now, so the index would
still be missed. The migration therefore inverts the old translation, token by token, and translates the result.

The inverse loses some information:

- `cents / 100::numeric` was stored with the cast folded away, so a restored division casts its dividend.
- `extract(year FROM d)` and `date_part('year', d)` were both stored as `date_part`. The former has two spaces where `FROM` was erased, which tells them apart.
- `bool_and` was stored as `min`, and `'t'` as `1`. The second attempt, with loose typing, accepts those.

Each expression of a table is migrated alone, so that one refusal does not hold back the others. Constant defaults are left as they are: rows older than
an added column read their value from that text, and would read NULL if it became a function call.

The rows win every conflict. A check that some row now violates keeps its text.

My first plan for a unique index that now has duplicates was to keep its old expression. That failed in the test: `lower` itself now folds Unicode, so the old text has the
duplicates too. Dropping the uniqueness would admit any new duplicate. The index instead gets a predicate that exempts all but the first row of each group, and a second, non-unique
index serves the queries. Each case is logged.
