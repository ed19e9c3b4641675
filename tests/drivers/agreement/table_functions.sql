-- expect: answer
SELECT * FROM generate_series(1, 3);
SELECT g, h.h FROM generate_series(5, 1, -2) g, generate_series(0.5, 1.6, 0.5) h ORDER BY 1, 2;
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807);
SELECT * FROM generate_series(1, NULL);
SET TIME ZONE 'America/New_York'; SELECT d FROM generate_series(DATE '2025-03-08', DATE '2025-03-10', '1 day') d;
SELECT * FROM generate_series(TIMESTAMP '2025-01-31', '2025-04-30', '1 month') WITH ORDINALITY;
SELECT * FROM unnest(ARRAY[1.50, NULL], ARRAY['a', 'b', 'c']) WITH ORDINALITY AS u (n, s);
SELECT * FROM ROWS FROM (generate_series(1, 2), upper('a'), unnest(ARRAY[true]));
SELECT * FROM upper('a'), pg_catalog.abs(-1.50) AS n;
SELECT id, g FROM t, generate_series(1, id - 2) g ORDER BY 1, 2;
SELECT id, g FROM t LEFT JOIN LATERAL generate_series(2, id) g ON g < 4 ORDER BY 1, 2;
SELECT id, (SELECT sum(g) FROM generate_series(1, t.id) g) FROM t ORDER BY 1;
SELECT generate_subscripts(ARRAY['a', 'b'], 1), unnest(ARRAY['a', 'b', 'c']), generate_series(1, 2) * 2;
SELECT *, generate_series(1, id) FROM users WHERE id < 3 ORDER BY id, generate_series;
SELECT unnest(ARRAY[category, currency]) AS tag, count(*) FROM expenses GROUP BY 1 ORDER BY 1;
SELECT generate_series(1, generate_series(1, 2));
INSERT INTO w (id, n, s) SELECT * FROM unnest((ARRAY[1, 2])::integer[], (ARRAY[1.005, NULL])::numeric[], (ARRAY['a', 'b'])::text[]) RETURNING id, n, s;
UPDATE t SET i = v.i FROM unnest(ARRAY[1, 2], ARRAY[10, 20]) v (id, i) WHERE v.id = t.id; SELECT id, i FROM t ORDER BY id;
SELECT u.id, e.* FROM users u, LATERAL (SELECT id, amount, miles FROM expenses WHERE user_id = u.id ORDER BY amount DESC LIMIT 2) e ORDER BY 1, 2;
SELECT u.id, total FROM users u LEFT JOIN LATERAL (SELECT sum(amount) FROM expenses WHERE user_id = u.id HAVING count(*) > 1) e (total) ON true ORDER BY 1;
SELECT id, a, y.b FROM t CROSS JOIN LATERAL (SELECT id * 2 AS a) x, LATERAL (VALUES (a), (a + 1)) y (b), LATERAL (SELECT 1) z ORDER BY 1, 3;
CREATE VIEW v AS SELECT id, g, x FROM t, generate_series(1, id) g, LATERAL (SELECT g + id AS x) l; SELECT * FROM v WHERE id = 2 ORDER BY g;

-- expect: error
SELECT id FROM t WHERE generate_series(1, 2) = id;
SELECT sum(generate_series(1, 2));
SELECT * FROM t, (SELECT id) q;
SELECT * FROM missing(1);

-- expect: answer or refusal
SELECT * FROM generate_series(1, 2, 0);
SELECT generate_series(1, 2), count(*) OVER () FROM t;
SELECT generate_series(1, count(*)) FROM t;
SELECT * FROM t RIGHT JOIN generate_series(1, id) g ON true;

-- expect: answer
SELECT user_id, unnest(array_agg(id ORDER BY id)), count(*) FROM expenses GROUP BY 1 HAVING count(*) > 1 ORDER BY 1, 2;
SELECT generate_series(1, count(*)) FROM t;
SELECT x.*, ROW(r.*, 1) FROM rates r, LATERAL (SELECT r.*) x ORDER BY 1;
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x", "c": {"k": 1}, "d": [1, null]}, {"a": "2", "c": null}]') AS r (a int, b text, c jsonb, d int[]);
SELECT id, r.* FROM expenses, jsonb_to_record(details) r (project numeric(5, 1), billable boolean) WHERE details IS NOT NULL ORDER BY id;
SELECT id, r.* FROM expenses, jsonb_to_record(details) r (project int) ORDER BY id;
UPDATE expenses SET details['project'] = '1' WHERE id IN (1, 7); SELECT details FROM expenses ORDER BY id;
