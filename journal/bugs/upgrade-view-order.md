# After the upgrade from 279b3df, a trigger over a re-created view deleted every row

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `total > 100` was true for all rows of a view that was younger than the objects that read it.

**Cause.** Definitions were translated in the order of `sqlite_schema`, so a reader saw the old column types of a view that then changed to exact
text.

**Fix.** All views are translated from their original text until a pass changes nothing, and the triggers after them. A working view or trigger
without a translation used to keep its text, and so could misread such a view: it now stops the upgrade by name, with the data unchanged. Ordering by
the names in each text was rejected, because a column may have a view's name.

**Cost.** Each view is translated at least twice.

**Test.** `test_objects_over_a_replaced_view_compare_numbers` and `test_view_without_a_translation_stops_the_upgrade_with_the_data_unchanged` in
tests/upgrade/test_definitions.py; tests/upgrade/test_random_definitions.py.
