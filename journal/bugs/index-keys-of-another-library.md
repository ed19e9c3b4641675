# An index that was built in steps had the keys of another library

- Found by: the author of the steps, in a review. A tester (a model) repeated it with another MPFR on one of three nodes.
- Symptom: Queries at a node whose ICU, RE2, MPFR or time zone data differed from the master's missed rows of a new expression or partial index. A user meets that during a rolling restart onto
  another build while a long `CREATE INDEX` runs, or on hosts with different builds.
- Cause: A step logs the master's entries, and no node computes them again.
- Fix: While a connected node has other libraries, the master fails the build of an index that calls a function with 55000. It checks before each scan and each step, so it also notices a node that returns meanwhile.
- Rejected: failing the step on a node with other libraries. That node would need a snapshot for each build although nearly all keys are equal, and no follower could reproduce the step of a master that differs.
- A later replay: A node that was down, or a restore, still kept the logged keys. Each step of such an index now records the master's hash of its libraries. A node with another hash does not reproduce the step, so it takes
  a snapshot, whose indexes it rebuilds, or exits if it has no peer. A restore accepts the step, and rebuilds the indexes after the replay. That costs 9 bytes in each step, and a snapshot for a node that was down during a build while libraries differed.
- Tests: `test_index_with_a_function_is_not_built_in_steps_while_libraries_differ` failed before. `test_index_whose_build_is_replayed_with_another_library_finds_its_rows` and `test_node_does_not_keep_the_logged_keys_of_another_library` cover the later replay.
