-- expect: answer
UPDATE expenses SET (cents, quantity) = (SELECT max(cents) + 1, count(*) FROM expenses o WHERE o.id <> expenses.id); SELECT id, cents, quantity FROM expenses;
UPDATE expenses SET cents = CASE WHEN id < 3 THEN 0 ELSE (SELECT max(cents) + min(cents) + count(nullif(cents, 0)) FROM expenses) END RETURNING id, cents;
UPDATE expenses e SET cents = (SELECT max(o.cents) + 1 FROM expenses o WHERE o.id <> e.id) RETURNING e.id, e.cents;
WITH o AS (SELECT id, cents FROM expenses) UPDATE expenses SET cents = (SELECT max(cents) + 1 FROM o WHERE o.id <> expenses.id); SELECT id, cents FROM expenses;
WITH o AS (SELECT cents FROM public.expenses) UPDATE expenses SET cents = 0 RETURNING id, (SELECT count(*) FROM o WHERE o.cents > expenses.id);
UPDATE expenses SET amount = 0 RETURNING id, (SELECT total FROM report_totals t WHERE t.id = report_id);
UPDATE expenses SET cents = o.cents + 1 FROM expenses o WHERE o.id = expenses.id - 1; SELECT id, cents FROM expenses;
UPDATE reports SET version = version + 1 FROM expenses WHERE report_id = reports.id; SELECT id, version FROM reports;
UPDATE rates SET rate = rate + 1 FROM expenses WHERE expenses.currency = rates.currency RETURNING rate;
DELETE FROM reports RETURNING id, (SELECT count(*) FROM expenses WHERE report_id = reports.id);
DELETE FROM reports WHERE (SELECT count(*) FROM expenses WHERE report_id <> reports.id) > 1; SELECT id FROM reports;
INSERT INTO rates VALUES ('AAA', 1), ('BBB', 2) RETURNING currency, (SELECT count(*) FROM rates o WHERE o.currency <= rates.currency);
INSERT INTO expenses (id, report_id, amount) VALUES (20, 10, 5) RETURNING (SELECT total FROM report_totals t WHERE t.id = report_id);
INSERT INTO rates VALUES ('USD', 7) ON CONFLICT (currency) DO UPDATE SET rate = 7 RETURNING (SELECT rate FROM rates o WHERE o.currency = 'USD');
INSERT INTO rates VALUES ('AAA', 9), ('USD', 7) ON CONFLICT (currency) DO UPDATE SET rate = 7 WHERE NOT EXISTS (SELECT 1 FROM rates WHERE rate = 9); SELECT * FROM rates;
INSERT INTO rates VALUES ('USD', 7), ('USD', 8) ON CONFLICT (currency) DO UPDATE SET rate = excluded.rate WHERE excluded.rate = 8 RETURNING *;
INSERT INTO rates SELECT DISTINCT e.currency, 2 FROM expenses e JOIN rates r ON r.currency = e.currency ON CONFLICT (currency) DO UPDATE SET rate = 2 RETURNING *;
INSERT INTO rates VALUES ('AAA', 1), ('AAA', 2) ON CONFLICT DO NOTHING RETURNING *;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c ON DELETE CASCADE); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); DELETE FROM c WHERE id < 3; SELECT * FROM c;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c ON DELETE CASCADE); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); DELETE FROM c RETURNING *;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c ON DELETE SET NULL); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); DELETE FROM c WHERE id < 3 RETURNING parent; SELECT * FROM c;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c ON UPDATE CASCADE); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); UPDATE c SET id = id + 10; SELECT * FROM c;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); UPDATE c SET id = id + 10, parent = parent + 10; DELETE FROM c;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); TRUNCATE c; SELECT * FROM c;

-- expect: error
INSERT INTO rates VALUES ('USD', 7), ('USD', 8) ON CONFLICT (currency) DO UPDATE SET rate = excluded.rate WHERE excluded.rate = 7;
INSERT INTO rates SELECT 'USD', id FROM expenses ON CONFLICT (currency) DO UPDATE SET rate = rates.rate + excluded.rate;
INSERT INTO rates VALUES ('USD', 7) ON CONFLICT (currency) DO UPDATE SET rate = 1, RATE = 2;
UPDATE rates SET (rate, currency) = (1, 'AAA'), rate = 2;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER ); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); UPDATE c SET id = id + 1;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER ); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); INSERT INTO c VALUES (NULL, 1);
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER ); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); INSERT INTO c SELECT parent + 10, 1 FROM c;

-- expect: answer or refusal
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c ON UPDATE CASCADE); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); UPDATE c SET id = id + 10 RETURNING *;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c ON UPDATE CASCADE); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); UPDATE c SET id = id + 10 + coalesce(parent, 0); SELECT * FROM c;
