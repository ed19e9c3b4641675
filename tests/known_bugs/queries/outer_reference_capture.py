"""An outer reference must not bind to an inner table that PostgreSQL's scope rules hide."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE users (id INT PRIMARY KEY, company_id INT, name TEXT)',
    'CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, amount NUMERIC(12,2), is_deleted BOOLEAN NOT NULL DEFAULT false)',
    "INSERT INTO users VALUES (1, 10, 'ann'), (2, 10, 'bob'), (3, 10, 'cy')",
    'INSERT INTO expenses VALUES (1, 1, 5, false), (2, 2, 7, false), (3, 2, 100, true)',
]
CASES = [
    Case(
        'table inside an aliased join', SETUP,
        steps=[
            Step('SELECT id, (SELECT count(*) FROM (users JOIN expenses USING (id)) j WHERE j.user_id = users.id) FROM users',
                 ('SELECT 3', [('1', '1'), ('2', '2'), ('3', '0')])),
        ],
        control_steps=[
            Step('SELECT id, (SELECT count(*) FROM (users JOIN expenses USING (id)) j WHERE j.user_id = u.id) FROM users u',
                 ('SELECT 3', [('1', '1'), ('2', '2'), ('3', '0')])),
        ]),
    Case(
        'table beside a join, from its ON clause', SETUP,
        steps=[
            Step('SELECT id, (SELECT count(*) FROM users, expenses a JOIN expenses b ON a.user_id = users.id) FROM users',
                 ('SELECT 3', [('1', '9'), ('2', '18'), ('3', '0')])),
        ],
        control_steps=[
            Step('SELECT id, (SELECT count(*) FROM users, expenses a JOIN expenses b ON a.user_id = u.id) FROM users u',
                 ('SELECT 3', [('1', '9'), ('2', '18'), ('3', '0')])),
        ]),
    Case(
        'column that an alias list renames', SETUP,
        steps=[
            Step('SELECT (SELECT name FROM users AS users (a, b, c) WHERE a = 1) FROM users',
                 ('SELECT 3', [('ann',), ('bob',), ('cy',)])),
        ],
        control_steps=[
            Step('SELECT (SELECT name FROM users AS u (a, b, c) WHERE a = 1) FROM users',
                 ('SELECT 3', [('ann',), ('bob',), ('cy',)])),
        ]),
    Case(
        'column that the innermost table of that alias lacks', SETUP,
        steps=[
            Step('SELECT (SELECT count(*) FROM users t WHERE t.amount > 6) FROM expenses t',
                 '42703'),
        ],
        control_steps=[
            Step('SELECT (SELECT count(*) FROM users t WHERE t.amount > 6) FROM expenses e',
                 '42703'),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
