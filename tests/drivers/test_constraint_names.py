"""An error names the same table and constraint as in PostgreSQL."""

import psycopg
import pytest

SCHEMA = """
    CREATE TABLE members (email TEXT UNIQUE, id BIGINT PRIMARY KEY, phone TEXT UNIQUE, code INT);
    CREATE INDEX by_code ON members (code);
    CREATE UNIQUE INDEX by_email ON members (lower(email));
    CREATE UNIQUE INDEX by_pair ON members (id, code);
    CREATE TABLE orders (
        member_id BIGINT REFERENCES members, Approver_Id BIGINT CONSTRAINT approver REFERENCES members,
        owner_id BIGINT REFERENCES members ON DELETE CASCADE,
        payer_id BIGINT REFERENCES members ON DELETE RESTRICT,
        first_id BIGINT REFERENCES members DEFERRABLE INITIALLY DEFERRED,
        second_id BIGINT REFERENCES members DEFERRABLE INITIALLY DEFERRED,
        a BIGINT, b INT, FOREIGN KEY (b, a) REFERENCES members (code, id));
    CREATE TABLE nodes (id INT PRIMARY KEY, parent INT REFERENCES nodes ON DELETE RESTRICT,
                        member_id BIGINT REFERENCES members);
    CREATE TABLE ranges (low INT CHECK (low > 0), high INT CHECK (high > low), CHECK (low < 9));
    INSERT INTO members VALUES ('a', 1, 'p', 1), ('b', 2, 'q', 2);
"""


@pytest.mark.parametrize("statements", [
    "INSERT INTO members VALUES ('a', 1, 'p', 1)",
    "INSERT INTO members VALUES ('a', 3, 'p', 1)",
    "INSERT INTO members VALUES ('A', 3, 'p', 1) ON CONFLICT (id) DO NOTHING",
    "INSERT INTO members VALUES ('a', 1, 'r', 1) ON CONFLICT (phone) DO UPDATE SET code = 0",
    "UPDATE members SET email = 'a', phone = 'p'",
    "INSERT INTO orders VALUES (8, 9)",
    "INSERT INTO orders VALUES (1, 1), (1, 9), (8, 1)",
    "INSERT INTO orders (a, b) VALUES (1, 2)",
    "INSERT INTO orders VALUES (1, 1); UPDATE orders SET member_id = 8, approver_id = 9",
    "INSERT INTO orders VALUES (1, NULL, 1), (NULL, 2, NULL); DELETE FROM members WHERE id = 2",
    "INSERT INTO orders VALUES (NULL, NULL, 1), (NULL, 2, NULL); DELETE FROM members",
    "INSERT INTO orders (payer_id) VALUES (1); DELETE FROM members",
    "INSERT INTO orders (first_id, second_id) VALUES (8, 9); INSERT INTO members (id) VALUES (8)",
    "INSERT INTO nodes VALUES (1, 2, NULL), (2, NULL, 9)",
    "INSERT INTO nodes VALUES (1, NULL), (2, 1); DELETE FROM nodes WHERE id = 1",
    "INSERT INTO orders VALUES (1); INSERT INTO nodes VALUES (1, NULL, 1); DELETE FROM members",
    "CREATE TABLE c (a INT REFERENCES nodes ON DELETE RESTRICT, b INT REFERENCES nodes ON DELETE RESTRICT); "
    "INSERT INTO nodes VALUES (1); INSERT INTO c VALUES (1, 1); DELETE FROM nodes",
    "CREATE UNIQUE INDEX a ON ranges (low) WHERE high = 2; "
    "CREATE UNIQUE INDEX b ON ranges (low) WHERE high = 3; INSERT INTO ranges VALUES (1, 3), (1, 3)",
    "CREATE TABLE Notes (Body TEXT NOT NULL); INSERT INTO notes VALUES (NULL)",
    "INSERT INTO ranges VALUES (2, 1)",
    "INSERT INTO ranges VALUES (10, 11)",
])
def test_error_names_the_constraint(postgres_database, cluster, statements):
    def get_error_fields(connection_string):
        with pytest.raises(psycopg.IntegrityError) as error, psycopg.connect(connection_string) as connection:
            connection.execute(SCHEMA + statements)
        return error.value.sqlstate, error.value.diag.table_name, error.value.diag.constraint_name

    assert get_error_fields(cluster.nodes[-1].connection_string) == get_error_fields(postgres_database)


@pytest.mark.parametrize("row, message", [
    ("(1, 1, NULL)", 'duplicate key value violates unique constraint "{0}_pkey"'),
    ("(2, NULL, NULL)", 'null value in column "n" of relation "{0}" violates not-null constraint'),
    ("(2, 0, NULL)", 'new row for relation "{0}" violates check constraint "{0}_n_check"'),
    ("(2, 1, 9)", 'violates foreign key constraint "{0}_parent_fkey"'),
])
def test_message_has_the_wording_of_postgres(connection, unique_name, row, message):
    connection.execute("""CREATE TABLE {0} (id INT PRIMARY KEY, n INT NOT NULL CHECK (n > 0),
                                            parent INT REFERENCES {0});
                          INSERT INTO {0} VALUES (1, 1, NULL)""".format(unique_name))
    with pytest.raises(psycopg.IntegrityError, match=message.format(unique_name)):
        connection.execute(f"INSERT INTO {unique_name} VALUES {row}")
