-- expect: answer
SELECT id, sum(merchant::int) FILTER (WHERE merchant ~ '^[0-9]+$') OVER () FROM expenses;
SELECT id, sum(cents / quantity) FILTER (WHERE quantity <> 0) OVER (ORDER BY id ROWS 1 PRECEDING) FROM expenses;
SELECT id, max(round(amount / quantity, 3)) FILTER (WHERE amount * quantity > $1) OVER (ORDER BY id) FROM expenses \bind '0';
SELECT id, string_agg((cents / quantity)::text, (1 / quantity)::text) FILTER (WHERE quantity <> 0) OVER (ORDER BY id) FROM expenses;
SELECT quantity, count(sum(cents) / quantity) FILTER (WHERE quantity > (SELECT 0)) OVER () FROM expenses GROUP BY quantity;
SELECT id, min(merchant::char(8)) FILTER (WHERE id > 1) OVER (), max(upper(merchant) COLLATE "C") FILTER (WHERE id > 1) OVER () FROM expenses;
CREATE VIEW v AS SELECT id, sum(cents / quantity) FILTER (WHERE quantity <> 0) OVER () FROM expenses; ALTER TABLE expenses RENAME quantity TO units; SELECT * FROM v;
SELECT id, quantity <> 0 AND cents / quantity > 100, quantity = 0 OR cents / quantity > 100 FROM expenses;
SELECT id FROM expenses WHERE quantity = (SELECT min(quantity) FROM expenses) OR cents / quantity > 100;
CREATE INDEX by_quantity ON expenses (report_id, quantity); SELECT id FROM expenses WHERE report_id = 12 AND cents > 0 AND 70 / quantity > 1;
SET TIME ZONE 'America/New_York'; SELECT nullif(TIMESTAMP '2026-03-08 02:30', z), nullif(ts, z), nullif(d, z), nullif(z, ts), nullif(ts, ts::timestamptz), nullif(d, d::timestamptz) FROM t;
SET TIME ZONE 'America/New_York'; SELECT nullif(TIMESTAMP '2026-03-08 02:30', TIMESTAMPTZ '2026-03-08 03:30');
SET TIME ZONE 'Pacific/Apia'; SELECT nullif(DATE '2011-12-30', z) FROM t;
SELECT string_agg(DISTINCT category, ', '), string_agg(DISTINCT currency, NULL), string_agg(DISTINCT currency, category) FROM expenses;
SELECT user_id, string_agg(DISTINCT lower(merchant), $1) FILTER (WHERE id > 1) FROM expenses GROUP BY user_id \bind '/';
CREATE VIEW v AS SELECT string_agg(DISTINCT c, ',') FROM t; SELECT * FROM v;

CREATE TABLE g (id INT, n INT); INSERT INTO g VALUES (1, 0), (1, 2); SELECT b.n FROM g a JOIN g b ON a.id = b.id AND b.n <> 0 WHERE 10 / b.n > 0;
CREATE TABLE g (id INT, n INT); INSERT INTO g VALUES (1, 0), (1, 2); SELECT c.n FROM g a JOIN g b USING (id) JOIN g c ON c.id = b.id AND c.n <> 0 WHERE 10 / c.n > 0 AND a.n = 2;
-- expect: answer
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); SELECT sum(s::int) FILTER (WHERE k = 'number' AND random() < 2) OVER (), count(s::int) FILTER (WHERE k = 'number' AND random() < 2) OVER (ORDER BY id DESC), string_agg(s::int::text, ',') FILTER (WHERE random() < 2 AND k = 'number') OVER () FROM w;
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); SELECT max((k = 'number' AND v > 0)::int) FROM (SELECT k, s::int AS v FROM w) q;
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); WITH q AS (SELECT k, s::int AS v FROM w) SELECT k <> 'number' OR v IN (1, 2), k = 'number' AND 1 BETWEEN 0 AND v FROM (SELECT * FROM q) r;
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); CREATE INDEX by_s ON w (kn, s); CREATE VIEW q AS SELECT id, kn, k, s::int AS v FROM w; SELECT id FROM q WHERE kn = 1 AND k = 'number' AND v > 0;
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); CREATE INDEX by_s ON w (kn, s); SELECT v FROM (SELECT kn, s::bigint AS v FROM w WHERE k = 'number') q WHERE kn = 1 AND v > 0;
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); SELECT sum(v) FILTER (WHERE k = 'number') FROM (SELECT k, s::int AS v FROM w) q GROUP BY k;
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); SELECT k = 'number' AND v > 0 FROM t LEFT JOIN (SELECT id, k, s::int AS v FROM w) q USING (id);
INSERT INTO w (id, k, s) VALUES (1, 'number', '1'), (2, 'word', 'a'); SELECT k = 'number' AND v > 0 FROM (SELECT k, (SELECT s::int) AS v FROM w) q;
SELECT q.b FROM (VALUES ((true)), ((false)), ((true))) q (b) WHERE q.b;
-- expect: answer
INSERT INTO w (k, s) VALUES ('number', '1'), ('word', 'a'); SELECT (k = 'number' AND n > 0)::int * rank() OVER () FROM (SELECT k, s::int AS n FROM w) q ORDER BY 1; SELECT max((k = 'number' AND n > 0)::int) FROM (SELECT 'word' AS k) x FULL JOIN (SELECT k, CAST(w.s AS bigint) AS n FROM w) q USING (k);
SELECT *, count(day) OVER () FROM users LEFT JOIN (SELECT id::int, amount::text, spent_at::date AS day FROM expenses) q (id, a) USING (id) ORDER BY a, id;
SELECT int4send(-2), int8send(i), float4send(r::real), float8send('NaN'), uuid_send(u) FROM t ORDER BY id;
INSERT INTO w (k, s) VALUES ('number', '1'), ('word', 'a'); SELECT k = 'number' AND s::numeric > 0 FROM w ORDER BY 1; SELECT max((k = 'number' AND n > 0)::int) FROM (SELECT 'word' AS k) x FULL JOIN (SELECT k, s::numeric(20,2) AS n FROM w) q USING (k);
