-- expect: answer
SELECT INTERVAL '1 day 0:00:00', INTERVAL '01:00:00', INTERVAL 'P1Y2M3DT4H5M6.5S', INTERVAL '1 month - 1 day 2:03', INTERVAL '1-2', INTERVAL '@ 1.5 years 2w ago', INTERVAL '1d2h', INTERVAL 'P0001-02-03T04:05:06';
SELECT INTERVAL '90' DAY, INTERVAL '1 2:03:04.56' DAY TO SECOND(1), INTERVAL '1.9' YEAR, INTERVAL '2:03' MINUTE TO SECOND, '1 day 02:30'::interval hour, INTERVAL(0) '1.5 s', CAST(INTERVAL '1 2:30' AS interval day);
SELECT ts - '2020-01-01', z - ts, tm - '10:00', tm + INTERVAL '15 hours', d + tm, INTERVAL '1 month' + d, id * INTERVAL '1 month 1 day', INTERVAL '1 mon 1 s' / 7, -(z - ts), tm::interval, (z - ts)::time FROM t ORDER BY id;
SELECT INTERVAL '1 day' = INTERVAL '24 hours', INTERVAL '2 days' < INTERVAL '10 hours', greatest(INTERVAL '9 days', INTERVAL '10 days');
SELECT spent_at - '2025-01-01' AS age, count(*) FROM expenses GROUP BY 1 ORDER BY 1;
SELECT sum(spent_at - day), avg(spent_at - day), min(day - spent_at), percentile_cont(0.3) WITHIN GROUP (ORDER BY spent_at - day) FROM expenses;
SELECT age(ts, '2000-02-29 23:45'), age('2000-02-29', z), justify_hours('50 hours'), justify_days('-65 days 1 mon'), justify_interval('1 mon -1 hour') FROM t ORDER BY id;
SELECT extract(epoch FROM i), extract(month FROM i), extract(milliseconds FROM i), date_part('hour', i), date_trunc('quarter', i), date_trunc('hour', i) FROM (VALUES (INTERVAL '1 year 5 mons 3 days 30:05:06.7'), ('-14 mons -1.5 s')) v (i);
SELECT extract(isoyear FROM ts), extract(century FROM d), extract(julian FROM ts), extract(microseconds FROM tm), extract(timezone_hour FROM z), date_trunc('decade', ts), date_trunc('century', ts) FROM t ORDER BY id;
SELECT z AT TIME ZONE 'Asia/Kolkata', ts AT TIME ZONE 'America/New_York', z AT TIME ZONE 'est' AT TIME ZONE '+02', z AT TIME ZONE INTERVAL '-3:30', date_trunc('day', z, 'Australia/Sydney') FROM t ORDER BY id;
SELECT make_date(2024, 2, 29), make_time(8, 15, 23.5), make_timestamp(2024, 1, 2, 3, 4, 5.5), make_timestamptz(2024, 1, 2, 3, 4, 5, 'Europe/Berlin'), make_interval(1, 2), make_interval(days => 3, secs => 1.5), to_timestamp(1700000000.25);
SELECT date_bin('15 minutes', ts, '2001-01-01 00:05'), (ts, INTERVAL '1 day') OVERLAPS (TIMESTAMP '2024-01-31 12:00', ts), (d, d + 1) OVERLAPS (DATE '2024-01-01', NULL::date) FROM t ORDER BY id;
SELECT id, sum(amount) OVER (ORDER BY spent_at RANGE BETWEEN INTERVAL '30 days' PRECEDING AND '1 hour' FOLLOWING) FROM expenses ORDER BY id;
SELECT ARRAY[INTERVAL '1 day'] = ARRAY[INTERVAL '24 hours'], ARRAY[INTERVAL '1 day 1 s'];

-- expect: error
SELECT INTERVAL '1 day 1 day';
SELECT INTERVAL '1 fortnight';
SELECT INTERVAL '1:60';
SELECT INTERVAL '2147483647 days' + INTERVAL '1 day';
SELECT INTERVAL '1 day' / 0;
SELECT make_date(2023, 2, 29);
