-- expect: answer
WITH moved AS (DELETE FROM expenses WHERE user_id = 1 RETURNING id, amount, merchant) INSERT INTO w (id, n, s) SELECT * FROM moved; SELECT id, n, s, (SELECT count(*) FROM expenses) FROM w ORDER BY id;
WITH u AS (INSERT INTO users (id, email) VALUES (9, 'x') RETURNING id), r AS (INSERT INTO reports (id, user_id) SELECT 90, id FROM u RETURNING *) SELECT u.id, r.id, r.status FROM u, r;
WITH old AS (SELECT id, budget FROM users), raised (id, budget) AS (UPDATE users SET budget = budget * 1.1 RETURNING id, budget) SELECT id, raised.budget - old.budget FROM raised JOIN old USING (id) ORDER BY id;
WITH changed AS (UPDATE rates SET rate = 2 WHERE currency = 'GBP' RETURNING 1) INSERT INTO rates SELECT 'GBP', 2 WHERE NOT EXISTS (SELECT 1 FROM changed); SELECT * FROM rates ORDER BY 1;
WITH gone AS (DELETE FROM rates) SELECT 1; SELECT count(*) FROM rates;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3), added AS (INSERT INTO w (id) SELECT i FROM n RETURNING id), total AS (SELECT sum(id) FROM added) SELECT * FROM total;

-- expect: error
WITH gone AS (DELETE FROM rates) SELECT * FROM gone;
SELECT * FROM (WITH gone AS (DELETE FROM rates RETURNING *) SELECT * FROM gone) q;
CREATE VIEW v AS WITH gone AS (DELETE FROM rates RETURNING *) SELECT * FROM gone;
WITH gone AS (DELETE FROM rates RETURNING *) INSERT INTO w (id) SELECT 1 FROM gone;

-- expect: answer or refusal
WITH gone AS (DELETE FROM rates RETURNING *) SELECT count(*) FROM rates;
WITH gone AS (DELETE FROM reports RETURNING *) SELECT count(*) FROM report_totals;
WITH added AS (INSERT INTO rates VALUES ('GBP', 1)) UPDATE rates SET rate = 0 RETURNING currency;
