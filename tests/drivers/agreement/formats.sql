-- expect: answer
SELECT '4 Mar 2026'::date, 'March 4, 2026'::date, '03/04/26'::date, '2026.063'::date, '20260304'::date, 'J2461104'::date, '04-MAR-2026'::date, 'epoch'::timestamp;
SELECT 'Wed Mar 04 17:32:01.5 2026 PST'::timestamptz, '2026-07-04 5:30 PM America/New_York'::timestamptz, '20260304T173201+0530'::timestamptz, '2026-03-04 17:32 UTC+3'::timestamptz, '12:05 am'::time, 'allballs'::time;
SET TIME ZONE 'Asia/Shanghai'; SELECT '2026-03-04 12:00 CST'::timestamptz, '2026-03-04 12:00 EST'::timestamptz;
SELECT to_char(ts, 'YYYY-MM-DD"T"HH24:MI:SS.MS US'), to_char(d, 'FMDay, FMDDth "of" FMMonth YY, Mon MONTH dy'), to_char(ts, 'IYYY-IW-ID DDD WW W Q CC J RM Y,YYY HH12 a.m. AM BC SSSS'), to_char(tm, 'HH24:MI') FROM t ORDER BY id;
SET TIME ZONE 'America/St_Johns'; SELECT to_char(z, 'HH24:MI TZ tz OF TZH:TZM'), to_char(z - ts, 'DD HH24:MI:SS'), to_char(z, '') FROM t ORDER BY id;
SELECT to_char(amount, 'FM999G990D00'), to_char(amount, '9,999.99'), to_char(amount, '000.0S'), to_char(amount, 'L999.99PR'), to_char(amount, 'FM99.99'), to_char(amount, 'MI99V9'), to_char(amount, '9.99EEEE') FROM expenses ORDER BY id;
SELECT to_char(cents, 'FM00000'), to_char(cents, '99999th'), to_char(cents, 'FMRN'), to_char(cents, 'S99999'), to_char(miles, '990.999'), to_char(cents, 'SG9999" c"') FROM expenses ORDER BY id;
SELECT to_date('04 mar 2026', 'DD Mon YYYY'), to_date('20260304', 'YYYYMMDD'), to_date('3/4/26', 'MM/DD/YY'), to_date('2026-10-3', 'IYYY-IW-ID'), to_date('2026 63', 'YYYY DDD'), to_date('2026-03', 'YYYY-MM-DD');
SET TIME ZONE 'Europe/Berlin'; SELECT to_timestamp('2026-03-04 05:06:07.8 PM', 'YYYY-MM-DD HH12:MI:SS.MS AM'), to_timestamp('2026-03-04T17:06 -03:30', 'YYYY-MM-DD"T"HH24:MI TZH:TZM');
SELECT to_number('-1,234.50', '9G999D99'), to_number('<12.5>', '99.9PR'), to_number('12.345-', '99.99S'), to_number('$ 1,234', 'L9,999');

-- expect: error
SELECT '13/13/2026'::date;
SELECT 'Mar 2026'::date;
SELECT '2026-03-04 13:00 pm'::timestamp;
SELECT to_date('2026-02-30', 'YYYY-MM-DD');
SELECT to_date('2026-xx', 'YYYY-MM');
SELECT to_char(1, '9.9.9');
SELECT to_char(INTERVAL '1 day', 'Day');

-- expect: answer
SELECT 'infinity'::date, '-infinity'::timestamp + INTERVAL '1 month', 'infinity'::timestamptz::date + 1, date('infinity'::timestamp), isfinite('infinity'::date), date_trunc('day', '-infinity'::timestamptz), to_char('infinity'::date, 'YYYY'), to_json('infinity'::timestamptz);
SET TIME ZONE 'Asia/Tokyo'; UPDATE t SET z = 'infinity', d = '-infinity' WHERE id = 3; SELECT id, z, d < z, z::timestamp, z AT TIME ZONE 'UTC', ts < z FROM t ORDER BY t.z, t.d;
SET TIME ZONE 'America/New_York'; UPDATE t SET z = '9999-12-31 23:59:59' WHERE id = 3; SELECT id, z, z::date, z::text, z - ts, z > '9999-12-31 12:00' FROM t ORDER BY t.z, id;
SELECT '9999-12-31 23:00-05'::timestamptz;
SELECT 1_000, 0x_ff, -0b101, 0o17, 1_0.5_0, -0x8000000000000000, 0xffffffffffffffff, '0x1F'::int, ' -1_000 '::bigint, '\101'::"char";
SELECT pg_input_is_valid('1x', 'int4'), pg_input_is_valid('2026-02-30', 'date'), pg_input_is_valid('abc', 'varchar(3)'), pg_input_is_valid('1.5', 'numeric(2,1)');
SELECT '10000-01-01 04:59:59+00'::timestamptz, '10000-01-01 04:00+09'::timestamptz;
SET TIME ZONE 'Asia/Tokyo'; SELECT 'now' = now(), DATE 'tomorrow' - CURRENT_DATE, TIMESTAMPTZ 'today' = CURRENT_DATE, TIME 'now' = LOCALTIME, '2011-03-27 01:00 MSK'::timestamptz;
SELECT a, TIMESTAMP '2026-01-01' AT TIME ZONE a, TIMESTAMP '1970-01-01' AT TIME ZONE a FROM string_to_table('Z ZULU UT UCT GMT WET WETDST BST CET MET MEZ WAT CEST CETDST MEST MESZ METDST EET IST SAST EEST EETDST EAT PKT NPT MMT ICT HKT AWST PHT MYT JST KST ACST AEST ACDT AEDT NZST NZDT NDT BRT ADT NST AST EDT EST CDT CST MDT MST PDT PST AKDT AKST HST MSK', ' ') a ORDER BY a;
