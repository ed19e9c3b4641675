-- expect: answer
INSERT INTO w (id, n, r) VALUES (1, 'NaN', 'nan'), (2, 1.5, '-inf'), (3, ' nan ', 'NaN'), (4, NULL, 2); CREATE INDEX ON w (n); SELECT n, r, n = r, n > 1e30, r > 'Infinity', n < 'Infinity', n = 'NaN', id < r, id::bigint = r FROM w ORDER BY n, r, id; SELECT n, count(*), sum(r), avg(n), max(r), min(n) FROM w GROUP BY 1 ORDER BY 1;
INSERT INTO w (n, r) VALUES ($1, $2) RETURNING n, r, -r, abs(r), ceil(r), sign(r), atan(r), round(r), sqrt(r), r::real, r::numeric, n::float8, n::text, -n, round(n, 1), n * 2, to_json(r), to_jsonb(n), ARRAY[r], ROW(n)::text, greatest(r, 1), least(n, 1) \bind 'NaN' 'NaN';
SELECT a, b, a + b, a - b, a * b, a < b, a / nullif(b, 0), a % nullif(b, 0), div(a, nullif(b, 0)), gcd(a, b) FROM unnest('{0,-1,4.2,inf,-inf,nan}'::numeric[]) a, unnest('{0,1,inf,-inf,nan}'::numeric[]) b ORDER BY a, b;
SELECT a, b, power(a, b) FROM unnest('{0.5,1,2,inf,nan}'::numeric[]) a, unnest('{inf,-inf,nan}'::numeric[]) b UNION ALL SELECT '-inf', b, power('-inf', b) FROM unnest('{-3,-2,0,2,3}'::numeric[]) b ORDER BY 1, 2;
SELECT a, abs(a), sign(a), floor(a), trunc(a, 2), exp(a), sqrt(abs(a)), ln(abs(a)), log(abs(a)), log(abs(a), 2), scale(a), trim_scale(a), a::real FROM unnest('{inf,-inf,nan}'::numeric[]) a ORDER BY 1;
SELECT a, b, a + b, a * b, a / nullif(b, 0), a >= b, a = ANY (ARRAY[b]), ARRAY[a] < ARRAY[b] FROM unnest('{0,inf,-inf,nan}'::float8[]) a, unnest('{0,inf,nan}'::float8[]) b ORDER BY a, b;
SELECT i, sum(x::numeric) OVER w, avg(x::float8) OVER w, var_pop(x::numeric) OVER w, stddev(x::float8) OVER w, covar_pop(x::float8, i) OVER w FROM unnest('{1,inf,-inf,2,nan,3,4}'::text[]) WITH ORDINALITY u (x, i) WINDOW w AS (ORDER BY i ROWS 1 PRECEDING) ORDER BY i;
SELECT extract(epoch FROM x), extract(day FROM x), date_part('year', x), date_part('dow', x) FROM unnest(ARRAY[to_timestamp('inf'), to_timestamp('-inf')]) x;
SELECT '1_000.5'::numeric, '+0x1F'::numeric;

-- expect: error
INSERT INTO w (n) VALUES ('Infinity');
SELECT 'NaN'::numeric::int;
SELECT 'NaN'::float8::int;
SELECT 'inf'::numeric / 0;
SELECT sqrt('-inf'::numeric);
SELECT extract(hour FROM 'infinity'::date);
