"""A VALUES list whose first row holds a column reference must keep its column names."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE users (id INT PRIMARY KEY, company_id INT, name TEXT)',
    'CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, amount NUMERIC(12,2), is_deleted BOOLEAN NOT NULL DEFAULT false)',
    "INSERT INTO users VALUES (1, 10, 'ann'), (2, 10, 'bob'), (3, 10, 'cy')",
    'INSERT INTO expenses VALUES (1, 1, 5, false), (2, 2, 7, false), (3, 2, 100, true)',
]
CASES = [
    Case(
        'outer query is also VALUES', SETUP,
        steps=[
            Step('SELECT (SELECT v FROM (VALUES (tax, net)) x (v, w)) FROM (VALUES (100, 7)) y (net, tax)',
                 ('SELECT 1', [('7',)])),
        ],
        control_steps=[
            Step('SELECT (SELECT v FROM (VALUES (tax + 0, net + 0)) x (v, w)) FROM (VALUES (100, 7)) y (net, tax)',
                 ('SELECT 1', [('7',)])),
        ]),
    Case(
        'greatest of two columns', SETUP,
        steps=[
            Step('SELECT (SELECT max(v) FROM (VALUES (id), (user_id)) x (v)) FROM expenses',
                 ('SELECT 3', [('1',), ('2',), ('3',)])),
        ],
        control_steps=[
            Step('SELECT (SELECT max(v) FROM (VALUES (id + 0), (user_id)) x (v)) FROM expenses',
                 ('SELECT 3', [('1',), ('2',), ('3',)])),
        ],
        refusable_step_count=0),
]

if __name__ == "__main__":
    run_cases(CASES)
