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
