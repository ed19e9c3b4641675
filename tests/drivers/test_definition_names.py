"""Names in schema changes: those of constraints' indexes, views' columns, parameters and aliases."""

import psycopg
import pytest


@pytest.fixture
def run_sql(connection, unique_name):
    """A function that runs statements, in which each @ is a unique prefix, and returns the cursor."""
    return lambda text: connection.execute(text.replace("@", f"{unique_name}_"))


@pytest.mark.parametrize("name, column", [("@t_email_key", "email"), ("@t_pkey", "id")])
def test_generated_constraint_name_is_taken(run_sql, name, column):
    run_sql("CREATE TABLE @t (id INTEGER PRIMARY KEY, email TEXT UNIQUE)")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        run_sql(f"DROP INDEX IF EXISTS {name}")
    with pytest.raises(psycopg.errors.DuplicateTable):
        run_sql(f"CREATE INDEX {name} ON @t ({column})")
    run_sql(f"CREATE UNIQUE INDEX IF NOT EXISTS {name} ON @t ({column});")
    run_sql(f'CREATE INDEX IF NOT EXISTS "{name}" ON public."@t" USING btree ("{column}" ASC)')
    assert run_sql(f"SELECT count(*) FROM pg_class WHERE relname = '{name}'").fetchall() == [(1,)]


def test_generated_name_does_not_follow_a_rename(run_sql):
    run_sql("CREATE TABLE @t (id INT, mail TEXT UNIQUE); ALTER TABLE @t RENAME mail TO email")
    run_sql("CREATE UNIQUE INDEX IF NOT EXISTS @t_email_key ON @t (id)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        run_sql("INSERT INTO @t VALUES (1, 'a'), (1, 'b')")
    run_sql("ALTER TABLE @t DROP CONSTRAINT @t_mail_key")


def test_existing_index_keeps_a_name_that_a_rename_generates(run_sql):
    run_sql("CREATE TABLE @t (id INT, mail TEXT UNIQUE); CREATE UNIQUE INDEX @t_email_key ON @t (id)")
    run_sql("ALTER TABLE @t RENAME mail TO email")
    run_sql("CREATE UNIQUE INDEX IF NOT EXISTS @t_email_key ON @t (id); DROP INDEX @t_email_key")
    run_sql("INSERT INTO @t VALUES (1, 'a'), (1, 'b')")


def test_drop_procedure_takes_the_mode_after_the_name(run_sql):
    run_sql("CREATE PROCEDURE @p(a INT, b FLOAT8) AS $$ SELECT 1 $$")
    run_sql("DROP PROCEDURE @p(a IN integer, b IN double precision)")
    with pytest.raises(psycopg.errors.UndefinedFunction):
        run_sql("CALL @p(1, 2)")


@pytest.mark.parametrize("names", [["09", "09:30"], ["09:00", "09:30"]])
def test_view_keeps_column_names_with_a_colon(run_sql, names):
    run_sql(f'CREATE TABLE @t ("{names[0]}" INT, "{names[1]}" INT); INSERT INTO @t VALUES (1, 2)')
    run_sql("CREATE VIEW @v AS SELECT * FROM @t; CREATE VIEW @w AS SELECT * FROM @v")
    for source in ("@v", "@w", "(SELECT * FROM @v) q"):
        cursor = run_sql(f'SELECT * FROM {source} WHERE "09:30" = 2')
        assert ([column.name for column in cursor.description], cursor.fetchall()) == (names, [(1, 2)])
    with pytest.raises(psycopg.errors.DuplicateColumn):
        run_sql('CREATE VIEW @x AS SELECT *, "09:30" FROM @t')


@pytest.mark.parametrize("write", [
    "INSERT INTO @totals AS t VALUES (new.id, 7, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n",
    "INSERT INTO @totals AS @totals VALUES (1, 7, 1) ON CONFLICT (id) DO UPDATE SET n = @totals.n + 1",
    "INSERT INTO @totals VALUES (2, 7, 1) ON CONFLICT (id) DO NOTHING "
    "ON CONFLICT (code) DO UPDATE SET n = @totals.n + excluded.n",
    "UPDATE @totals AS t SET n = t.n + 1 WHERE t.id IN (SELECT id FROM @totals WHERE code = t.code)",
    "UPDATE @totals SET n = n + 1; DELETE FROM @totals AS t WHERE t.id <> new.id"])
def test_trigger_write_follows_renames(run_sql, write):
    run_sql(f"""CREATE TABLE @totals (id INT PRIMARY KEY, code INT UNIQUE, n INT);
        CREATE TABLE @sales (id INT); CREATE TABLE @notes (a INT, b INT);
        INSERT INTO @totals VALUES (1, 7, 10);
        CREATE TRIGGER @count_sale AFTER INSERT ON @sales BEGIN {write}; END""")
    try:
        for change in ("notes RENAME a TO c", "notes DROP b", "notes RENAME TO @memos",
                       "totals RENAME n TO m", "totals RENAME id TO k", "totals RENAME code TO c",
                       "totals RENAME TO @sums"):
            run_sql(f"ALTER TABLE @{change}")
            run_sql("INSERT INTO @sales VALUES (1)")
        assert run_sql("SELECT k, c, m FROM @sums").fetchall() == [(1, 7, 17)]
    finally:
        run_sql("DROP TRIGGER @count_sale")
