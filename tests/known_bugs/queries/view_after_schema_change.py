"""A schema change must be refused, or leave the results of existing views unchanged."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE users (id INT PRIMARY KEY, company_id INT, name TEXT)',
    'CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, amount NUMERIC(12,2), is_deleted BOOLEAN NOT NULL DEFAULT false)',
    "INSERT INTO users VALUES (1, 10, 'ann'), (2, 10, 'bob'), (3, 10, 'cy')",
    'INSERT INTO expenses VALUES (1, 1, 5, false), (2, 2, 7, false), (3, 2, 100, true)',
    'CREATE TABLE blocked (id INT PRIMARY KEY, user_id INT, note TEXT)',
    'INSERT INTO blocked VALUES (1, 2, NULL)',
]
CASES = [
    Case(
        "DROP COLUMN that a view's subquery reads", SETUP,
        steps=[
            Step('CREATE VIEW payable AS SELECT id FROM expenses WHERE user_id NOT IN (SELECT user_id FROM blocked)',
                 ('CREATE VIEW', [])),
            Step('ALTER TABLE blocked DROP COLUMN user_id',
                 '2BP01'),
            Step('SELECT * FROM payable',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('CREATE VIEW payable AS SELECT id FROM expenses WHERE user_id NOT IN (SELECT user_id FROM blocked)',
                 ('CREATE VIEW', [])),
            Step('ALTER TABLE blocked DROP COLUMN note',
                 ('ALTER TABLE', [])),
            Step('SELECT * FROM payable',
                 ('SELECT 1', [('1',)])),
        ]),
    Case(
        "ADD COLUMN with the name of a joined table's column", SETUP,
        steps=[
            Step('CREATE VIEW report AS SELECT name, amount FROM expenses JOIN users ON users.id = user_id',
                 ('CREATE VIEW', [])),
            Step('ALTER TABLE expenses ADD COLUMN name TEXT',
                 ('ALTER TABLE', [])),
            Step('SELECT * FROM report',
                 ('SELECT 3', [('ann', '5.00'), ('bob', '100.00'), ('bob', '7.00')])),
            Step('ALTER TABLE blocked DROP COLUMN note',
                 ('ALTER TABLE', [])),
            Step('ALTER TABLE expenses DROP COLUMN name',
                 ('ALTER TABLE', [])),
        ],
        control_steps=[
            Step('CREATE VIEW report AS SELECT name, amount FROM expenses JOIN users ON users.id = user_id',
                 ('CREATE VIEW', [])),
            Step('ALTER TABLE expenses ADD COLUMN title TEXT',
                 ('ALTER TABLE', [])),
            Step('SELECT * FROM report',
                 ('SELECT 3', [('ann', '5.00'), ('bob', '100.00'), ('bob', '7.00')])),
            Step('ALTER TABLE blocked DROP COLUMN note',
                 ('ALTER TABLE', [])),
            Step('ALTER TABLE expenses DROP COLUMN title',
                 ('ALTER TABLE', [])),
        ],
        refusable_step_count=2),
    Case(
        'RENAME of a table to a name that the view uses as an alias', SETUP,
        steps=[
            Step('CREATE VIEW flagged AS SELECT id FROM users flags WHERE EXISTS (SELECT 1 FROM blocked WHERE blocked.id = flags.id)',
                 ('CREATE VIEW', [])),
            Step('ALTER TABLE blocked RENAME TO flags',
                 ('ALTER TABLE', [])),
            Step('SELECT * FROM flagged',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('CREATE VIEW flagged AS SELECT id FROM users flags WHERE EXISTS (SELECT 1 FROM blocked WHERE blocked.id = flags.id)',
                 ('CREATE VIEW', [])),
            Step('ALTER TABLE blocked RENAME TO bans',
                 ('ALTER TABLE', [])),
            Step('SELECT * FROM flagged',
                 ('SELECT 1', [('1',)])),
        ],
        refusable_step_count=2),
    Case(
        'DROP TABLE that a view reads in a WITH query of the same name', SETUP,
        steps=[
            Step('CREATE VIEW total AS WITH expenses AS (SELECT * FROM expenses WHERE NOT is_deleted) SELECT sum(amount) FROM expenses',
                 ('CREATE VIEW', [])),
            Step('DROP TABLE expenses',
                 '2BP01'),
            Step('SELECT * FROM total',
                 ('SELECT 1', [('12.00',)])),
        ],
        control_steps=[
            Step('CREATE VIEW total AS WITH live AS (SELECT * FROM expenses WHERE NOT is_deleted) SELECT sum(amount) FROM live',
                 ('CREATE VIEW', [])),
            Step('DROP TABLE expenses',
                 '2BP01'),
            Step('SELECT * FROM total',
                 ('SELECT 1', [('12.00',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
