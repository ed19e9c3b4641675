"""In RETURNING, the alias of the written table must refer to the written row."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE users (id INT PRIMARY KEY, company_id INT, name TEXT)',
    'CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, amount NUMERIC(12,2), is_deleted BOOLEAN NOT NULL DEFAULT false)',
    "INSERT INTO users VALUES (1, 10, 'ann'), (2, 10, 'bob'), (3, 10, 'cy')",
    'INSERT INTO expenses VALUES (1, 1, 5, false), (2, 2, 7, false), (3, 2, 100, true)',
]
CASES = [
    Case(
        "UPDATE returns the user's total", SETUP,
        steps=[
            Step('UPDATE expenses e SET is_deleted = true WHERE id = 1 RETURNING (SELECT sum(amount) FROM expenses WHERE user_id = e.user_id)',
                 ('UPDATE 1', [('5.00',)])),
        ],
        control_steps=[
            Step('UPDATE expenses e SET is_deleted = true WHERE id = 1 RETURNING (SELECT sum(amount) FROM expenses o WHERE user_id = e.user_id)',
                 ('UPDATE 1', [('5.00',)])),
        ]),
    Case(
        "INSERT returns the user's count", SETUP,
        steps=[
            Step('INSERT INTO expenses AS e VALUES (4, 1, 9, false) RETURNING (SELECT count(*) FROM expenses WHERE user_id = e.user_id)',
                 ('INSERT 0 1', [('1',)])),
        ],
        control_steps=[
            Step('INSERT INTO expenses AS e VALUES (4, 1, 9, false) RETURNING (SELECT count(*) FROM expenses o WHERE user_id = e.user_id)',
                 ('INSERT 0 1', [('1',)])),
        ]),
    Case(
        "DELETE returns the user's maximum", SETUP,
        steps=[
            Step('DELETE FROM expenses e WHERE id = 1 RETURNING (SELECT max(amount) FROM expenses WHERE user_id = e.user_id)',
                 ('DELETE 1', [('5.00',)])),
        ],
        control_steps=[
            Step('DELETE FROM expenses WHERE id = 1 RETURNING (SELECT max(amount) FROM expenses o WHERE user_id = expenses.user_id)',
                 ('DELETE 1', [('5.00',)])),
        ]),
    Case(
        'UPDATE ... FROM returns the old amount', SETUP,
        steps=[
            Step('UPDATE expenses e SET amount = e.amount * 2 FROM expenses WHERE expenses.id = e.id AND e.id = 1 RETURNING e.amount, expenses.amount',
                 ('UPDATE 1', [('10.00', '5.00')])),
        ],
        control_steps=[
            Step('UPDATE expenses e SET amount = e.amount * 2 FROM expenses WHERE expenses.id = e.id AND e.id = 1 RETURNING e.amount',
                 ('UPDATE 1', [('10.00',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
