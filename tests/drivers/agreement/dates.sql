-- expect: answer
SELECT id FROM expenses WHERE spent_at >= '2025-01-01' AND spent_at < '2025-02-01';
SELECT id FROM expenses WHERE spent_at BETWEEN '2025-01-01' AND '2025-01-31';
SELECT id FROM expenses WHERE spent_at::date <> day;
SELECT id FROM expenses WHERE day < spent_at;
SELECT id FROM expenses WHERE day = TIMESTAMP '2025-03-09 00:00';
SELECT id FROM expenses WHERE day >= TIMESTAMP '2025-03-09 00:00:01';
SELECT id FROM expenses WHERE day IN ('2025-1-1', '2025-03-09');
SELECT id FROM expenses WHERE spent_at > $1::timestamptz - $2::interval \bind '2025-03-10 07:00Z' '1 day';
SELECT id FROM expenses WHERE spent_at > now() - INTERVAL '500 years' AND day < CURRENT_DATE + 36500;
SELECT date_trunc('month', spent_at) AS month, sum(amount) FROM expenses GROUP BY 1 ORDER BY 1;
SELECT date_trunc('week', day)::date AS week, count(*) FROM expenses GROUP BY week ORDER BY week DESC;
SELECT extract(year FROM day) AS y, extract(month FROM day) AS m, sum(cents) FROM expenses GROUP BY 1, 2 ORDER BY 1, 2;
SELECT extract(year FROM day) * 100 + extract(month FROM day), extract(month FROM day) / 2 FROM expenses;
SELECT extract(hour FROM t), extract(minute FROM t), extract(second FROM t), extract(epoch FROM t), date_part('hour', t) FROM (VALUES (TIME '09:30:01.25'), (TIME '24:00')) AS v (t);
SELECT id FROM expenses WHERE extract(dow FROM day) IN (0, 6);
SELECT extract(week FROM day), extract(quarter FROM day), extract(doy FROM day) FROM expenses;
SELECT extract(epoch FROM spent_at)::bigint, extract(second FROM spent_at), date_part('hour', spent_at) FROM expenses;
SELECT (extract(epoch FROM approved_at) - extract(epoch FROM submitted_at)) / 3600 FROM reports;
SELECT day + 30, day - 1, day + quantity, DATE '2025-12-31' - day, (DATE '2025-12-31' - day) / 7 FROM expenses;
SELECT day + INTERVAL '1 month', day - INTERVAL '1 year' FROM expenses;
SELECT (date_trunc('month', day) + INTERVAL '1 month' - INTERVAL '1 day')::date FROM expenses;
SELECT max(day) - min(day), min(spent_at), max(spent_at) FROM expenses;
SELECT coalesce(approved_at, submitted_at), greatest(approved_at, submitted_at, '2025-02-01') FROM reports;
SELECT CASE WHEN DATE '2025-04-01' - day > 60 THEN 'old' WHEN day > '2025-04-01' THEN 'future' ELSE 'new' END FROM expenses;
SELECT day FROM expenses UNION SELECT submitted_at FROM reports ORDER BY 1;
SELECT id FROM expenses WHERE spent_at::time BETWEEN '05:00' AND '07:00';
SET TIME ZONE 'America/New_York'; SELECT id FROM expenses WHERE spent_at >= '2025-01-01';
SET TIME ZONE 'America/New_York'; SELECT id FROM expenses WHERE user_id = 1 AND spent_at >= $1 \bind 2025-01-01;
SET TIME ZONE 'America/New_York'; SELECT id FROM expenses WHERE spent_at >= DATE '2025-01-01';
SET TIME ZONE 'America/New_York'; SELECT spent_at, spent_at::date, date(spent_at), spent_at::timestamp, spent_at::text FROM expenses;
SET TIME ZONE 'America/New_York'; SELECT date_trunc('day', spent_at), extract(hour FROM spent_at) FROM expenses;
SET TIME ZONE 'America/New_York'; SELECT date_trunc('hour', spent_at), count(*) FROM expenses GROUP BY 1;
SET TIME ZONE 'America/New_York'; SELECT spent_at + INTERVAL '1 day', spent_at + INTERVAL '24 hours' FROM expenses;
SET TIME ZONE 'America/New_York'; SELECT TIMESTAMPTZ '2025-03-09 02:30', TIMESTAMPTZ '2025-11-02 01:30';
SET TIME ZONE 'America/New_York'; UPDATE expenses SET day = spent_at RETURNING id, day;
SET TIME ZONE 'America/New_York'; DELETE FROM expenses WHERE spent_at < '2025-01-01' RETURNING id;
SET TIME ZONE 'Asia/Kolkata'; UPDATE reports SET approved_at = submitted_at RETURNING extract(epoch FROM approved_at)::bigint;
SET TIME ZONE 'Asia/Kolkata'; INSERT INTO expenses (id, spent_at) VALUES (20, '2025-06-01 10:00') RETURNING spent_at;
SET TIME ZONE 'Europe/Berlin'; SELECT date_trunc('quarter', approved_at), 'at ' || approved_at FROM reports;
SET TIME ZONE 'Pacific/Kiritimati'; SELECT CURRENT_DATE = now()::date, LOCALTIMESTAMP = now()::timestamp;

