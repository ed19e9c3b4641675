"""An uncorrelated subquery or WITH query with a volatile function must be evaluated once."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE users (id INT PRIMARY KEY, company_id INT, name TEXT)',
    'CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, amount NUMERIC(12,2), is_deleted BOOLEAN NOT NULL DEFAULT false)',
    "INSERT INTO users VALUES (1, 10, 'ann'), (2, 10, 'bob'), (3, 10, 'cy')",
    'INSERT INTO expenses VALUES (1, 1, 5, false), (2, 2, 7, false), (3, 2, 100, true)',
    'CREATE TABLE uploads (id INT, batch_id UUID)',
]
CASES = [
    Case(
        'scalar subquery beside UNION ALL', SETUP,
        steps=[
            Step('INSERT INTO uploads SELECT id, (SELECT gen_random_uuid()) FROM (SELECT id FROM users UNION ALL SELECT id FROM expenses) s',
                 ('INSERT 0 6', [])),
            Step('SELECT count(DISTINCT batch_id) FROM uploads',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('INSERT INTO uploads SELECT id, (SELECT gen_random_uuid()) FROM (SELECT id FROM users) s',
                 ('INSERT 0 3', [])),
            Step('SELECT count(DISTINCT batch_id) FROM uploads',
                 ('SELECT 1', [('1',)])),
        ]),
    Case(
        'WITH query in a correlated subquery', SETUP,
        steps=[
            Step('WITH batch AS (SELECT gen_random_uuid() AS u) SELECT count(DISTINCT (SELECT u FROM batch WHERE users.id > 0)) FROM users',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('WITH batch AS MATERIALIZED (SELECT gen_random_uuid() AS u) SELECT count(DISTINCT (SELECT u FROM batch WHERE users.id > 0)) FROM users',
                 ('SELECT 1', [('1',)])),
        ]),
    Case(
        'WITH query in a recursive term', SETUP,
        steps=[
            Step('WITH RECURSIVE batch AS (SELECT gen_random_uuid() AS u), r(n, u) AS (SELECT 1, NULL::uuid UNION ALL SELECT n + 1, batch.u FROM r, batch WHERE n < 4) SELECT count(DISTINCT u) FROM r',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('WITH RECURSIVE batch AS MATERIALIZED (SELECT gen_random_uuid() AS u), r(n, u) AS (SELECT 1, NULL::uuid UNION ALL SELECT n + 1, batch.u FROM r, batch WHERE n < 4) SELECT count(DISTINCT u) FROM r',
                 ('SELECT 1', [('1',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
