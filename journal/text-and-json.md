# Text, patterns and JSON

`LIKE`, `lower` and `->>` had SQLite's meaning under PostgreSQL's names. `DELETE … WHERE details ->> 'billable' <> 'true'` removed every row.

## Replace a function, or rename it

`like`, `lower`, `upper`, `substr` and `replace` are replaced under their own names, so a stored index on `lower(email)` still matches its queries.
`->>` is translated to a new name instead, because its result type changes: a stored check `doc ->> 'n' > 5` would compare text with a number and always pass.
The earlier manual told users to write `doc ->> '$.a.b'`. PostgreSQL takes that for a key and gives NULL, which would break those applications silently, so it is refused.

## LIKE

Replacing `like` disables SQLite's prefix optimization, which never applied to parameters under stable plans anyway. The translator adds the range itself.
The upper bound is the prefix followed by the byte 0xff; incrementing the last character would be wrong under `NOCASE`, where `Z` + 1 sorts before `z`.
A parameter that begins with `%` scans the whole index instead of the table; that cost was not measured.
The matcher retries only its latest `%`, so it is at worst quadratic, and a step limit bounds that.

## Regular expressions

RE2 and PostgreSQL give different meanings to `\b`, `\w`, `\x41b`, named classes and case-insensitivity. Refusing those would refuse `\w`, so each
character or class is translated to an explicit set of code points. An ASCII subject gets a second, much smaller program.

## JSONB

Earlier values are stored as written, so output is normalized and comparisons use a collation. New values are normalized when written too, which lets a column's
`UNIQUE` ignore spacing and key order. Boost's parser gives no source spans and rounds long numbers, so a small reader replaces it; a property test compares what the two accept.
Two quirks of PostgreSQL are reproduced: `[]` sorts before `null`, and a scalar answers `-> 0`.

## CHAR(n)

Refusing it would refuse `currency CHAR(3)`. It is stored without trailing spaces, so indexes and casts to text need nothing, and is padded for output,
`LIKE` and `concat`. A choice between values of different lengths carries its padding, and is compared under `RTRIM`.
