# A schema with repeat() could not be loaded

A patch added the built-in function `quorate_repeat(x)`, and the dialect already had `quorate_repeat(text, count)`. A connection reads the schema before the dialect's functions are registered. SQLite then
tolerates an unknown function, but not a known name with another number of arguments. So an index, a check or a generated column with `repeat` made every statement and every login fail with XX001.

The built-in function is now `quorate_reevaluate`. No release had the defect. The tests of index builds found it, since their slow key uses `repeat`.
