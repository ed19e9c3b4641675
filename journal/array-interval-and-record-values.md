# Arrays, intervals and rows are text with a collation

## Problem

SQLite has five storage classes. Intervals caused 246 of Django's 435 test failures, and the catalog queries of every framework need arrays.

## Decisions

| Type | Stored form | Why |
| --- | --- | --- |
| interval | PostgreSQL's output text | It keeps months, days and microseconds apart, needs no conversion for a client, and stored definitions already passed such text to `quorate_add_interval`. A sortable binary key would make `'1 day'` and `'24 hours'` unequal, or lose their difference. |
| array | the JSON array that parameters already used | `= ANY` keeps its plan through `json_each`. A function gets the array's OID as a last argument, because doubles and bytes are strings in that form. |
| row | an array of name, OID and value for each field | Output, `to_json` and comparison need no static field types, so the type system stays flat. Field selection would need them, and is refused. |
| infinite time | `infinity`, `-infinity` | Both sort correctly against ISO text as bytes. |
| a `TIMESTAMPTZ` of the year 10000 in UTC | `9999-13-01 …` | `9999-12-31 23:59:59` in a western zone is a common "no end date", and `10000-01` would sort first. |

Equality and order come from collations, as for `JSONB`, so sorting, grouping and indexes need no other change. Each comparison parses both values.

Arrays have one dimension. Several would need bounds in the stored form, and 57 of 6,942 regression statements were refused for that when this was decided.

## Regular expressions with groups

RE2's longest-match mode finds PostgreSQL's overall match, but among equally long matches prefers the earlier alternative, where PostgreSQL prefers the longer group.
Using PostgreSQL's own engine would give up linear time. So the functions refuse an alternative that can match the beginning of a later one, and a non-greedy quantifier before a greedy one.

## Zone abbreviations

PostgreSQL 18 reads an abbreviation as the session's zone uses it, so `CST` is +08 in Shanghai. Literals do the same here. `AT TIME ZONE` may be in an index,
and so refuses an abbreviation whose meaning the session's zone would change.