-- expect: error
SELECT '2025-01-01T10:30Z'::time;
SELECT '2026-02-30'::date;
DELETE FROM expenses WHERE spent_at > 1900000000;
DELETE FROM expenses WHERE day > 2025-01-01;
DELETE FROM expenses WHERE day < 'last month';
DELETE FROM expenses WHERE day > '2025-13-01';
DELETE FROM expenses WHERE day > '';
SELECT id FROM expenses WHERE day = merchant;
SELECT spent_at + 1 FROM expenses;
SELECT day + day FROM expenses;
SELECT day + 1.5 FROM expenses;
SELECT extract(hour FROM day) FROM expenses;
INSERT INTO expenses (id, day, spent_at) VALUES (20, $1, $1) \bind '2026-03-01 10:30';

-- expect: answer or refusal
SELECT NULL::timestamp + '1 fortnight';
SELECT date_trunc('fortnight', spent_at) FROM expenses;
SELECT approved_at - submitted_at FROM reports;
SELECT id FROM reports WHERE approved_at - submitted_at > INTERVAL '3 days';
SELECT extract(day FROM approved_at - submitted_at), age(approved_at, submitted_at) FROM reports;
SELECT (spent_at AT TIME ZONE 'America/Los_Angeles')::date FROM expenses;
SELECT to_char(day, 'YYYY-MM'), to_char(amount, 'FM999,990.00') FROM expenses;
SELECT day + quantity * INTERVAL '1 day' FROM expenses;
SELECT spent_at + (quantity || ' days')::interval FROM expenses;
SELECT spent_at + '1 day' FROM expenses;
SELECT id FROM expenses WHERE day > '01/02/2025';
SELECT id FROM expenses WHERE spent_at < 'infinity';
SELECT date('2025-1-2'), date(day::text) FROM expenses;
SELECT date('x');

-- expect: answer
SET TIME ZONE 'America/New_York'; INSERT INTO w (id, d, ts, z) VALUES (1, '9999-12-31', '9999-12-31 23:59:59.999999', '9999-12-31 23:59:59.999999Z'), (2, '0001-01-01', '0001-01-01', '0001-01-01 00:00Z'), (3, '2020-01-01', '2020-01-01', '2020-01-01'), (4, NULL, NULL, NULL); SELECT a.id, b.id, a.ts > b.z, a.ts = b.z, b.z <= a.d, b.z BETWEEN a.d AND a.ts, a.ts IN (b.z, b.ts), (a.d, 1) = (b.z, 1) FROM w a, w b; SELECT id FROM w WHERE z IN (SELECT ts FROM w); CREATE VIEW v AS SELECT id FROM w WHERE ts > now(); SELECT * FROM v; DELETE FROM w WHERE d < now() RETURNING id;
SET TIME ZONE 'Europe/Berlin'; INSERT INTO w (id, d, ts, z) VALUES (1, '9999-12-31', '9999-12-31 23:59:59.999999', '9999-12-31 23:59:59.999999Z'), (2, '0001-01-01', '0001-01-01', '0001-01-01 00:00Z'), (3, '2020-01-01', '2020-01-01', '2020-01-01'), (4, NULL, NULL, NULL); SELECT a.id, b.id, a.ts > b.z, a.ts = b.z, b.z <= a.d, b.z BETWEEN a.d AND a.ts, a.ts IN (b.z, b.ts), (a.d, 1) = (b.z, 1) FROM w a, w b; SELECT id FROM w WHERE z IN (SELECT ts FROM w); CREATE VIEW v AS SELECT id FROM w WHERE ts > now(); SELECT * FROM v; DELETE FROM w WHERE d < now() RETURNING id;

-- expect: error
CREATE INDEX by_order ON w (id) WHERE ts > z;
-- expect: answer
SELECT id, d < '2026-04-15 00:00'::timestamp, d <= '2026-04-15 00:00'::timestamp, d = '2026-04-15 00:00:00.1'::timestamp, d < DATE '2026-04-15' + INTERVAL '1 us', d BETWEEN '2024-01-31'::timestamptz AND 'infinity'::timestamp, d IN ('2024-01-31'::timestamp, '2026-04-15 10:00'::timestamp), d IN (SELECT date_trunc('day', ts) FROM t) FROM t ORDER BY id;
