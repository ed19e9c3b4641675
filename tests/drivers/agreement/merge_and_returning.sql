-- expect: answer
MERGE INTO rates r USING (VALUES ('USD', 2), ('GBP', 1.25), ('JPY', 0)) s (currency, rate) ON r.currency = s.currency WHEN MATCHED AND s.rate = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET rate = r.rate + s.rate WHEN NOT MATCHED THEN INSERT VALUES (currency, rate); SELECT * FROM rates ORDER BY 1;
MERGE INTO w USING users ON w.id = users.id WHEN NOT MATCHED AND id > 3 THEN DO NOTHING WHEN NOT MATCHED THEN INSERT (id, d, k, n) VALUES (id, '2020-01-01', DEFAULT, budget / 3); MERGE INTO w USING users u ON w.id = u.manager_id AND u.id > 2 WHEN MATCHED THEN UPDATE SET (s, k) = (email, DEFAULT); SELECT id, d, k, n, s FROM w ORDER BY 1;
WITH totals AS (SELECT user_id, sum(amount) AS total FROM expenses GROUP BY 1) MERGE INTO users USING totals ON id = user_id WHEN MATCHED AND total > budget THEN UPDATE SET is_active = false WHEN MATCHED THEN UPDATE SET budget = budget - total; SELECT id, budget, is_active FROM users ORDER BY 1;
MERGE INTO rates USING (SELECT $1::text AS code) s ON currency = code WHEN MATCHED THEN UPDATE SET rate = $2 WHEN NOT MATCHED THEN INSERT VALUES (code, $2) \bind 'GBP' '1.5'; SELECT * FROM rates ORDER BY 1;
MERGE INTO rates t USING rates s ON t.rate < s.rate AND s.currency = 'USD' WHEN MATCHED THEN UPDATE SET currency = 'NEW' WHEN NOT MATCHED AND currency = 'EUR' THEN INSERT VALUES ('JPY', 7); SELECT * FROM rates ORDER BY 1;
MERGE INTO rates USING generate_series(1, 3) n ON currency = 'USD' WHEN MATCHED AND n <> 2 THEN DO NOTHING WHEN MATCHED THEN DELETE; SELECT * FROM rates ORDER BY 1;
MERGE INTO rates USING users ON true WHEN MATCHED THEN DO NOTHING;
MERGE INTO rates USING expenses e ON rates.currency = e.currency AND e.id = 1 WHEN NOT MATCHED BY SOURCE AND rate > 1 THEN UPDATE SET rate = rate * 2 WHEN NOT MATCHED BY SOURCE THEN DELETE; SELECT * FROM rates ORDER BY 1;
MERGE INTO rates r USING (VALUES ('USD'), ('GBP'), ('JPY')) s (code) ON currency = code WHEN MATCHED AND rate < 1 THEN DELETE WHEN MATCHED THEN UPDATE SET rate = 3 WHEN NOT MATCHED BY TARGET THEN INSERT VALUES (code, 4) RETURNING merge_action(), r.*, old.rate, new.rate;
UPDATE users SET budget = budget * 2, id = id + 10 WHERE id = 4 OR id = 0 RETURNING old.id, new.id, old.*, to_json(old), (SELECT count(*) FROM reports WHERE user_id < old.id);
DELETE FROM rates r RETURNING old.rate, new.rate, new IS NULL, r.*;
INSERT INTO rates VALUES ('USD', 2), ('GBP', 3) ON CONFLICT (currency) DO UPDATE SET rate = excluded.rate RETURNING old.rate, new.rate, old::text;
INSERT INTO rates VALUES ('USD', 2), ('GBP', 3) ON CONFLICT (currency) DO UPDATE SET rate = excluded.rate RETURNING currency, (xmax = 0) AS is_new;
UPDATE expenses e SET amount = amount * rate FROM rates r WHERE r.currency = e.currency RETURNING id, amount, rate, r.*, to_json(r), (SELECT count(*) FROM rates WHERE rate > r.rate);
UPDATE reports SET version = version + 1 FROM users u JOIN (SELECT 5 AS n) f ON true WHERE u.id = user_id RETURNING *;
UPDATE rates SET (currency, rate) = ROW(v.*) FROM (VALUES ('GBP', 2)) v (code, n) WHERE currency = 'USD' RETURNING rates.*, code;

