-- expect: answer
CREATE TABLE c AS SELECT x COLLATE "sv-x-icu" AS a FROM unnest('{ö,z,A,a,å,B}'::text[]) x; SELECT array_agg(a ORDER BY a) FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT string_agg(a, '' ORDER BY a), string_agg(a, '' ORDER BY a COLLATE "C"), string_agg(b, '' ORDER BY b COLLATE "de-x-icu" DESC), string_agg(b, '' ORDER BY b), min(a), max(a || 'x'), min(b COLLATE "unicode") FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT a FROM c ORDER BY a LIMIT 3; SELECT a FROM c ORDER BY 1 DESC, b LIMIT 1; SELECT a, a < 'b', 'b' > a, a BETWEEN 'a' AND 'z', a = 'A', b COLLATE "C" < a, a > 'b' COLLATE "C", a LIKE 'a%' FROM c; SELECT a FROM c WHERE a > 'z';
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; CREATE VIEW v AS SELECT a, b COLLATE "de-x-icu" AS b FROM c; SELECT a, rank() OVER (ORDER BY a), rank() OVER (ORDER BY b) FROM v; SELECT 'c' UNION SELECT a FROM c ORDER BY 1 LIMIT 4; SELECT DISTINCT a FROM c ORDER BY a LIMIT 2; SELECT collation_name::text FROM information_schema.columns WHERE table_name = 'c';
CREATE TABLE c (a TEXT COLLATE "en-US-x-icu" CHECK (a < 'Z')); INSERT INTO c VALUES ('a'); CREATE INDEX ON c (a COLLATE "sv-x-icu"); ALTER TABLE c ALTER a TYPE VARCHAR(5) COLLATE "de-x-icu"; SELECT * FROM c WHERE a = 'a';
-- expect: error
SELECT 'a' COLLATE "zz-x-icu";
-- expect: answer or refusal
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT greatest(a, 'b'), least(a, 'b') FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT upper(a || 'ß') FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT array_sort(array_agg(a)) FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT a, (a, 1) < ('b', 1) FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT max(ARRAY[a]) FROM c;
CREATE TABLE c (a TEXT COLLATE "sv-x-icu" UNIQUE, b VARCHAR(9)); INSERT INTO c SELECT x, x FROM unnest('{ö,z,A,a,å,B,ä,o}'::text[]) x; SELECT a, a < ANY (ARRAY['b']), a < ALL (SELECT 'b') FROM c;
-- expect: answer
CREATE TABLE c (n INT, name TEXT COLLATE "en-US-x-icu"); INSERT INTO c VALUES (1, 'B'), (1, 'a'), (0, NULL); SELECT name FROM c ORDER BY ROW(n, name); SELECT c::text, to_json(c) FROM c ORDER BY c DESC; SELECT name FROM c ORDER BY ROW(ARRAY[name]); SELECT array_agg(name ORDER BY ROW(name)) FROM c; SELECT name FROM c ORDER BY ROW(name COLLATE "C");
