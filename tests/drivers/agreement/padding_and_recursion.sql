-- expect: answer
SELECT max(coalesce(c::char(3), '')), min(coalesce(c::char(3), 'z')) FROM t;
SELECT nullif(v, k), nullif(k, v), nullif(k, x), nullif(x, k), nullif(v, 'b'::char(2)) FROM (SELECT 'a'::char(3) k, 'a '::varchar v, 'a '::text x, id FROM t) s;
SELECT 1 FROM t WINDOW w AS (ORDER BY count(*));
CREATE TABLE c (code CHAR(6), parent CHAR(6)); INSERT INTO c VALUES ('B', 'B1'), ('B1', 'B'); WITH RECURSIVE r AS (SELECT code, code AS root, 0 AS depth FROM c WHERE code = 'B' UNION ALL SELECT c.code, r.root, depth + 1 FROM c JOIN r ON c.parent = r.code WHERE c.code <> r.root AND depth < 50) SELECT *, root || '.' FROM r;
WITH RECURSIVE r(k) AS (SELECT 'a'::char(3) UNION SELECT k FROM r) SELECT k, k = 'a', length(k) FROM r;
WITH RECURSIVE r(id) AS (SELECT DISTINCT 1::bigint UNION SELECT DISTINCT u.id FROM r JOIN users u ON manager_id = r.id) SELECT id FROM r;

-- expect: answer or refusal
WITH RECURSIVE r(n) AS (VALUES (1), (2) UNION ALL SELECT DISTINCT 3 FROM r WHERE n < 3) SELECT n FROM r;
