-- expect: answer
SELECT 'é' LIKE '_', 'é' LIKE '__', '' LIKE '%', '' LIKE '_', 'ab' LIKE 'a\b', 'a\b' LIKE 'a\\b', 'a' LIKE 'a\';
SELECT 'a\b' LIKE 'a\b' ESCAPE '', 'a%' LIKE 'aé%' ESCAPE 'é', 'aè' LIKE 'aè' ESCAPE 'é', 'a%' LIKE 'a%%' ESCAPE '%', 'ab' LIKE 'a%%' ESCAPE '%';
SELECT 'a' LIKE 'a' ESCAPE NULL, NULL LIKE 'a', 'a' NOT LIKE NULL;
SELECT 'É_' ILIKE 'éX_' ESCAPE 'X', 'x' ILIKE 'x' ESCAPE 'X', 'ς' ILIKE 'Σ', 'İ' ILIKE 'i', 'a\' ILIKE 'A\' ESCAPE '';
SELECT '\xc3a9'::bytea LIKE '__', '\x00ff'::bytea LIKE '\x0025'::bytea, 'abc'::bytea NOT LIKE 'A%';
SELECT merchant, merchant LIKE 'Am%', merchant NOT LIKE 'Am%', NOT merchant LIKE 'Am%', merchant LIKE 'Am%' = false FROM expenses;
SELECT merchant LIKE $1, merchant LIKE 'A%' ESCAPE NULL, merchant LIKE 'AAm%' ESCAPE 'A' FROM expenses \bind %a%;
SELECT merchant LIKE 'Am%' AS is_amazon, count(*) FROM expenses GROUP BY merchant LIKE 'Am%';
SELECT 'é' ~ '^\w$', 'é' ~ '[[:alpha:]]', 'É' ~ '[[:upper:]]', '٣' ~ '\d', 'é' ~ '\W', E'\x0b' ~ '\s', '€' ~ '[[:punct:]]';
SELECT 'a b' ~ 'a\b', E'a\b' ~ 'a\b', 'a\' ~ 'a\B', 'a b' ~ '\yb', 'ab' ~ '\yb', 'Ab' ~ '\x41b', 'é' ~ '\u00e9';
SELECT E'a\nb' ~ 'a.b', E'a\nb' ~ '^b', E'a\n' ~ 'a$', E'a\nb' ~ 'a[^x]b', 'ab' ~ '\Aab\Z';
SELECT 'ſ' ~* 's', 'É' ~* 'é', 'A' ~* '[^a]', 'Q' ~* '[a-z]', 'a' ~* '[[:upper:]]', 'A' ~ '(?i)a', 'A' !~* 'a';
SELECT 'a{' ~ 'a{', 'a{,2}' ~ '^a{,2}$', 'aa' ~ '^a{02}$', 'aaa' ~ '^a{1,2}$', 'a' ~ '^a{0,10}$', ']' ~ '[]]', '-' ~ '[a-]', '' ~ '()|a', '.' ~ '[\w.-]';
SELECT lower('ÀİΣΣẞǅ'), upper('àıßσςǆŉ');
SELECT substr('héllo', 0, 3), substr('héllo', -5, 3), substr('héllo', 9), substr('héllo', 2, 2147483647), substr(''::bytea, 1), substr('\x0001ff'::bytea, 0, 3);
SELECT replace('aaa', 'aa', 'b'), replace('a', '', 'b'), replace('a', '', NULL), trim('ééaè', 'é'), rtrim(E'a\t '), strpos('éa', 'a'), strpos('', '');
SELECT left('héllo', -1), right('héllo', -9), length('\x00ff'::bytea), '\x00'::bytea || '\xff'::bytea;
SELECT format('%2$s %1$s %s %%', 'a', 1.50), format('%-3s|%3s|', 'é', 'é'), format('%L %L %L %s', 'a''\', NULL, true, NULL), format(NULL), format('x');
SELECT concat(i, n, r, s, b, d, tm, ts, z, u, y), concat_ws('|', b, NULL, z), 'x' || b || z || r || n || u FROM t;
SELECT 1e15::float8::text, 1e14::float8::text, 1234567890123456::float8, 0.00001::float8::text;
SELECT string_agg(v, sep) FROM (VALUES ('', ','), ('a', NULL), (NULL, '-'), ('', '+'), ('b', '/')) AS p (v, sep);
SELECT string_agg(v, ',') FROM (VALUES ('')) AS p (v);
INSERT INTO w (s) SELECT z FROM t RETURNING s;
INSERT INTO w (s) SELECT y FROM t RETURNING s;
SELECT 'a'::char(3), 'abc'::char, 'a  '::char(3) = 'a'::char(2), 'a'::char(3) || 'b', length('a '::char(3)), 'a b'::char(2)::text;
CREATE TABLE c (code CHAR(3), v VARCHAR(5), x TEXT); INSERT INTO c VALUES ('US', 'US ', 'US '), ('US   ', 'US', 'US'), ('USA', 'U', 'U'); SELECT code, code = 'US ', code = v, code = x, code LIKE 'US', code LIKE 'US %', code ~ 'S$', concat(code, '|'), format('%s|', code), upper(code) FROM c; SELECT code, count(*), max(code) FROM c GROUP BY code; SELECT count(*) FROM c WHERE code = $1 \bind 'US ';

-- expect: error
SELECT 'ab' LIKE 'a\';
SELECT 'a' LIKE 'a' ESCAPE 'ab';
SELECT 'a'::bytea ILIKE 'a';
SELECT 'a' ~ '(';
SELECT 'a' ~ 'a**';
SELECT 'a' ~ 'a{256}';
SELECT 'a' ~ '[\w-.]';
SELECT 'a' ~ '[b-a]';
SELECT 'a' ~ '^*';
CREATE TABLE c (code CHAR); INSERT INTO c VALUES ('ab');

-- expect: answer or refusal
SELECT 'aa' ~ '(a)\1';
SELECT 'ab' ~ 'a(?=b)';
SELECT 'éa' ~ '\ya';
SELECT 'a' ~ '\pL';
SELECT 'a' ~ '[[:<:]]a';
SELECT format('%d', 1);
SELECT format('%s');
SELECT trim('\x0061'::bytea, '\x00'::bytea);
SELECT string_agg(y, y) FROM t WHERE id = 1;
SELECT 'a' COLLATE "no such collation";
CREATE TABLE c (a CHAR(3), b CHAR(5)); INSERT INTO c VALUES ('a', 'b'), (NULL, 'b'); SELECT coalesce(a, b), coalesce(a, 'x '), nullif(a, 'x') FROM c;

-- expect: answer
SELECT 'a.b.' ~ '^([a-z]{1,63}\.){1,20}$', 'a.b' ~ '^([a-z]{1,63}\.){1,20}$', 'a.' ~ '^([a-z]{1,63}\.){20,}$', '' ~ '^((a{1,40}){0,30}b){0,2}$';
SELECT lower('ÉMILE' COLLATE "C"), upper(s COLLATE "C" || 'é'), s COLLATE "C" ILIKE 'É', s ~* 'É' COLLATE "C", s COLLATE "C" ~ '\w' FROM t ORDER BY id;
SELECT lower(x), lower(x COLLATE "default"), lower(coalesce(x, 'É')), lower((SELECT x)) FROM (SELECT 'É' COLLATE "C" AS x UNION ALL SELECT 'Ö') q ORDER BY 1;
SELECT s ~~ 'H%', s !~~ 'H%', s ~~* 'h%', s !~~* 'h%' FROM t ORDER BY id;
