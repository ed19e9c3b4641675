"""A cast or concatenation of an array must convert its elements as PostgreSQL does, or be refused."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ)',
    "SET TIME ZONE 'America/New_York'",
    "INSERT INTO events VALUES (1, '2026-01-01 22:00')",
]
CASES = [
    Case(
        'timestamp[] parameter cast to timestamptz[]', SETUP,
        steps=[
            Step('SELECT id FROM events WHERE at = ANY($1::timestamptz[])',
                 ('SELECT 1', [('1',)]), [('{2026-01-01 22:00}', 1115)]),
        ],
        control_steps=[
            Step('SELECT id FROM events WHERE at = ANY($1::timestamptz[])',
                 ('SELECT 1', [('1',)]), [('{2026-01-01 22:00}', 0)]),
        ]),
    Case(
        'text[] parameter cast to timestamptz[]', SETUP,
        steps=[
            Step('SELECT id FROM events WHERE at = ANY($1::timestamptz[])',
                 ('SELECT 1', [('1',)]), [('{2026-01-01 22:00}', 1009)]),
        ],
        control_steps=[
            Step('SELECT id FROM events WHERE at = ANY($1::timestamptz[])',
                 ('SELECT 1', [('1',)]), [('{2026-01-01 22:00}', 0)]),
        ]),
    Case(
        'timestamptz[] parameter cast to date[]', SETUP,
        steps=[
            Step('SELECT id FROM events WHERE at::date = ANY($1::date[])',
                 ('SELECT 1', [('1',)]), [('{2026-01-01 22:00-05}', 1185)]),
        ],
        control_steps=[
            Step('SELECT id FROM events WHERE at::date = ANY($1::date[])',
                 ('SELECT 1', [('1',)]), [('{2026-01-01}', 0)]),
        ]),
    Case(
        'scale of the elements', SETUP,
        steps=[
            Step('SELECT 1.01 = ANY(ARRAY[1.005]::numeric(12,2)[])',
                 ('SELECT 1', [('t',)])),
        ],
        control_steps=[
            Step('SELECT 1.01 = ANY(ARRAY[1.005::numeric(12,2)])',
                 ('SELECT 1', [('t',)])),
        ]),
    Case(
        'trailing zeros', SETUP,
        steps=[
            Step("SELECT '{1.50}'::numeric[]",
                 ('SELECT 1', [('{1.50}',)])),
        ],
        control_steps=[
            Step("SELECT '{1.5}'::numeric[]",
                 ('SELECT 1', [('{1.5}',)])),
        ]),
    Case(
        'concatenation', SETUP,
        steps=[
            Step("SELECT '{1}'::int[] || '{2}'",
                 ('SELECT 1', [('{1,2}',)])),
        ],
        control_steps=[
            Step("SELECT '{1,2}'::int[]",
                 ('SELECT 1', [('{1,2}',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
