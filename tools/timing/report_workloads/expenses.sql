-- Reports on one table.
CREATE TABLE expenses (id INT PRIMARY KEY, user_id INT, category TEXT, amount NUMERIC(12,2), cents INT,
                       spent_at TIMESTAMPTZ);
INSERT INTO expenses
  SELECT i, i::bigint * 7919 % 10007, 'category ' || i % 12, i % 49999 / 100.0, i % 49999, DATE '2025-01-01' + i % 730
  FROM generate_series(0, 10000 * :scale - 1) i;
CREATE TABLE events (id INT PRIMARY KEY, tags TEXT[], body JSONB, note TEXT);
INSERT INTO events
  SELECT i, ARRAY['tag' || i % 7, 'tag' || i % 101, 'all'],
         jsonb_build_object('kind', 'kind' || i % 20, 'amount', i % 977, 'user', jsonb_build_object('id', i % 5003),
                            'items', jsonb_build_array(i % 3, i % 5, i % 11)),
         'Payment ' || md5(i::text) || ' to Vendor' || i % 300
  FROM generate_series(1, 1000 * :scale) i;

-- sum
SELECT sum(amount) FROM expenses;
-- three aggregates
SELECT sum(cents), avg(amount), max(amount) FROM expenses;
-- sum of products
SELECT sum(amount * 1.19), sum(round(amount * cents / 7, 2)) FROM expenses;
-- integers by category
SELECT category, count(*), sum(cents) FROM expenses GROUP BY 1 ORDER BY 1;
-- amounts by category
SELECT category, count(*), sum(amount) FROM expenses GROUP BY 1 ORDER BY 1;
-- top users
SELECT user_id, sum(amount) FROM expenses GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- monthly report
SELECT date_trunc('month', spent_at), category, sum(amount) FROM expenses GROUP BY 1, 2 ORDER BY 1, 2;
-- formatted months
SELECT to_char(spent_at, 'YYYY-MM'), count(*) FILTER (WHERE amount > 100), avg(cents) FROM expenses GROUP BY 1 ORDER BY 1;
-- days and years
SELECT spent_at::date, extract(year FROM spent_at), max(amount) FROM expenses GROUP BY 1, 2 ORDER BY 1;
-- many groups
SELECT count(*) FROM (SELECT user_id, cents, count(*) FROM expenses GROUP BY 1, 2) g;
-- rollup
SELECT category, user_id % 10, sum(amount) FROM expenses GROUP BY ROLLUP (1, 2) ORDER BY 1, 2;
-- count distinct
SELECT count(DISTINCT user_id) FROM expenses WHERE amount > 100;
-- count distinct by category
SELECT category, count(DISTINCT user_id) FROM expenses GROUP BY 1 ORDER BY 1;
-- distinct
SELECT DISTINCT category, user_id % 100 FROM expenses ORDER BY 1, 2;
-- distinct on
SELECT sum(id) FROM (SELECT DISTINCT ON (user_id) id FROM expenses ORDER BY user_id, spent_at DESC, id) d;
-- union
SELECT count(*) FROM (SELECT user_id FROM expenses UNION SELECT cents FROM expenses) u;
-- median
SELECT category, percentile_cont(0.5) WITHIN GROUP (ORDER BY cents) FROM expenses GROUP BY 1 ORDER BY 1;
-- top rows
SELECT id FROM expenses ORDER BY amount DESC, id LIMIT 20;
-- running balance
SELECT max(balance) FROM (SELECT sum(amount) OVER (PARTITION BY user_id ORDER BY id) AS balance FROM expenses) w;
-- rank
SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY category ORDER BY amount DESC) AS n FROM expenses) w WHERE n <= 3;
-- moving average
SELECT max(a) FROM (SELECT avg(cents) OVER (ORDER BY id ROWS 6 PRECEDING) AS a FROM expenses) w;
-- lag
SELECT sum(d) FROM (SELECT cents - lag(cents) OVER (ORDER BY id) AS d FROM expenses) w;
-- share of total
SELECT max(s) FROM (SELECT amount / sum(amount) OVER (PARTITION BY category) AS s FROM expenses) w;
-- not in
SELECT count(*) FROM expenses WHERE cents NOT IN (SELECT id * 3 FROM events);
-- in list
SELECT count(*) FROM expenses WHERE user_id IN (:integers);
-- in array
SELECT count(*) FROM expenses WHERE user_id = ANY ('{:integers}'::int[]);
-- time range
SELECT count(*) FROM expenses WHERE spent_at + INTERVAL '30 days' < '2026-01-01' AND spent_at::date >= '2025-03-01';
-- json groups
SELECT body ->> 'kind', sum((body ->> 'amount')::int) FROM events GROUP BY 1 ORDER BY 1;
-- json path
SELECT count(*) FROM events WHERE (body -> 'user' ->> 'id')::int < 100;
-- json containment
SELECT count(*) FROM events WHERE body @> '{"kind": "kind3"}';
-- json elements
SELECT sum(item::int) FROM events, jsonb_array_elements_text(body -> 'items') item;
-- json document
SELECT length(jsonb_agg(jsonb_build_object('id', id, 'body', body) ORDER BY id)::text) FROM events;
-- array membership
SELECT count(*) FROM events WHERE 'tag3' = ANY (tags);
-- array overlap
SELECT count(*) FROM events WHERE tags && ARRAY['tag5', 'tag99'];
-- unnest
SELECT tag, count(*) FROM events, unnest(tags) tag GROUP BY 1 ORDER BY 1;
-- ilike
SELECT count(*) FROM events WHERE note ILIKE '%vendor12%';
-- regular expression
SELECT count(*) FROM events WHERE note ~ 'Vendor[0-9]{2}$';
-- text functions
SELECT upper(split_part(note, ' ', 4)), length(string_agg(substr(note, 9, 4), ',')) FROM events GROUP BY 1 ORDER BY 1;
