# UNION ALL removed the unmatched rows of a RIGHT JOIN

`a JOIN b ON ... RIGHT JOIN c ON ... JOIN (... UNION ALL ...) u` lost the rows of `c` without a partner, for each operand of `u` but the last. Random joins against PostgreSQL found it.
The defect is SQLite's own, so a comparison with an unpatched SQLite could not.

Flattening copies the outer query for each operand, with new cursors. `renumberCursorsCb` renumbered the cursor that marks an outer join's `ON` clause, but not an inner join's.
The planner then treated that clause as a part of `WHERE`, and tested it on the rows of NULLs.

`patches/sqlite/union-all-keeps-inner-on.patch` renumbers both. The last two cases of `tests/drivers/agreement/query_plans.sql` test it.
