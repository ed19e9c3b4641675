-- expect: answer
WITH moved AS (DELETE FROM expenses WHERE user_id = 1 RETURNING id, amount, merchant) INSERT INTO w (id, n, s) SELECT * FROM moved; SELECT id, n, s, (SELECT count(*) FROM expenses) FROM w ORDER BY id;
WITH u AS (INSERT INTO users (id, email) VALUES (9, 'x') RETURNING id), r AS (INSERT INTO reports (id, user_id) SELECT 90, id FROM u RETURNING *) SELECT u.id, r.id, r.status FROM u, r;
WITH old AS (SELECT id, budget FROM users), raised (id, budget) AS (UPDATE users SET budget = budget * 1.1 RETURNING id, budget) SELECT id, raised.budget - old.budget FROM raised JOIN old USING (id) ORDER BY id;
WITH changed AS (UPDATE rates SET rate = 2 WHERE currency = 'GBP' RETURNING 1) INSERT INTO rates SELECT 'GBP', 2 WHERE NOT EXISTS (SELECT 1 FROM changed); SELECT * FROM rates ORDER BY 1;
WITH gone AS (DELETE FROM rates) SELECT 1; SELECT count(*) FROM rates;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3), added AS (INSERT INTO w (id) SELECT i FROM n RETURNING id), total AS (SELECT sum(id) FROM added) SELECT * FROM total;
WITH gone AS (DELETE FROM rates RETURNING *) SELECT count(*), sum(rate) FROM rates;
WITH added AS (INSERT INTO rates VALUES ('GBP', 1)) UPDATE rates SET rate = 0 RETURNING currency; SELECT * FROM rates ORDER BY 1;
WITH added AS (INSERT INTO rates VALUES ('GBP', 1), ('USD', 2) ON CONFLICT DO NOTHING RETURNING *) SELECT * FROM added UNION ALL SELECT * FROM rates WHERE currency IN ('GBP', 'USD') ORDER BY 1;
WITH saved AS (INSERT INTO rates VALUES ('GBP', 1), ('USD', 2) ON CONFLICT (currency) DO UPDATE SET rate = 5 RETURNING *) SELECT * FROM saved LEFT JOIN rates r USING (currency) ORDER BY 1;
WITH debit AS (UPDATE users SET budget = budget - 5 WHERE id = 1 RETURNING budget), credit AS (UPDATE users u SET budget = budget + 5 WHERE u.id = 2 RETURNING budget) SELECT debit.budget, credit.budget, (SELECT sum(budget * id) FROM public.users) FROM debit, credit;
INSERT INTO w (id, s) VALUES (1, 'a'), (2, 'b'), (3, 'c'); WITH moved AS (UPDATE w SET id = id + 10 WHERE id = 1), gone AS (DELETE FROM w WHERE id > 2), added AS (INSERT INTO w (id) VALUES (7)) SELECT id, s FROM w ORDER BY 1; SELECT id FROM w ORDER BY 1;
WITH child AS (INSERT INTO reports (id, user_id) VALUES (90, 9)) INSERT INTO users (id, email) VALUES (9, 'x'); SELECT user_id FROM reports WHERE id = 90;
CREATE TABLE parent (id INT PRIMARY KEY); CREATE TABLE child (id INT REFERENCES parent); INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1), (1), (2); WITH p AS (DELETE FROM parent WHERE id = 1 RETURNING id), c AS (DELETE FROM child WHERE id IN (SELECT id FROM p) RETURNING id) SELECT count(*) FROM c;

-- expect: error
WITH child AS (INSERT INTO reports (id, user_id) VALUES (90, 9)) SELECT 1;
WITH child AS (INSERT INTO reports (id, user_id) VALUES (90, 9)), other AS (DELETE FROM rates) INSERT INTO users (id, email) VALUES (8, 'x');
WITH gone AS (DELETE FROM rates) SELECT * FROM gone;
SELECT * FROM (WITH gone AS (DELETE FROM rates RETURNING *) SELECT * FROM gone) q;
CREATE VIEW v AS WITH gone AS (DELETE FROM rates RETURNING *) SELECT * FROM gone;
WITH gone AS (DELETE FROM rates RETURNING *) INSERT INTO w (id) SELECT 1 FROM gone;

-- expect: answer or refusal
WITH gone AS (DELETE FROM reports RETURNING *) SELECT count(*) FROM expenses;
WITH added AS (INSERT INTO rates VALUES ('GBP', 1)) INSERT INTO rates VALUES ('GBP', 2) ON CONFLICT (currency) DO UPDATE SET rate = 3;
WITH gone AS (DELETE FROM reports RETURNING *) SELECT count(*) FROM report_totals;
