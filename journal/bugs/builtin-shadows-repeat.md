# A check that called `repeat` made the schema unreadable

- Symptom: After `ADD CHECK (… repeat(x, n) …)`, every new connection failed with "malformed database schema". No release had it.
- Cause: A patch added a built-in function with the name of the dialect's `quorate_repeat`, and one argument. A connection loads the schema before it registers the dialect's functions. SQLite accepts an unknown function there, but not a
  known one with another number of arguments.
- Fix: The built-in function is `quorate_per_row`. A patch must not add a function with a name of the dialect's.
- Test: `test_change_goes_on_after_a_failover_and_sees_every_write`, whose check calls `repeat`.
