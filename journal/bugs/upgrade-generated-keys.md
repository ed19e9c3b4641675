# The upgrade from 279b3df left generated keys stale, or set foreign keys to NULL

**Found by** two independent testers of the operator's tools (models).

**Symptom.** With equal keys in a `UNIQUE` generated column, or a `CHECK` that reads the clock, lookups missed rows and duplicates were accepted.
Recomputing a referenced key fired `ON UPDATE SET NULL`.

**Cause.** The recomputation was an ordinary `UPDATE` in 1970, and its failure left old values under the new `lower`. A constraint's index cannot have
the predicate that exempts duplicates.

**Fix.** It runs without checks and foreign key actions, and only for rows that differ. If keys become equal, the table's `UNIQUE` constraints become
indexes of the same names, which exempt those rows. A column of a foreign key keeps the earlier `lower` and `upper` if its values would change. Any
other failure stops the upgrade by name. A `CHECK` that reads the clock or the user is not evaluated.

**Test.** The tests of generated keys and of the clock in tests/upgrade/test_definitions.py.
