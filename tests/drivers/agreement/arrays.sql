-- expect: answer
SET TIME ZONE 'America/New_York'; SELECT id FROM t WHERE z = ANY($1::timestamp[]::timestamptz[]) \bind '{2026-04-15 23:30}';
SET TIME ZONE 'America/New_York'; SELECT id FROM t WHERE z = ANY($1::text[]::timestamptz[]) \bind '{2026-04-15 23:30,NULL}';
SET TIME ZONE 'America/New_York'; SELECT id FROM t WHERE d = ANY($1::timestamptz[]::date[]) \bind '{2026-04-15 23:30}';
SET TIME ZONE 'America/New_York'; SELECT '{2026-04-15}'::date[]::timestamptz[], '{2026-04-15 23:30}'::timestamptz[]::text[];
SET TIME ZONE 'America/New_York'; SELECT $1::text::timestamptz[], $2::timestamptz[]::time[] \bind '{2026-04-15 23:30}' '{2026-04-15 23:30}';
SELECT 1.01 = ANY(ARRAY[1.005]::numeric(12,2)[]), 1.01 = ANY('{1.005}'::numeric(12,2)[]);
SELECT id FROM t WHERE n = ANY($1::numeric(12,2)[]) \bind '{19.994,0.1}';
SELECT id FROM t WHERE n = ANY($1) \bind '{19.990,0.10,7}';
SELECT '{1.50,2,2.0,NULL}'::numeric[], '{1.50}'::numeric[]::text, '{1.50}'::numeric[]::text[], '{1}'::int[]::numeric(3,1)[];
SELECT '{1.5,2.5}'::numeric[]::bigint[], '{1.5,2.5}'::float8[]::int4[], '{t}'::bool[]::text[], '{abc}'::varchar(2)[];
SELECT '{2026-01-01 01:02:03.66}'::timestamp(0)[], NULL::int[]::text[];

-- expect: error
SELECT '{100}'::numeric(3,2)[];

-- expect: answer or refusal
SELECT '{1}'::int[] || '{2}';
SELECT s || '{b}'::text[] FROM t;

-- expect: error
SELECT '[1,2]'::int[];
SELECT ('[' || id || ']')::int[] FROM t;
SELECT id FROM t WHERE id = ANY(' [1,2]');
SELECT id FROM t WHERE id = ANY($1) \bind '[1,2]';
UPDATE t SET i = 0 WHERE id = ANY($1) \bind '[1,2]';
