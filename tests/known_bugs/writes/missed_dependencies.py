"""Schema changes are accepted that break or silently change a view or a default.

The expected values are PostgreSQL 18's. Where it refuses the change with 2BP01, they are the earlier result.
"""

from common import Case, Trigger, run_cases, run_main

TABLES = [
    "CREATE TABLE @users (id INT, name TEXT, is_active BOOLEAN)",
    "CREATE TABLE @cards (user_id INT, is_active BOOLEAN)",
    "INSERT INTO @users VALUES (1, 'ann', false), (2, 'bob', true)",
    "INSERT INTO @cards VALUES (1, true), (2, false)",
]
SHARED_SEQUENCE = [
    "CREATE TABLE @invoices (id SERIAL, amount INT)",
    "CREATE TABLE @credits (id BIGINT DEFAULT nextval('@invoices_id_seq'), amount INT)",
    "INSERT INTO @credits (amount) VALUES (1)",
]

CASES = [
    Case("drop_column_rebinds_view_to_outer_column", [
        *TABLES,
        "CREATE VIEW @holders AS SELECT name FROM @users WHERE id IN (SELECT user_id FROM @cards WHERE is_active)",
        Trigger("ALTER TABLE @cards DROP COLUMN is_active"),
        "SELECT name FROM @holders"], "ann"),
    Case("drop_column_rebinds_view_to_result_alias", [
        *TABLES,
        "CREATE VIEW @flags AS SELECT name, id = 1 AS is_active FROM @users WHERE is_active",
        Trigger("ALTER TABLE @users DROP COLUMN is_active"),
        "SELECT name FROM @flags"], "bob"),
    Case("drop_column_makes_trigger_delete_other_rows", [
        *TABLES,
        "CREATE TABLE @cleanups (id INT)",
        "CREATE TRIGGER @clean AFTER INSERT ON @cleanups BEGIN "
        "DELETE FROM @users WHERE id IN (SELECT user_id FROM @cards WHERE NOT is_active); END",
        Trigger("ALTER TABLE @cards DROP COLUMN is_active"),
        Trigger(*["INSERT INTO @cleanups VALUES (1)"] * 2),
        "SELECT name FROM @users"], "ann"),
    Case("add_column_makes_view_ambiguous", [
        *TABLES,
        "CREATE VIEW @holders AS SELECT name FROM @users JOIN @cards ON user_id = id",
        "BEGIN",  # The broken view would make every later RENAME and DROP COLUMN in the database fail.
        Trigger("ALTER TABLE @cards ADD COLUMN name TEXT"),
        "SELECT name FROM @holders ORDER BY name"], "ann;bob"),
    Case("rename_table_rebinds_view_to_common_table", [
        *TABLES,
        "CREATE VIEW @ids AS WITH @recent AS (SELECT 9 AS user_id) "
        "SELECT user_id FROM @recent UNION ALL SELECT user_id FROM @cards",
        Trigger("ALTER TABLE @cards RENAME TO @recent"),
        "SELECT user_id FROM @ids ORDER BY user_id"], "1;2;9"),
    Case("drop_table_restarts_sequence_of_other_default", [
        *SHARED_SEQUENCE,
        Trigger("DROP TABLE @invoices; CREATE TABLE @invoices (id SERIAL, amount INT)"),
        "INSERT INTO @credits (amount) VALUES (2)",
        "SELECT count(DISTINCT id) FROM @credits"], "2"),
    Case("drop_column_removes_sequence_of_other_default", [
        *SHARED_SEQUENCE,
        Trigger("ALTER TABLE @invoices DROP COLUMN id"),
        "INSERT INTO @credits (amount) VALUES (2)"], "INSERT 0 1"),
    Case("drop_table_read_by_common_table_of_same_name", [
        *TABLES,
        "CREATE VIEW @active AS WITH @users AS (SELECT * FROM @users WHERE is_active) SELECT name FROM @users",
        Trigger("DROP TABLE @users"),
        "SELECT name FROM @active"], "bob"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
