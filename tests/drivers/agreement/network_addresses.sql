-- expect: answer
SELECT '10.1.2.3'::inet, '10.1.2.3/32'::inet, '010.1.2.3/8'::inet, '10.1/16'::inet, '::FFFF:1.2.3.4'::inet, '2001:DB8:0:0:1:0:0:1/64'::inet, '::'::inet, '::1'::inet, '1:0:2:3:4:5:6:7'::inet;
SELECT '10'::cidr, '10.1'::cidr, '128'::cidr, '192.168.1'::cidr, '224'::cidr, '10.1.2.3'::cidr, '2001:db8::/32'::cidr, '10.1.2.3/8'::inet::cidr, '10.1.2.3'::cidr::inet;
SELECT a::text, a || '', concat(a), to_jsonb(a), host(a), family(a), masklen(a), network(a), broadcast(a), netmask(a), hostmask(a), set_masklen(a, 12), set_masklen(a::cidr, 4) FROM unnest('{10.1.2.3,192.168.1.77/26,2001:db8::1/65}'::inet[]) a;
SELECT a, b, a < b, a = b, a << b, a <<= b, a >> b, a >>= b, a && b FROM unnest('{10.0.0.0/8,10.1.2.3/8,9.0.0.1,10.0.0.2,::1,0.0.0.0/0}'::inet[]) a, unnest('{10.0.0.0/8,10.0.0.2/32,::/0}'::cidr[]) b;
CREATE TABLE c (a INET UNIQUE, n CIDR DEFAULT '10/8', l INET[]); INSERT INTO c (a) VALUES ('10.0.0.10'), ('10.0.0.9'), ('::1'), ('9.0.0.0/8'), (NULL); UPDATE c SET l = ARRAY[a, '1.1.1.1']; SELECT a, n, l, row_number() OVER (ORDER BY a), row_number() OVER (ORDER BY l DESC) FROM c; SELECT min(a), max(a) FROM c; SELECT a FROM c WHERE a > '10.0.0.9' OR a IN ('9.0.0.0/8', '1.1.1.1');
CREATE TABLE c (a INET); INSERT INTO c VALUES ($1) \bind '10.0.0.1/32'; SELECT a FROM c WHERE a = $1 \bind '10.0.0.1'; ALTER TABLE c ALTER a TYPE TEXT; SELECT * FROM c; ALTER TABLE c ALTER a TYPE INET USING a::inet; SELECT * FROM c;
-- expect: error
SELECT '10.1.2'::inet;
SELECT '10.1.2.256'::inet;
SELECT '10.1.2.3/33'::inet;
SELECT '10.1.2.3/8'::cidr;
SELECT ''::inet;
SELECT '1::2::3'::inet;
SELECT '10.1.2.3'::inet = '10.1.2.3'::text;
CREATE TABLE c (a INET PRIMARY KEY); INSERT INTO c VALUES ('10.0.0.1'), ('10.0.0.1/32');
