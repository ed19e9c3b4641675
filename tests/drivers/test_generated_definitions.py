"""After random renames and new columns, a database and its dump answer as a fresh one does.

The changes reuse names, so that a definition which binds a name again finds another table or column. A
replaced function and DROP NOT NULL then make the server translate each definition again from its source.
"""

import random
import subprocess

import psycopg
import pytest

from support.postgres import PROGRAM_DIRECTORY

COLUMNS = {"t": ["id", "day", "time", "status"], "u": ["id", "rows", "day"], "log": ["first", "second"]}
TABLES = """
    CREATE TYPE status AS ENUM ('open', 'paid');
    CREATE FUNCTION bump(n BIGINT) RETURNS BIGINT LANGUAGE sql IMMUTABLE RETURN n + {increment};
    CREATE TABLE t (id INT PRIMARY KEY, day INT NOT NULL CHECK (day * INTERVAL '1' DAY < INTERVAL '99' DAY),
                    time TIMESTAMPTZ,
                    status status DEFAULT CASE WHEN 1 > 2 THEN 'open'::public.status ELSE 'paid' END);
    CREATE UNIQUE INDEX ON t (((time AT TIME ZONE 'UTC')::date)) WHERE t.status = CAST('paid' AS status);
    CREATE TABLE u (id INT, rows INT NOT NULL, day INT);
    CREATE TABLE log (first BIGINT, second BIGINT);
    INSERT INTO t VALUES (1, 10, '2026-01-31 20:00Z', 'open'), (2, 20, '2026-01-01Z', 'paid');
    INSERT INTO u VALUES (1, 100, 10), (1, 200, 11), (3, 300, 20);
    CREATE FUNCTION is_open(s status DEFAULT 'open') RETURNS BOOLEAN LANGUAGE sql RETURN s = 'open'"""
VIEWS = [
    "SELECT *, bump(day) FROM t",
    "SELECT bump(day), status = 'open' AS a, is_open(status) AS b, is_open() AS c FROM ONLY t",
    "SELECT DISTINCT ON (id) * FROM u JOIN (SELECT id, bump(day) FROM t) s USING (id) ORDER BY id, rows DESC",
    "SELECT *, bump(rows) FROM t NATURAL JOIN u",
    "WITH t AS (SELECT * FROM t WHERE time >= '2026-02-01') SELECT bump(day) FROM t",
    "WITH other AS (SELECT 5 AS day) SELECT bump(t.day), other.day FROM t, other",
    "SELECT x.*, bump(a) FROM u x (a, b), t",
    "SELECT bump(public.t.day), (SELECT count(*) AS rows FROM u WHERE time IS NOT NULL) FROM public.t",
    "SELECT bump(rows) FROM u WHERE EXISTS (SELECT * FROM t WHERE t.day = u.day AND rows > 100)",
    "SELECT bump(n) FROM (TABLE u UNION DISTINCT TABLE u) s (i, n)",
    "SELECT s.*, bump(1) FROM t, LATERAL (SELECT t.*) s",
    "SELECT bump(day) FROM t WHERE status = ANY ('{open}') AND CAST(status AS status) < 'paid'",
]
# A dump has this one before the key on which it relies.
GROUPED_VIEW = "SELECT t.*, bump(sum(rows)) FROM t JOIN u ON u.id = t.id GROUP BY t.id"
TRIGGER = """
    CREATE TRIGGER book AFTER UPDATE OF day ON t WHEN new.status = 'open' BEGIN
        INSERT INTO log (first, second) SELECT bump(new.day), rows FROM u WHERE day = old.day;
        UPDATE u SET rows = u.rows + 1 WHERE u.id = new.id;
        INSERT INTO t (id, day) VALUES (new.id, 0) ON CONFLICT (id) DO UPDATE SET time = excluded.time
            WHERE t.day < 0;
        DELETE FROM log WHERE second > 150 AND EXISTS (SELECT 1 FROM u v WHERE v.rows = log.second + 1);
    END"""
TABLE_NAMES = {"t", "u", "other", "s", "x"}
NAMES = ["id", "day", "time", "status", "rows", "first", "a", "n"]


