-- expect: answer
SELECT max(coalesce(c::char(3), '')), min(coalesce(c::char(3), 'z')) FROM t;
SELECT nullif(v, k), nullif(k, v), nullif(k, x), nullif(x, k), nullif(v, 'b'::char(2)) FROM (SELECT 'a'::char(3) k, 'a '::varchar v, 'a '::text x, id FROM t) s;
SELECT 1 FROM t WINDOW w AS (ORDER BY count(*));
CREATE TABLE c (code CHAR(6), parent CHAR(6)); INSERT INTO c VALUES ('B', 'B1'), ('B1', 'B'); WITH RECURSIVE r AS (SELECT code, code AS root, 0 AS depth FROM c WHERE code = 'B' UNION ALL SELECT c.code, r.root, depth + 1 FROM c JOIN r ON c.parent = r.code WHERE c.code <> r.root AND depth < 50) SELECT *, root || '.' FROM r;
WITH RECURSIVE r(k) AS (SELECT 'a'::char(3) UNION SELECT k FROM r) SELECT k, k = 'a', length(k) FROM r;
WITH RECURSIVE r(id) AS (SELECT DISTINCT 1::bigint UNION SELECT DISTINCT u.id FROM r JOIN users u ON manager_id = r.id) SELECT id FROM r;

-- expect: answer or refusal
WITH RECURSIVE r(n) AS (VALUES (1), (2) UNION ALL SELECT DISTINCT 3 FROM r WHERE n < 3) SELECT n FROM r;

-- expect: answer
CREATE TABLE p (s TEXT, v VARCHAR(9), c CHAR(3), k BIGINT, ts TIMESTAMP); INSERT INTO p VALUES ('a', 'x ', 'x', 9007199254740992, '2026-03-08 02:30'), ('a ', 'a', 'x', 9007199254740993, '2026-03-08 03:30'), (NULL, 'a ', NULL, 1, NULL); SELECT v, v IN (c, 'a'), v NOT IN (s, c), CASE v WHEN c THEN 1 WHEN 'a' THEN 2 END, (v, 1) IN ((c, 1), ('a', 1)), 'x ' IN (c, s) FROM p;
CREATE TABLE p (s TEXT, v VARCHAR(9), c CHAR(3), k BIGINT, ts TIMESTAMP); INSERT INTO p VALUES ('a', 'x ', 'x', 9007199254740992, '2026-03-08 02:30'), ('a ', 'a', 'x', 9007199254740993, '2026-03-08 03:30'), (NULL, 'a ', NULL, 1, NULL); SELECT v FROM p WHERE $1::varchar IN (c, s) \bind 'x  ';
CREATE TABLE p (s TEXT, v VARCHAR(9), c CHAR(3), k BIGINT, ts TIMESTAMP); INSERT INTO p VALUES ('a', 'x ', 'x', 9007199254740992, '2026-03-08 02:30'), ('a ', 'a', 'x', 9007199254740993, '2026-03-08 03:30'), (NULL, 'a ', NULL, 1, NULL); SELECT v, v IN ('a'::char(2), 'x'), v IN ('a'::char(2), 'x'::char(2)), c IN ('x '::text, 'y'::text), v IN (c, 'a'::char(2), 'y') FROM p;

-- expect: answer
CREATE TABLE k (c CHAR(8), v VARCHAR(8), s TEXT); INSERT INTO k VALUES ('a b', 'a b', 'z'), ('a', E'a\t', 'a         '), (NULL, 'a ', 'a'); SELECT least(c, v, s), greatest(c, s), greatest(c, v), least(c, 'a') FROM k;
CREATE TABLE k (c CHAR(8), v VARCHAR(8), s TEXT); INSERT INTO k VALUES ('a b', 'a b', 'z'), ('a', E'a\t', 'a         '), (NULL, 'a ', 'a'); SELECT $1 IN (c, c), $2 IN (v, s) FROM k \bind 'a ' 'z';

-- expect: error
CREATE TABLE k (c CHAR(8), v VARCHAR(8), s TEXT); INSERT INTO k VALUES ('a b', 'a b', 'z'), ('a', E'a\t', 'a         '), (NULL, 'a ', 'a'); SELECT (1, $1) IN ((1, c), (1, s)) FROM k \bind 'a';
