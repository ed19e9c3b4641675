"""A setval in a block that cannot lower the sequence in PostgreSQL lowers it, and keys repeat.

The expected values are PostgreSQL 18's.
"""

from common import Case, Trigger, run_cases, run_main

CREATE_TABLE = "CREATE TABLE @events (id SERIAL, kind INT)"
INSERT = "INSERT INTO @events (kind) VALUES (1), (2), (3)"
INSERT_MANY = ("INSERT INTO @events (kind) WITH RECURSIVE numbers (n) AS "
               "(SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100) SELECT n FROM numbers")
DUPLICATE_COUNT = "SELECT count(*) - count(DISTINCT id) FROM @events"

CASES = [
    # One connection, no concurrency. The block's nextval comes from the node's older cached range.
    Case("raise_to_at_least_nextval", [
        CREATE_TABLE, "BEGIN", INSERT, "COMMIT", INSERT_MANY,
        Trigger("BEGIN"),
        Trigger(*["SELECT setval('@events_id_seq', greatest(nextval('@events_id_seq'), 2))"] * 2),
        Trigger("COMMIT"),
        INSERT_MANY, DUPLICATE_COUNT], "0"),
    Case("reserve_range_of_keys", [
        CREATE_TABLE, "BEGIN", INSERT, "COMMIT", INSERT_MANY,
        Trigger("BEGIN"),
        Trigger(*["SELECT setval('@events_id_seq', nextval('@events_id_seq') + 49)"] * 2),
        Trigger("COMMIT"),
        INSERT_MANY, DUPLICATE_COUNT], "0"),
    # ROLLBACK applies the block's setval without validating max(id).
    Case("rollback_after_concurrent_inserts", [
        CREATE_TABLE, INSERT,
        "BEGIN",
        Trigger("SELECT setval('@events_id_seq', max(id)) FROM @events"),
        "2:" + INSERT,
        "ROLLBACK",
        INSERT, DUPLICATE_COUNT], "0"),
]

if __name__ == "__main__":
    run_main(lambda cluster: run_cases(cluster, CASES))
