# Finding names in a client's text

The search path, temporary tables, domains, renames and dumps all edit a client's text, and so must know which tokens name what. Three scanners guessed that from neighboring tokens.
Testers found more than ten wrong guesses, such as `rows FROM` taken for `ROWS FROM (`. A missed name binds in `public`, so each was a wrong answer.

| option | verdict |
| --- | --- |
| Add each case to the scanners | The next keyword fails alike. |
| Walk the syntax tree | The parser lowers about twenty forms to other text, and keeps no nodes for their parts. |
| Resolve the path inside the translator | Stored sources, `DO`, `COPY` and all statements with their own parsers would each need it. |
| Let the parser record names as it reads them | Chosen. |

With `Parser::record_names`, the translator's own parser lists the tables, columns, types, functions and stars that it reads, and requests no lowering. `dialect/syntax/parsed_names` adds the grammar of the statements around it.
A text that does not parse fails, and so no name is left to bind elsewhere. A test runs the whole corpus of `tests/drivers/agreement` under a path, to show that nothing valid fails.

## The remaining searches of tokens

These still read tokens. Each is exact, or errs only toward a clear error, a needless translation or a slower plan. SQLite reserves the keywords on which they rely, and a translation quotes a name that equals one.

| search | text | why it suffices |
| --- | --- | --- |
| `reads_column` | a translated check, index or generated column | Without subqueries, operands and operators alternate, so it is exact. |
| `list_source_names`, `reads_relation` | translations; a client's subquery in `find_volatility` | An item of `FROM` follows `FROM`, `JOIN`, `IN`, `TABLE`, `ONLY`, a comma or a parenthesis. It may list more names, such as a column behind a comma in `SET`. A view's `WITH` query never has the name of a table that it reads. |
| `has_name`, `mentions_name`, `calls_any` | any | They find each spelling of a name, in any role. They select the candidates for an exact test in `source_edits`, `alteration_check` and `list_column_users`, or else give 2BP01 or 0A000: renaming a view, a write to a view, a stored call under a path, a change in steps. |
| `find_trigger_targets`, `list_first_arguments`, `list_drawn_sequences`, `replace_sequence_name` | translations, and sources for the last | They match a reserved word or a call, and the token behind it. A sequence's name inside `CAST(… AS regclass)` is not renamed in a source. |
| `may_contain_default`, `may_assume_not_null`, `key_dependents`, the last check of `label_rename` | translated triggers and views | A match causes a new translation, or 2BP01. |
| `refresh_string_bodies` | a function's body | A substring selects the functions whose callers are translated again. |
| `table_traits`, `write_plan`, `statement_steps`, `load_plan`, `row_tracker`, `find_volatility` | translations | A match chooses the more careful plan, or 0A000. |
| `check_do_body` | the body of `DO` | Any word or string that would need a schema gives 0A000. |
| `format_domain_condition` | a domain's check | It has no subquery, so each `VALUE` is the value, except in `IS JSON VALUE`, which then gives 42601. |
| `stored_table`, `stored_columns`, `sql_function`, `action_order` | a table's, a function's or an action's text | They follow the grammar, and skip expressions by their parentheses. |
| `view_writes`, `merge`, `function_calls` | a client's statement, or a function's body | Not changed here: they belong to the lowerings. |
| `statement.cc` | a client's statement | Not changed here: it takes properties such as locks from tokens, and no names. |
