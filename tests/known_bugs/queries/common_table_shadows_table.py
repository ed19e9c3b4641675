"""A WITH query that has a table's name must replace neither public.name nor the target of a DELETE."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE users (id INT PRIMARY KEY, company_id INT, name TEXT)',
    'CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, amount NUMERIC(12,2), is_deleted BOOLEAN NOT NULL DEFAULT false)',
    "INSERT INTO users VALUES (1, 10, 'ann'), (2, 10, 'bob'), (3, 10, 'cy')",
    'INSERT INTO expenses VALUES (1, 1, 5, false), (2, 2, 7, false), (3, 2, 100, true)',
    'CREATE TABLE categories (id INT PRIMARY KEY, parent_id INT REFERENCES categories ON DELETE CASCADE, is_used BOOLEAN)',
    'INSERT INTO categories VALUES (1, NULL, true), (2, NULL, false), (3, NULL, false)',
]
CASES = [
    Case(
        'public.name in a query', SETUP,
        steps=[
            Step('WITH expenses AS (SELECT * FROM expenses WHERE NOT is_deleted) SELECT (SELECT sum(amount) FROM expenses), (SELECT sum(amount) FROM public.expenses)',
                 ('SELECT 1', [('12.00', '112.00')])),
        ],
        control_steps=[
            Step('WITH live AS (SELECT * FROM expenses WHERE NOT is_deleted) SELECT (SELECT sum(amount) FROM live), (SELECT sum(amount) FROM public.expenses)',
                 ('SELECT 1', [('12.00', '112.00')])),
        ]),
    Case(
        "public.name in a DELETE's condition", SETUP,
        steps=[
            Step('WITH expenses AS (SELECT 1 AS user_id) DELETE FROM users WHERE id NOT IN (SELECT user_id FROM public.expenses)',
                 ('DELETE 1', [])),
            Step('SELECT id FROM users',
                 ('SELECT 2', [('1',), ('2',)])),
        ],
        control_steps=[
            Step('WITH other AS (SELECT 1 AS user_id) DELETE FROM users WHERE id NOT IN (SELECT user_id FROM public.expenses)',
                 ('DELETE 1', [])),
            Step('SELECT id FROM users',
                 ('SELECT 2', [('1',), ('2',)])),
        ]),
    Case(
        'public.name inside the WITH query', SETUP,
        steps=[
            Step('WITH users AS (SELECT 0 AS id UNION SELECT id FROM public.users) SELECT count(*) FROM users',
                 ('SELECT 1', [('4',)])),
        ],
        control_steps=[
            Step('WITH listed AS (SELECT 0 AS id UNION SELECT id FROM public.users) SELECT count(*) FROM listed',
                 ('SELECT 1', [('4',)])),
        ]),
    Case(
        'row count of a DELETE on a table that cascades to itself', SETUP,
        steps=[
            Step('WITH categories AS (SELECT * FROM categories WHERE is_used) DELETE FROM categories WHERE id NOT IN (SELECT id FROM categories) RETURNING id',
                 ('DELETE 2', [('2',), ('3',)])),
            Step('SELECT id FROM categories',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('WITH used AS (SELECT * FROM categories WHERE is_used) DELETE FROM categories WHERE id NOT IN (SELECT id FROM used) RETURNING id',
                 ('DELETE 2', [('2',), ('3',)])),
            Step('SELECT id FROM categories',
                 ('SELECT 1', [('1',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
