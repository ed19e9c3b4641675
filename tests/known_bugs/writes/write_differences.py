"""Small writes and definitions whose outcome differs from PostgreSQL 18's without an error.

The expected values are PostgreSQL 18's. None means that it refuses the statement.
"""

from common import Case, Trigger, run_cases, run_main

UPSERT = "INSERT INTO @settings (value) VALUES ({}) ON CONFLICT (id) DO UPDATE SET value = excluded.value"

CASES = [
    Case("integer_primary_key_ignores_constant_default", [
        Trigger(*(f"CREATE TABLE @settings (id {name} PRIMARY KEY DEFAULT 1, value INT)" for name in ("INTEGER", "INT"))),
        UPSERT.format(10), UPSERT.format(20),
        "SELECT id, value FROM @settings"], "1|20"),
    Case("integer_primary_key_ignores_nextval_default", [
        "CREATE TABLE @invoices (id SERIAL PRIMARY KEY, amount INT)",
        Trigger(*(f"CREATE TABLE @credits (id {name} PRIMARY KEY DEFAULT nextval('@invoices_id_seq'), amount INT)"
                  for name in ("INTEGER", "INT"))),
        "INSERT INTO @invoices (amount) VALUES (1)",
        "INSERT INTO @credits (amount) VALUES (1)",
        "SELECT count(*) FROM @invoices JOIN @credits USING (id)"], "0"),
    Case("values_shift_past_generated_column", [
        "CREATE TABLE @items (net INT, gross INT GENERATED ALWAYS AS (net * 2) STORED, tax INT, tip INT)",
        Trigger("INSERT INTO @items VALUES (1, DEFAULT, 3)", "INSERT INTO @items (net, tax) VALUES (1, 3)"),
        "SELECT tax, tip FROM @items"], "3|NULL"),
    Case("update_stores_rounded_product_after_overflow", [
        "CREATE TABLE @counters (value BIGINT)",
        "INSERT INTO @counters VALUES (89547301328687144)",
        Trigger("UPDATE @counters SET value = value * 103 RETURNING value")], None),
    Case("action_on_generated_column_is_accepted", [
        "CREATE TABLE @users (id INT PRIMARY KEY)",
        Trigger("CREATE TABLE @events (code INT, "
                "user_id INT GENERATED ALWAYS AS (code / 10) STORED REFERENCES @users ON DELETE SET NULL)")], None),
    Case("foreign_key_compares_timestamp_in_utc", [
        "SET TIME ZONE 'America/New_York'",
        "CREATE TABLE @slots (starts_at TIMESTAMPTZ PRIMARY KEY)",
        "INSERT INTO @slots VALUES ('2026-01-01 10:00')",
        Trigger("CREATE TABLE @bookings (starts_at TIMESTAMP REFERENCES @slots); "
                "INSERT INTO @bookings VALUES ('2026-01-01 15:00')")], None),
    Case("foreign_key_compares_numeric_as_double", [
        "CREATE TABLE @rates (rate NUMERIC(12,2) PRIMARY KEY)",
        "INSERT INTO @rates VALUES (1.5)",
        Trigger("CREATE TABLE @items (rate NUMERIC REFERENCES @rates); "
                "INSERT INTO @items VALUES (1.500000000000000000001)")], None),
    Case("added_generated_column_skips_foreign_key_check", [
        "CREATE TABLE @users (id INT PRIMARY KEY)",
        "CREATE TABLE @events (payload JSONB)",
        """INSERT INTO @events VALUES ('{"user_id": 7}')""",
        Trigger("ALTER TABLE @events ADD COLUMN user_id INT GENERATED ALWAYS AS ((payload ->> 'user_id')::int) "
                "REFERENCES @users")], None),
    Case("drop_column_drops_check_of_other_column", [
        "CREATE TABLE @items (amount INT, note TEXT CHECK (amount > 0))",
        Trigger("ALTER TABLE @items DROP COLUMN note; INSERT INTO @items VALUES (-1)")], None),
    Case("missing_comma_swallows_column", [
        Trigger("CREATE TABLE @users (id INT name TEXT)", "CREATE TABLE @users (id INT, name TEXT)")], None),
    Case("like_clause_becomes_column", [
        "CREATE TABLE @appointments (id INT, note TEXT)",
        Trigger("CREATE TABLE @archive (LIKE @appointments)", "CREATE TABLE @archive (id INT, note TEXT)"),
        "SELECT lower(column_name) FROM information_schema.columns WHERE table_name = '@archive' ORDER BY 1"],
        "id;note"),
    Case("second_on_delete_clause_wins", [
        "CREATE TABLE @users (id INT PRIMARY KEY)",
        Trigger("CREATE TABLE @cards (user_id INT REFERENCES @users ON DELETE RESTRICT ON DELETE CASCADE)")], None),
    Case("misplaced_deferrable_is_accepted", [
        "CREATE TABLE @users (id INT PRIMARY KEY)",
        Trigger("CREATE TABLE @cards (user_id INT REFERENCES @users, rank INT NOT NULL DEFERRABLE INITIALLY DEFERRED)")],
        None),
    Case("truncate_in_trigger_cascades_to_referring_table", [
        "CREATE TABLE @users (id INT PRIMARY KEY)",
        "CREATE TABLE @cards (user_id INT REFERENCES @users ON DELETE CASCADE)",
        "CREATE TABLE @resets (id INT)",
        "INSERT INTO @users VALUES (1)",
        "INSERT INTO @cards VALUES (1)",
        Trigger("CREATE TRIGGER @reset AFTER INSERT ON @resets BEGIN TRUNCATE @users; END; "
                "INSERT INTO @resets VALUES (1)"),
        "SELECT count(*) FROM @cards"], "1"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
