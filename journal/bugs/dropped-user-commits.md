# A dropped user's statements ran as the next user of that name

- Found by: an independent tester of roles and limits (a model).
- Symptom: A block that was open during `DROP USER; CREATE USER` committed. A `read_only` user who held back a Sync created an admin.
- Cause: A command carried only the user's name, and the connection checked for a replacement at Execute, not where the statement ran.
- Fix: `DROP USER` raises a generation for the name, in `quorate_internal_user_generations`. A command carries the generation of its login, and the executor compares it. Each new snapshot of a connection is checked in the same way, and an open block is checked when its node learns of the drop.
  Commands of earlier releases carry none, and their `DROP USER` writes none, so their digests still match in an upgrade.
  Request IDs and jobs stay with the name on purpose. Dropping and creating a user is how a leaked password is revoked; if the IDs went with the generation, the application's retry would then take effect twice.
- Cost: Two bytes in each command, and a cached lookup for each snapshot.
- Test: `test_block_of_a_replaced_user_does_not_commit`, `test_deferred_statement_does_not_run_as_the_next_user` and `test_open_block_of_a_dropped_user_stops_reading` in `tests/cluster/test_accounts.py`.
