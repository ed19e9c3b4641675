"""A trigger keeps the conversions and defaults of a column or procedure that has been replaced.

A case passes if the schema change is refused, or if the trigger stores what a direct statement would.
"""

from common import IS_CONTROL, WAIT_FOR_JOBS, Case, Trigger, run_cases, run_main


def order_steps(create_trigger, *schema_changes):
    """The control creates the trigger after `schema_changes` instead of before them."""
    batch = "; ".join(schema_changes)
    return [batch, create_trigger] if IS_CONTROL else [Trigger(create_trigger), Trigger(batch)]


RECEIPTS = [
    "SET TIME ZONE 'America/New_York'",
    "CREATE TABLE @receipts (id INT, amount NUMERIC(12,2), paid_at TIMESTAMPTZ)",
]
INSERT_RECEIPT = "INSERT INTO @receipts VALUES (1, 19.99, '2026-01-01 22:00')"
TRIGGER = "CREATE TRIGGER @audit_receipt AFTER INSERT ON @receipts BEGIN {}; END"

CASES = [
    Case("amount_is_rounded_to_old_type", [
        *RECEIPTS,
        "CREATE TABLE @audit (id INT, amount INT)",
        *order_steps(TRIGGER.format("INSERT INTO @audit (id, amount) VALUES (new.id, new.amount)"),
                     "ALTER TABLE @audit ADD COLUMN new_amount NUMERIC(12,2)",
                     "UPDATE @audit SET new_amount = amount",
                     "ALTER TABLE @audit DROP COLUMN amount",
                     "ALTER TABLE @audit RENAME COLUMN new_amount TO amount"),
        INSERT_RECEIPT,
        "SELECT amount FROM @audit"], "19.99"),
    Case("timestamp_is_shifted_by_zone_offset", [
        *RECEIPTS,
        "CREATE TABLE @accounts (id INT, last_paid_at TIMESTAMP)",
        "INSERT INTO @accounts (id) VALUES (1)",
        *order_steps(TRIGGER.format("UPDATE @accounts SET last_paid_at = new.paid_at"),
                     "ALTER TABLE @accounts DROP COLUMN last_paid_at",
                     "ALTER TABLE @accounts ADD COLUMN last_paid_at TIMESTAMPTZ"),
        INSERT_RECEIPT,
        "SELECT last_paid_at FROM @accounts"], "2026-01-01 22:00:00-05"),
    Case("default_draws_from_dropped_sequence", [
        *RECEIPTS,
        "CREATE TABLE @audit (id SERIAL, source TEXT DEFAULT 'old')",
        *order_steps(TRIGGER.format("INSERT INTO @audit VALUES (DEFAULT, DEFAULT)"),
                     "DROP TABLE @audit",
                     "CREATE TABLE @audit (id SERIAL, source TEXT DEFAULT 'new')"),
        INSERT_RECEIPT,
        "INSERT INTO @audit DEFAULT VALUES",
        "SELECT count(DISTINCT id), max(source) FROM @audit"], "2|new"),
    Case("job_argument_is_cast_to_old_parameter_type", [
        *RECEIPTS,
        "CREATE TABLE @audit (paid_at TIMESTAMPTZ)",
        "CREATE PROCEDURE @record(paid_at DATE) AS $$ INSERT INTO @audit VALUES (:paid_at) $$",
        *order_steps(TRIGGER.format("SELECT enqueue('@record', new.paid_at)"),
                     "CREATE OR REPLACE PROCEDURE @record(paid_at TIMESTAMPTZ) AS "
                     "$$ INSERT INTO @audit VALUES (:paid_at) $$"),
        INSERT_RECEIPT,
        WAIT_FOR_JOBS,
        "SELECT paid_at FROM @audit"], "2026-01-01 22:00:00-05"),
    Case("procedure_created_after_trigger_gets_utc_date", [
        *RECEIPTS,
        "CREATE TABLE @audit (paid_on DATE)",
        *order_steps(TRIGGER.format("SELECT enqueue('@record', new.paid_at)"),
                     "CREATE PROCEDURE @record(paid_on DATE) AS $$ INSERT INTO @audit VALUES (:paid_on) $$"),
        INSERT_RECEIPT,
        WAIT_FOR_JOBS,
        "SELECT paid_on FROM @audit"], "2026-01-01"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
