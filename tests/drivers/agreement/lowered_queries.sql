-- expect: answer
(SELECT id FROM t ORDER BY id DESC LIMIT 1) UNION ALL (SELECT NULL) UNION (SELECT 7) ORDER BY 1;
SELECT * FROM ((SELECT 1) UNION ((SELECT 2) EXCEPT SELECT 1)) q WHERE 1 IN ((SELECT 1) UNION (SELECT 2)) ORDER BY 1;
((SELECT id FROM t ORDER BY id)) LIMIT 2;
INSERT INTO w (id) (SELECT 1) UNION (SELECT 2); SELECT id FROM w ORDER BY id;
TABLE rates ORDER BY rate USING > OFFSET 1 LIMIT 2;
SELECT category FROM expenses EXCEPT ALL SELECT category FROM expenses WHERE id < 4 ORDER BY 1;
SELECT 'x' UNION ALL SELECT category FROM expenses INTERSECT ALL SELECT category FROM expenses WHERE id > 1 ORDER BY 1;
SELECT DISTINCT ON (user_id) * FROM expenses ORDER BY user_id DESC, amount DESC, id LIMIT 3;
SELECT DISTINCT ON (1, lower(currency)) category AS c, id FROM expenses ORDER BY lower(currency), c, -id;
SELECT DISTINCT ON (user_id) user_id, sum(amount) FROM expenses GROUP BY user_id, category ORDER BY 1, sum(amount) DESC;
SELECT user_id, category, sum(amount), grouping(user_id, category) FROM expenses GROUP BY ROLLUP (user_id, category) ORDER BY 4, 1, 2;
SELECT lower(currency) AS c, count(currency), rank() OVER (ORDER BY count(*)) FROM expenses GROUP BY CUBE (1, user_id) HAVING count(*) > 1 ORDER BY c, user_id, 2;
SELECT user_id, amount, (SELECT name FROM users WHERE id = e.user_id) FROM expenses e GROUP BY GROUPING SETS ((), (), user_id, (user_id, amount)) ORDER BY 1, 2;
SELECT count(*) FROM t WHERE false GROUP BY ();
SELECT user_id, currency FROM expenses GROUP BY (user_id, currency) ORDER BY 1, 2;
SELECT DISTINCT user_id FROM expenses GROUP BY DISTINCT ROLLUP (user_id), ROLLUP (user_id) ORDER BY 1;
DELETE FROM expenses e USING reports r JOIN users u ON u.id = r.user_id WHERE r.id = e.report_id AND u.name = 'Owner'; SELECT id FROM expenses ORDER BY id;
INSERT INTO w (id) VALUES (1), (9); DELETE FROM ONLY w USING t WHERE t.id = w.id RETURNING w.id;
SELECT a.id, c.id FROM ONLY t a LEFT JOIN t b JOIN t c ON c.id = b.id + 1 ON b.id = a.id ORDER BY 1;
SELECT rate FROM rates JOIN rates AS b (b_currency, b_rate) ON b_rate = 1 ORDER BY 1;
SELECT public.rates.currency, public.rates.* FROM public.rates ORDER BY 1;
SELECT id, i BETWEEN SYMMETRIC 10 AND 0, i NOT BETWEEN SYMMETRIC -20 AND 0 FROM t ORDER BY id;
SELECT double precision '2', character varying 'a', timestamp(0) '2026-01-01 10:00:00.6', localtime = localtimestamp::time;
SELECT var_samp(amount), var_pop(cents), stddev(amount), stddev_pop(quantity), variance(miles), stddev(miles), bit_or(quantity), every(id > 0) FROM expenses;
SELECT corr(cents, id), covar_samp(cents, id), regr_slope(cents, id), regr_intercept(cents, id), regr_count(cents, id), regr_r2(cents, id) FROM expenses;
SELECT stddev(amount) OVER (ORDER BY id ROWS 2 PRECEDING) FROM expenses ORDER BY id;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(0.3) WITHIN GROUP (ORDER BY amount DESC), percentile_cont(ARRAY[0, 0.9]) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY category) FROM expenses;

-- expect: error
SELECT DISTINCT ON (user_id) id FROM expenses ORDER BY id;
SELECT id FROM expenses GROUP BY ROLLUP (user_id);
SELECT merchant FROM expenses GROUP BY ROLLUP (id);
SELECT grouping(id) FROM expenses GROUP BY ROLLUP (user_id);
DELETE FROM expenses USING reports WHERE id = 1;

-- expect: answer
SELECT 1 AS one, id AS a, id AS b FROM t GROUP BY a, ROLLUP (one, b) ORDER BY 2, 1, 3;
SELECT array_agg(k) FROM (SELECT DISTINCT ON (j #> '{k}') j #> '{k}' AS k FROM (VALUES ('{}'::jsonb), ('{"k": 2}'), ('{"k": 1}')) AS t (j)) AS s;
