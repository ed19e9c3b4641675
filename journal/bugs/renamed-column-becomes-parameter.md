# A renamed column became a procedure's parameter

Procedures learned PostgreSQL's rule that a bare name is a parameter unless a column has it. After `RENAME id TO number`, the body `DELETE FROM t WHERE id = :id` then deleted every row, where 0.3.0 gave 42703.
No release had the bug. It showed only as another wording of an error in `test_described_retry_outlasts_its_table`, which I almost accepted.

A body that uses `:name` anywhere now never reads a bare name as a parameter. A body in PostgreSQL's syntax keeps PostgreSQL's rule.

- Test: `test_renamed_column_does_not_become_the_parameter_of_its_name`.
