-- expect: answer
CREATE PROCEDURE p(id int) LANGUAGE sql AS $$WITH chosen AS (SELECT id) DELETE FROM t WHERE id IN (SELECT id FROM chosen)$$; CALL p(2); SELECT id FROM t ORDER BY 1;
CREATE PROCEDURE p(id int) LANGUAGE sql AS $$UPDATE t SET i = q.total FROM (SELECT sum(id) AS total FROM (SELECT id UNION ALL SELECT 100) terms) q$$; CALL p(2); SELECT i FROM t;
CREATE PROCEDURE p(id int, "Net-Price" numeric) LANGUAGE sql AS $$INSERT INTO w (j) SELECT to_jsonb(f) FROM (SELECT p.id, ("Net-Price")::text, id + 1) f$$; CALL p(2, 1.50); SELECT j FROM w;
CREATE PROCEDURE p(id int, i bigint) LANGUAGE sql AS $$MERGE INTO t USING (SELECT id, i) q ON t.id = q.id WHEN MATCHED THEN UPDATE SET i = q.i WHEN NOT MATCHED THEN INSERT (id, i) VALUES (q.id, q.i)$$; CALL p(2, 5); CALL p(9, 6); SELECT id, i FROM t ORDER BY 1;
CREATE PROCEDURE p(id int) LANGUAGE sql AS $$INSERT INTO w (s) SELECT s FROM (SELECT id) q NATURAL JOIN t$$; CALL p(2); SELECT s FROM w;
CREATE PROCEDURE p(customer int) LANGUAGE sql AS $$DELETE FROM t WHERE id IN (SELECT id AS customer FROM t WHERE id = customer)$$; CALL p(2); SELECT id FROM t ORDER BY 1;
CREATE PROCEDURE p(customer int) LANGUAGE sql AS $$DELETE FROM t WHERE id IN (SELECT id AS customer FROM t GROUP BY id HAVING id = customer)$$; CALL p(2); SELECT id FROM t ORDER BY 1;
CREATE PROCEDURE p(customer int) LANGUAGE sql AS $$DELETE FROM t WHERE id IN (SELECT id AS customer FROM t ORDER BY abs(id - customer), id LIMIT 1)$$; CALL p(2); SELECT id FROM t ORDER BY 1;
WITH rates (currency, rate) AS (VALUES ('USD', 2), ('GBP', 3)) MERGE INTO rates r USING rates s ON r.currency = s.currency WHEN MATCHED THEN UPDATE SET rate = s.rate WHEN NOT MATCHED THEN INSERT VALUES (s.currency, s.rate); SELECT * FROM rates ORDER BY 1;
WITH t AS (SELECT * FROM t WHERE id = 1) MERGE INTO t USING t q ON t.id = q.id WHEN NOT MATCHED BY SOURCE THEN DELETE; SELECT id FROM t;
WITH t AS (SELECT min(id) AS id FROM t) DELETE FROM ONLY t USING t q WHERE t.id > q.id; SELECT id FROM t;
WITH t AS (SELECT 2 AS id), gone AS (DELETE FROM t x USING t q WHERE x.id > q.id RETURNING x.id) SELECT * FROM gone ORDER BY 1;
CREATE VIEW v AS SELECT id, i FROM t; WITH t AS (SELECT 2 AS id) DELETE FROM v USING t q WHERE v.id > q.id; SELECT id FROM t ORDER BY 1;
MERGE INTO w USING jsonb_array_elements_text('["red"]') tag ON s = tag WHEN NOT MATCHED THEN INSERT (s) VALUES (tag); SELECT s FROM w;
MERGE INTO t USING unnest(ARRAY[1, 9]) x (number) ON id = x WHEN MATCHED THEN UPDATE SET i = x WHEN NOT MATCHED THEN INSERT (id) VALUES (x) RETURNING id, i, x, x.*;
CREATE SEQUENCE numbers START 4; CREATE VIEW v AS SELECT nextval('numbers') AS id FROM generate_series(1, 2); MERGE INTO t USING v ON t.id = v.id WHEN MATCHED THEN UPDATE SET i = 0 WHEN NOT MATCHED THEN INSERT (id) VALUES (v.id); SELECT id, i FROM t ORDER BY 1;
WITH q AS (DELETE FROM rates RETURNING currency) MERGE INTO w USING q ON s = currency WHEN NOT MATCHED THEN INSERT (s) VALUES (currency);
WITH q AS (DELETE FROM expenses RETURNING id) MERGE INTO t USING q ON t.id = q.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id) VALUES (q.id);
CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE); INSERT INTO ranks VALUES (1, 1), (2, 2); MERGE INTO ranks USING t ON t.id = ranks.id WHEN MATCHED AND t.id = 1 THEN UPDATE SET rank = 2 WHEN MATCHED THEN UPDATE SET rank = 1; SELECT * FROM ranks ORDER BY 1;
WITH changed AS (INSERT INTO expenses (id, user_id, spent_at) VALUES (20, 0, '2020-01-01'), (21, 0, '2020-01-02')) SELECT id FROM expenses ORDER BY user_id, spent_at LIMIT 3;
WITH changed AS (DELETE FROM expenses WHERE id < 3) SELECT id FROM expenses ORDER BY user_id, spent_at LIMIT 3;
SELECT jsonb_agg(item.*), count(item.*) FROM jsonb_array_elements('[1, {"a": 2}]') item;
SELECT count(item.*), json_agg(item) FROM unnest(ARRAY[1, NULL]) item (number);
MERGE INTO rates r USING (SELECT 'GBP' AS c, 2 AS n) s ON r.currency = s.c WHEN NOT MATCHED THEN INSERT VALUES (s.*);
CREATE VIEW v AS SELECT id, i FROM t WHERE id IN (SELECT id FROM users); WITH users AS (SELECT 1 AS id) DELETE FROM v RETURNING id;
CREATE VIEW v AS SELECT id, i FROM t; WITH t AS (SELECT 2 AS id, 0::bigint AS i) UPDATE v SET i = 5 FROM t q WHERE v.id > q.id RETURNING v.id;
WITH t AS (SELECT 2 AS id) UPDATE t SET i = (SELECT max(id) FROM t) FROM t q WHERE t.id > q.id RETURNING t.id, i;
WITH t AS (SELECT 2 AS id) DELETE FROM t WHERE id IN (SELECT id FROM t) RETURNING id, (SELECT count(*) FROM t);
WITH w AS (SELECT 2 AS id) INSERT INTO w (id) SELECT id FROM w ON CONFLICT (id) DO UPDATE SET i = (SELECT id FROM w) RETURNING id, (SELECT count(*) FROM w);
CREATE PROCEDURE p(id int, s text) LANGUAGE sql AS $$MERGE INTO t USING (SELECT 9 AS k) q ON t.id = k WHEN NOT MATCHED THEN INSERT (id, s) VALUES (id, s)$$; CALL p(8, 'x'); SELECT id, s FROM t;
CREATE PROCEDURE p(k int) LANGUAGE sql AS $$MERGE INTO t USING (SELECT 1 AS k) q ON t.id = q.k WHEN NOT MATCHED BY SOURCE THEN UPDATE SET i = k$$; CALL p(8); SELECT id, i FROM t;
CREATE PROCEDURE q(k int) LANGUAGE sql AS $$INSERT INTO w (id, i) SELECT DISTINCT ON (k) id, k FROM t ORDER BY k, id DESC$$; CALL q(3); SELECT id, i FROM w;
CREATE FUNCTION f(m int) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t WHERE id > m'; CREATE PROCEDURE p(m int) LANGUAGE sql AS $$INSERT INTO w (id, i) SELECT f(m + 1), m FROM t LIMIT 1$$; CALL p(1); SELECT id, i FROM w;

-- expect: error
CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE); INSERT INTO ranks VALUES (1, 1), (2, 2); MERGE INTO ranks USING t ON t.id = ranks.id WHEN MATCHED AND t.id = 1 THEN UPDATE SET rank = 2 WHEN MATCHED AND t.id = 9 THEN UPDATE SET rank = 1;