-- expect: error
MERGE INTO rates USING expenses e ON rates.currency = e.currency WHEN MATCHED THEN UPDATE SET rate = 1;
MERGE INTO rates USING expenses e ON rates.currency = e.currency WHEN MATCHED AND id = 1 THEN DELETE WHEN MATCHED AND id = 2 THEN UPDATE SET rate = 1;
MERGE INTO rates USING users ON false WHEN NOT MATCHED THEN INSERT VALUES ('GBP', 1);
MERGE INTO rates USING users ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING;
MERGE INTO rates USING users ON false WHEN NOT MATCHED THEN INSERT VALUES ('GBP', 1, 2);
MERGE INTO rates USING users ON false WHEN NOT MATCHED THEN INSERT VALUES ('GBP', rate);
MERGE INTO rates USING users ON true WHEN MATCHED THEN INSERT VALUES ('GBP', 1);
MERGE INTO rates USING users ON false WHEN NOT MATCHED THEN INSERT VALUES ('GBP', 1 + count(*));
MERGE INTO rates USING users ON false WHEN NOT MATCHED AND id = 1 THEN INSERT VALUES ('GBP', row_number() OVER ());
MERGE INTO rates USING users ON false WHEN NOT MATCHED AND id = 1 THEN INSERT VALUES ('GBP', generate_series(1, 1));
-- expect: answer
MERGE INTO w USING rates r ON false WHEN NOT MATCHED AND currency = 'USD' THEN INSERT (id, s) VALUES (1, to_jsonb(r)::text); MERGE INTO w USING rates r ON currency = 'EUR' WHEN MATCHED THEN UPDATE SET s = s || r::text || ROW(r.*)::text; SELECT id, s FROM w;
MERGE INTO rates USING (VALUES ('USD', 2)) s (code, n) ON currency = code WHEN MATCHED THEN UPDATE SET rate = n RETURNING s.*, to_json(s);
MERGE INTO rates r USING (VALUES ('JPY', 1), ('GBP', 2), ('USD', 3), ('AUD', 4)) s (code, n) ON currency = code WHEN MATCHED AND rate < 1 THEN DELETE WHEN MATCHED THEN UPDATE SET rate = n, currency = 'NEW' WHEN NOT MATCHED AND n = 4 THEN INSERT VALUES ('A', n) WHEN NOT MATCHED THEN INSERT VALUES (code, n) WHEN NOT MATCHED BY SOURCE AND rate > 1.1 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET rate = 9 RETURNING merge_action(), *, code, n + rate, s.*, old.rate, new.*;
MERGE INTO rates r USING (VALUES ('JPY', 1), ('GBP', 2), ('USD', 3), ('AUD', 4)) s (code, n) ON currency = code WHEN NOT MATCHED THEN INSERT VALUES (code, n * 2) RETURNING n, rate, (SELECT count(*) FROM users WHERE id <= n);
MERGE INTO w USING users u ON w.id = u.id WHEN NOT MATCHED THEN INSERT (id) VALUES (u.id) RETURNING email, w.id; MERGE INTO w USING users u ON w.id = u.id WHEN MATCHED AND u.id > 2 THEN DELETE WHEN MATCHED THEN UPDATE SET s = name RETURNING email, s;
-- expect: error
MERGE INTO w USING users u ON w.id = u.id WHEN NOT MATCHED THEN INSERT (id) VALUES (u.id) RETURNING id;
MERGE INTO rates r USING (VALUES ('JPY', 1), ('GBP', 2), ('USD', 3), ('AUD', 4)) s (code, n) ON currency = code WHEN MATCHED AND row_number() OVER () = 1 THEN DELETE;
MERGE INTO rates r USING (VALUES ('JPY', 1), ('GBP', 2), ('USD', 3), ('AUD', 4)) s (code, n) ON currency = code WHEN MATCHED AND count(*) = 1 THEN DELETE;
MERGE INTO rates r USING (VALUES ('JPY', 1), ('GBP', 2), ('USD', 3), ('AUD', 4)) s (code, n) ON currency = code WHEN MATCHED THEN DELETE RETURNING sum(n);
DELETE FROM users USING (SELECT title FROM reports WHERE title = email) r;
