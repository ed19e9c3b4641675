-- expect: answer
CREATE TABLE v (owner_id INT, value TEXT); INSERT INTO v VALUES (1, 'a'), (1, '7'); SELECT n FROM users u, LATERAL (SELECT value::int AS n FROM v WHERE owner_id <= u.id AND value <> 'a') l WHERE n > 0;
CREATE TABLE v (owner_id INT, value INT); INSERT INTO v VALUES (1, 0), (1, 2); CREATE VIEW ratios AS SELECT n FROM users u, LATERAL (SELECT 10 / value AS n FROM v WHERE owner_id <= u.id AND value <> 0) l; SELECT n FROM ratios WHERE n > 0;
SELECT u.id, total FROM users u JOIN LATERAL (SELECT user_id, u.budget + amount AS total FROM expenses) e ON e.user_id = u.id;
SELECT * FROM users u, LATERAL (SELECT *, u.id, 1 AS one FROM reports WHERE user_id = u.id) r;
SELECT * FROM users u LEFT JOIN LATERAL (SELECT title, u.email, 1 AS one, coalesce(title, '-') FROM reports u2 WHERE user_id = u.id OR user_id IS NULL) r ON one = 1 OR false;
SELECT email, r FROM users u LEFT JOIN LATERAL (SELECT id, u.id + 1 AS next FROM reports WHERE user_id = u.id) r ON true;
SELECT * FROM users u JOIN LATERAL (SELECT user_id AS id, title FROM reports WHERE id > u.id + 9) r USING (id);
SELECT * FROM users NATURAL LEFT JOIN LATERAL (SELECT user_id AS id FROM reports WHERE id > users.id + 9) r;
SELECT a, b, name FROM users CROSS JOIN LATERAL (SELECT name, id FROM users u WHERE u.manager_id = users.id) u (a, b) ORDER BY b, 1;
SELECT email, x.title, rates.rate, reports.id FROM users, LATERAL (SELECT title, currency FROM reports JOIN expenses ON report_id = reports.id WHERE reports.user_id = users.id) x JOIN rates USING (currency), reports WHERE reports.id = 10;
SELECT email, one, title FROM users u JOIN LATERAL (SELECT 1 AS one, id FROM reports WHERE user_id = u.id) r ON true RIGHT JOIN reports o ON o.id = r.id + 1;
SELECT email, one, k FROM users u LEFT JOIN LATERAL (SELECT 1 AS one, k FROM (SELECT user_id AS k FROM expenses) e WHERE k = u.id) r ON true;
SELECT one, sum(n), count(*), (SELECT sum(one)) FROM users u, LATERAL (SELECT 1 AS one, u.id + version AS n FROM reports) r GROUP BY one ORDER BY one;
SELECT u.id, b.n FROM users u, LATERAL (SELECT id, u.id * 2 AS n FROM reports WHERE user_id = u.id) a, LATERAL (SELECT a.n + cents AS n FROM expenses WHERE report_id = a.id) b;
SELECT u.id, n FROM users u, LATERAL (SELECT (SELECT count(*) FROM expenses WHERE report_id = r.id AND cents > $1) + u.id AS n FROM reports r, rates WHERE rate = $2) x WHERE n > 1 \bind '100' '1';
SELECT u.id, x FROM users u, LATERAL (SELECT x FROM generate_series(1, u.id) x WHERE x > 1) s;
SELECT u.id, rate FROM users u LEFT JOIN LATERAL (SELECT rate FROM reports r LEFT JOIN rates ON rate > r.version WHERE user_id = u.id) s ON true;
SELECT id, (SELECT count(*) FROM reports r, LATERAL (SELECT cents FROM expenses WHERE report_id = r.id AND user_id = u.id) e) FROM users u;
CREATE VIEW v AS SELECT u.id, title FROM users u, LATERAL (SELECT title FROM reports WHERE user_id = u.id) r; ALTER TABLE reports RENAME title TO subject; TABLE v;
UPDATE rates SET rate = n FROM users u, LATERAL (SELECT u.id + version AS n FROM reports WHERE user_id = u.id AND id = 10) r WHERE currency = 'USD' RETURNING rate, n;
-- expect: answer or refusal
UPDATE users SET name = title FROM LATERAL (SELECT title FROM reports WHERE user_id = users.id) r;
SELECT x.n FROM (VALUES (1)) a (n), LATERAL (SELECT a.n) x RIGHT JOIN (VALUES (1), (2)) b (n) ON b.n = x.n;
SELECT x.n FROM (VALUES (1)) a (n), ((VALUES (2)) b (n) CROSS JOIN LATERAL (SELECT a.n + b.n AS n) x);
SELECT * FROM users u, LATERAL (SELECT id, title FROM reports WHERE user_id = u.id) r FULL JOIN expenses e ON e.report_id = r.id;
SELECT * FROM users u, LATERAL (SELECT id FROM reports WHERE user_id = u.id) r FULL JOIN users o USING (id) JOIN rates ON o.id = 1;
SELECT u.id, n, r.id FROM users u, generate_series(10, 10 + u.id) n RIGHT JOIN reports r ON r.id = n;
SELECT u.id, r.title, total FROM users u LEFT JOIN (reports r JOIN LATERAL (SELECT sum(amount) + u.budget AS total FROM expenses WHERE report_id = r.id) e ON true) ON r.user_id = u.id;
SELECT u.id, j.* FROM users u JOIN (reports r LEFT JOIN LATERAL (SELECT amount FROM expenses WHERE report_id = r.id AND cents > u.id) e ON true) j ON j.user_id = u.id WHERE amount > 1 OR title > 'a';
SELECT r.id, r.title, count(n) FROM users u, ((reports r CROSS JOIN LATERAL (SELECT u.id AS n) x) JOIN rates ON true) GROUP BY r.id;
SELECT u.id, r::text FROM users u LEFT JOIN (reports r CROSS JOIN LATERAL (SELECT u.id AS n) x) ON r.user_id = n;
CREATE VIEW v AS SELECT u.id, r.title, e.amount FROM users u, LATERAL (SELECT id, title FROM reports WHERE user_id = u.id) r RIGHT JOIN expenses e ON e.report_id = r.id; ALTER TABLE reports RENAME title TO subject; TABLE v;
SELECT (SELECT sum(n) FROM users u, rates RIGHT JOIN LATERAL (SELECT u.id AS n) x ON true) FROM users u;
SELECT (SELECT sum(n) FROM users u, rates FULL JOIN generate_series(1, manager_id) n ON true) FROM users;
-- expect: error
SELECT (SELECT sum(n) FROM users u FULL JOIN generate_series(1, manager_id) n ON n = u.id) FROM users;
SELECT * FROM users u RIGHT JOIN LATERAL (SELECT u.id) x ON true;
