"""Independent expressions that must give PostgreSQL's answer or an error."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE t (id INT PRIMARY KEY, c CHAR(3), v VARCHAR(5), x TEXT, k BIGINT, f FLOAT, "user" TEXT)',
    "INSERT INTO t VALUES (1, 'a', 'a ', 'a ', 9007199254740993, 0.3, 'ann'), (2, 'b', 'b', 'b', 1, 0.4, 'bob')",
]
CASES = [
    Case(
        'json_each of a parameter without a type', SETUP,
        steps=[
            Step('SELECT * FROM json_each($1)',
                 ('SELECT 1', [('a', '"x"')]), [('{"a":"x"}', 0)]),
        ],
        control_steps=[
            Step('SELECT * FROM json_each($1::json)',
                 ('SELECT 1', [('a', '"x"')]), [('{"a":"x"}', 0)]),
        ]),
    Case(
        'json_each of a literal with leading white space', SETUP,
        steps=[
            Step('SELECT value FROM json_each(\' {"a":"x"}\')',
                 ('SELECT 1', [('"x"',)])),
        ],
        control_steps=[
            Step('SELECT value FROM json_each(\'{"a":"x"}\')',
                 ('SELECT 1', [('"x"',)])),
        ]),
    Case(
        'CHAR in a list of VARCHAR and TEXT', SETUP,
        steps=[
            Step('SELECT c IN (v, x) FROM t',
                 ('SELECT 2', [('t',), ('t',)])),
        ],
        control_steps=[
            Step('SELECT c = v OR c = x FROM t',
                 ('SELECT 2', [('t',), ('t',)])),
        ]),
    Case(
        'nullif of VARCHAR and CHAR', SETUP,
        steps=[
            Step('SELECT nullif(v, c) FROM t',
                 ('SELECT 2', [(None,), (None,)])),
        ],
        control_steps=[
            Step('SELECT nullif(v, x) FROM t',
                 ('SELECT 2', [(None,), (None,)])),
        ]),
    Case(
        'padding in max of a CHAR expression', SETUP,
        steps=[
            Step("SELECT max(coalesce(c, '')) FROM t",
                 ('SELECT 1', [('b  ',)])),
        ],
        control_steps=[
            Step('SELECT max(c) FROM t',
                 ('SELECT 1', [('b  ',)])),
        ]),
    Case(
        'padding in a cast to bpchar', SETUP,
        steps=[
            Step('SELECT c::bpchar FROM t',
                 ('SELECT 2', [('a  ',), ('b  ',)])),
        ],
        control_steps=[
            Step('SELECT c FROM t',
                 ('SELECT 2', [('a  ',), ('b  ',)])),
        ]),
    Case(
        'CHAR literal without a length', SETUP,
        steps=[
            Step("SELECT CHAR 'abc'",
                 ('SELECT 1', [('abc',)])),
        ],
        control_steps=[
            Step("SELECT VARCHAR 'abc'",
                 ('SELECT 1', [('abc',)])),
        ]),
    Case(
        'BIGINT column against a double', SETUP,
        steps=[
            Step('SELECT k = 9007199254740992::float8 FROM t',
                 ('SELECT 2', [('f',), ('t',)])),
        ],
        control_steps=[
            Step('SELECT k + 0 = 9007199254740992::float8 FROM t',
                 ('SELECT 2', [('f',), ('t',)])),
        ]),
    Case(
        'RANGE offset on doubles', SETUP,
        steps=[
            Step('SELECT id, count(*) OVER (ORDER BY f RANGE 0.1 PRECEDING) FROM t',
                 ('SELECT 2', [('1', '1'), ('2', '1')])),
        ],
        control_steps=[
            Step('SELECT id, count(*) OVER (ORDER BY f RANGE 0.5 PRECEDING) FROM t',
                 ('SELECT 2', [('1', '1'), ('2', '2')])),
        ]),
    Case(
        'like as a function', SETUP,
        steps=[
            Step("SELECT like('ab', 'a%')",
                 ('SELECT 1', [('t',)])),
        ],
        control_steps=[
            Step("SELECT 'ab' LIKE 'a%'",
                 ('SELECT 1', [('t',)])),
        ]),
    Case(
        'json as a function', SETUP,
        steps=[
            Step('SELECT json(\'{"a":  1}\')',
                 ('SELECT 1', [('{"a":  1}',)])),
        ],
        control_steps=[
            Step('SELECT \'{"a":  1}\'::json',
                 ('SELECT 1', [('{"a":  1}',)])),
        ]),
    Case(
        'CURRENT_TIME in a time zone', SETUP,
        steps=[
            Step("SET TIME ZONE 'Asia/Tokyo'",
                 ('SET', [])),
            Step('SELECT right(CURRENT_TIME::text, 3)',
                 ('SELECT 1', [('+09',)])),
        ],
        control_steps=[
            Step("SET TIME ZONE 'Asia/Tokyo'",
                 ('SET', [])),
            Step('SELECT right(now()::text, 3)',
                 ('SELECT 1', [('+09',)])),
        ],
        refusable_step_count=2),
    Case(
        'field after a cast to interval', SETUP,
        steps=[
            Step("SELECT TIMESTAMP '2026-01-01' + '1 day 3 hours'::interval day",
                 ('SELECT 1', [('2026-01-02 00:00:00',)])),
        ],
        control_steps=[
            Step("SELECT TIMESTAMP '2026-01-01' + '1 day 3 hours'::interval",
                 ('SELECT 1', [('2026-01-02 03:00:00',)])),
        ]),
    Case(
        'keyword USER beside a column of that name', SETUP,
        steps=[
            Step("SELECT count(*) FROM t WHERE user = 'ann'",
                 ('SELECT 1', [('0',)])),
        ],
        control_steps=[
            Step('SELECT count(*) FROM t WHERE "user" = \'ann\'',
                 ('SELECT 1', [('1',)])),
        ]),
    Case(
        'literal TRUE beside a column of that name', SETUP,
        steps=[
            Step('ALTER TABLE t ADD COLUMN "true" BOOLEAN',
                 ('ALTER TABLE', [])),
            Step('SELECT count(*) FROM t WHERE true',
                 ('SELECT 1', [('2',)])),
        ],
        control_steps=[
            Step('ALTER TABLE t ADD COLUMN flag BOOLEAN',
                 ('ALTER TABLE', [])),
            Step('SELECT count(*) FROM t WHERE true',
                 ('SELECT 1', [('2',)])),
        ],
        refusable_step_count=2),
    Case(
        'aggregate only in an unused window', SETUP,
        steps=[
            Step('SELECT 1 FROM t WINDOW w AS (ORDER BY count(*))',
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('SELECT 1 FROM t ORDER BY count(*)',
                 ('SELECT 1', [('1',)])),
        ]),
    Case(
        'hexadecimal constant in ORDER BY', SETUP,
        steps=[
            Step('SELECT id FROM t ORDER BY 0x1::int, id DESC',
                 ('SELECT 2', [('2',), ('1',)])),
        ],
        control_steps=[
            Step('SELECT id FROM t ORDER BY 1::int, id DESC',
                 ('SELECT 2', [('2',), ('1',)])),
        ]),
    Case(
        'catalog name of an unquoted identifier', SETUP,
        steps=[
            Step('CREATE TABLE Receipts (id INT)',
                 ('CREATE TABLE', [])),
            Step("SELECT count(*) FROM information_schema.tables WHERE table_name = 'receipts'",
                 ('SELECT 1', [('1',)])),
        ],
        control_steps=[
            Step('CREATE TABLE receipts (id INT)',
                 ('CREATE TABLE', [])),
            Step("SELECT count(*) FROM information_schema.tables WHERE table_name = 'receipts'",
                 ('SELECT 1', [('1',)])),
        ],
        refusable_step_count=0),
    Case(
        'literal in an IN list beside an outer TIMESTAMP column', SETUP,
        steps=[
            Step("SELECT (SELECT d IN (ts, '2026-01-01 10:00')) FROM (SELECT DATE '2026-01-01' AS d, TIMESTAMP '2000-01-01' AS ts) s",
                 ('SELECT 1', [('f',)])),
        ],
        control_steps=[
            Step("SELECT d IN (ts, '2026-01-01 10:00') FROM (SELECT DATE '2026-01-01' AS d, TIMESTAMP '2000-01-01' AS ts) s",
                 ('SELECT 1', [('t',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
