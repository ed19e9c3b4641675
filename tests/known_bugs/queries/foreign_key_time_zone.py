"""A foreign key from TIMESTAMP to TIMESTAMPTZ must compare in the session's time zone, or be refused."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE periods (starts_at TIMESTAMPTZ PRIMARY KEY)',
    "INSERT INTO periods VALUES ('2026-01-01 15:00Z')",
]
CASES = [
    Case(
        'insertion of a child row', SETUP,
        steps=[
            Step('CREATE TABLE entries (starts_at TIMESTAMP REFERENCES periods)',
                 ('CREATE TABLE', [])),
            Step("SET TIME ZONE 'America/New_York'",
                 ('SET', [])),
            Step("INSERT INTO entries VALUES ('2026-01-01 15:00')",
                 '23503'),
            Step("INSERT INTO entries VALUES ('2026-01-01 10:00')",
                 ('INSERT 0 1', [])),
        ],
        control_steps=[
            Step('CREATE TABLE entries (starts_at TIMESTAMP REFERENCES periods)',
                 ('CREATE TABLE', [])),
            Step("SET TIME ZONE 'UTC'",
                 ('SET', [])),
            Step("INSERT INTO entries VALUES ('2026-01-01 15:00')",
                 ('INSERT 0 1', [])),
            Step("INSERT INTO entries VALUES ('2026-01-01 10:00')",
                 '23503'),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