def generate_changes(generator):
    """Returns the statements, and the final names of the tables and of their first columns."""
    tables = {name: name for name in COLUMNS}
    columns = {name: list(names) for name, names in COLUMNS.items()}
    changes = []
    for _ in range(7):
        table = generator.choice(sorted(tables))
        free_name = generator.choice([name for name in NAMES + ["p", "q", "r"] if name not in columns[table]])
        action = generator.choice(["rename", "rename", "add", "add", "move", "drop"])
        prefix = f"ALTER TABLE {tables[table]}"
        if action == "rename":
            index = generator.randrange(len(columns[table]))
            changes.append(f"{prefix} RENAME {columns[table][index]} TO {free_name}")
            columns[table][index] = free_name
        elif action == "add":
            changes.append(f"{prefix} ADD {free_name} INT DEFAULT 77")
            columns[table].append(free_name)
        elif action == "move":
            tables[table] = generator.choice(sorted(TABLE_NAMES - set(tables.values())))
            changes.append(f"{prefix} RENAME TO {tables[table]}")
        elif len(columns[table]) > len(COLUMNS[table]):
            changes.append(f"{prefix} DROP {columns[table].pop()}")
    changes += ["ALTER TYPE status RENAME TO state", "CREATE TYPE status AS ENUM ('other')",
                "ALTER TYPE state RENAME VALUE 'open' TO 'sent'", "ALTER TYPE state ADD VALUE 'open'",
                "CREATE OR REPLACE FUNCTION bump(n BIGINT) RETURNS BIGINT LANGUAGE sql RETURN n + 1000",
                f"ALTER TABLE {tables['t']} ALTER {columns['t'][1]} DROP NOT NULL",
                f"ALTER TABLE {tables['u']} ALTER {columns['u'][1]} DROP NOT NULL"]
    return changes, tables, columns


def create_database(connection, increment):
    connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET TIME ZONE 'Asia/Tokyo'")
    connection.execute(TABLES.format(increment=increment))
    for index, query in enumerate([*VIEWS, GROUPED_VIEW]):
        connection.execute(f"CREATE VIEW v{index} AS {query}")
    connection.execute(f"{TRIGGER}; SET TIME ZONE 'UTC'")


def read_rows(connection, query):
    return sorted(" ".join(map(str, row)).replace("sent", "open") for row in connection.execute(query))


def read_views(connection, count):
    return [read_rows(connection, f"TABLE v{index}") for index in range(count)]


def run_writes(connection, tables, columns):
    t_id, t_day, t_time, t_status = columns["t"][:4]
    with connection.transaction(force_rollback=True):
        connection.execute(f"UPDATE {tables['t']} SET {t_day} = 30")
        return [read_rows(connection, query) for query in (
            f"INSERT INTO {tables['t']} ({t_id}, {t_day}, {t_time}) "
            "VALUES (3, 1, '2026-01-01 05:00Z'), (4, 1, NULL) "
            f"ON CONFLICT DO NOTHING RETURNING {t_id}, {t_status}",
            f"SELECT {', '.join(columns['log'][:2])} FROM {tables['log']}",
            f"SELECT {', '.join(columns['u'][:3])} FROM {tables['u']}")]


@pytest.mark.parametrize("first_seed", [0, 100])
def test_changed_and_dumped_database_equals_a_fresh_one(start_cluster, postgres_database, first_seed):
    node, other_node = (start_cluster("--layout", "1").nodes[0] for _ in range(2))
    with node.connect(prepare_threshold=None) as connection:
        create_database(connection, increment=1000)
        expected_views = read_views(connection, len(VIEWS) + 1)
        expected_writes = run_writes(connection, {name: name for name in COLUMNS}, COLUMNS)
        for seed in range(first_seed, first_seed + 10):
            create_database(connection, increment=0)
            changes, tables, columns = generate_changes(random.Random(seed))
            for change in changes:
                connection.execute(change)
            assert read_views(connection, len(VIEWS) + 1) == expected_views, changes
            assert run_writes(connection, tables, columns) == expected_writes, changes
            connection.execute(f"DROP VIEW v{len(VIEWS)}; DROP TRIGGER book")
            dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", "-O", node.connection_string])
            target = postgres_database if seed % 2 else other_node.connection_string
            with psycopg.connect(target, autocommit=True) as copy:
                copy.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET TIME ZONE 'UTC'")
                subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target], input=dump, check=True)
                assert read_views(copy, len(VIEWS)) == expected_views[:-1], changes
                assert run_writes(copy, tables, columns)[0] == expected_writes[0], changes
