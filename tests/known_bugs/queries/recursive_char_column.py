"""A CHAR(n) column that a recursive term passes on must compare without its padding."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE accounts (code CHAR(6) PRIMARY KEY, parent CHAR(6))',
    'CREATE TABLE text_accounts (code TEXT PRIMARY KEY, parent TEXT)',
    "INSERT INTO accounts VALUES ('A', NULL), ('A1', 'A'), ('B', 'B1'), ('B1', 'B')",
    "INSERT INTO text_accounts VALUES ('A', NULL), ('A1', 'A'), ('B', 'B1'), ('B1', 'B')",
]
CASES = [
    Case(
        'join on the passed column', SETUP,
        steps=[
            Step("WITH RECURSIVE r AS (SELECT code, 1 AS period FROM accounts WHERE code = 'A' UNION ALL SELECT r.code, period + 1 FROM r JOIN accounts a ON a.code = r.code WHERE period < 3) SELECT period FROM r",
                 ('SELECT 3', [('1',), ('2',), ('3',)])),
        ],
        control_steps=[
            Step("WITH RECURSIVE r AS (SELECT code, 1 AS period FROM text_accounts WHERE code = 'A' UNION ALL SELECT r.code, period + 1 FROM r JOIN text_accounts a ON a.code = r.code WHERE period < 3) SELECT period FROM r",
                 ('SELECT 3', [('1',), ('2',), ('3',)])),
        ]),
    Case(
        'cycle test on the passed column', SETUP,
        steps=[
            Step("WITH RECURSIVE r AS (SELECT code, code AS root, 0 AS depth FROM accounts WHERE code = 'B' UNION ALL SELECT a.code, r.root, depth + 1 FROM accounts a JOIN r ON a.parent = r.code WHERE a.code <> r.root AND depth < 50) SELECT count(*) FROM r",
                 ('SELECT 1', [('2',)])),
        ],
        control_steps=[
            Step("WITH RECURSIVE r AS (SELECT code, code AS root, 0 AS depth FROM text_accounts WHERE code = 'B' UNION ALL SELECT a.code, r.root, depth + 1 FROM text_accounts a JOIN r ON a.parent = r.code WHERE a.code <> r.root AND depth < 50) SELECT count(*) FROM r",
                 ('SELECT 1', [('2',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
