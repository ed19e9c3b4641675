-- Equality joins whose cost the planner cannot see without statistics. One tenant has all rows, and the indexes
-- serve only a part of each condition.
CREATE TABLE payments (tenant_id INT, id INT, ref TEXT, amount NUMERIC(12,2), state TEXT, parent_id INT, body JSONB,
                       period INTERVAL, PRIMARY KEY (tenant_id, id));
CREATE TABLE lines (id INT PRIMARY KEY, tenant_id INT, ref TEXT, amount NUMERIC(12,2), state TEXT, booked_on DATE,
                    body JSONB, period INTERVAL, labels TEXT[]);
INSERT INTO payments SELECT 1, i, 'Ref-' || i, i / 100.0, 'open', i / 2, jsonb_build_object('n', i), make_interval(secs => i)
  FROM generate_series(1, 200 * :scale) i;
INSERT INTO lines SELECT i, 1, 'Ref-' || i / 2, i / 100.0, 'open', DATE '2000-01-01' + i % 5000, jsonb_build_object('n', i),
                         make_interval(secs => i), ARRAY['Ref-' || i]
  FROM generate_series(1, 200 * :scale) i;
CREATE INDEX lines_by_state ON lines (state);
CREATE INDEX lines_by_date ON lines (booked_on);

-- one tenant
SELECT count(*) FROM payments p JOIN lines l ON l.ref = p.ref WHERE p.tenant_id = 1;
-- one tenant and one state
SELECT count(*) FROM payments p JOIN lines l ON l.ref = p.ref WHERE p.tenant_id = 1 AND l.state = 'open';
-- key with the tenant
SELECT count(*) FROM lines l LEFT JOIN payments p ON p.tenant_id = l.tenant_id AND p.ref = l.ref;
-- key with the state
SELECT count(l.id) FROM payments p LEFT JOIN lines l ON l.state = p.state AND l.ref = p.ref;
-- range and key
SELECT count(l.id) FROM payments p LEFT JOIN lines l ON l.ref = p.ref AND l.booked_on BETWEEN '2000-01-01' AND '2020-01-01';
-- range from the outer row
SELECT count(b.id) FROM lines a LEFT JOIN lines b ON b.ref = a.ref AND b.booked_on > a.booked_on AND b.booked_on < a.booked_on + 3000;
-- list and key
SELECT count(l.id) FROM payments p LEFT JOIN lines l ON l.ref = p.ref AND l.state IN ('open', 'late');
-- exists in one tenant
SELECT count(*) FROM payments p WHERE tenant_id = 1 AND EXISTS (SELECT FROM lines l WHERE l.ref = p.ref);
-- not exists with the tenant
SELECT count(*) FROM lines l WHERE NOT EXISTS (SELECT FROM payments p WHERE p.tenant_id = l.tenant_id AND p.amount = l.amount * 2);
-- scalar subquery in one tenant
SELECT sum((SELECT max(amount) FROM lines l WHERE l.ref = p.ref)) FROM payments p WHERE tenant_id = 1;
-- maximum of an indexed column
SELECT count((SELECT max(booked_on) FROM lines l WHERE l.ref = p.ref)) FROM payments p;
-- latest row
SELECT sum((SELECT id FROM lines l WHERE l.ref = p.ref ORDER BY id DESC LIMIT 1)) FROM payments p;
-- latest date
SELECT sum((SELECT amount FROM lines l WHERE l.ref = p.ref ORDER BY booked_on DESC LIMIT 1)) FROM payments p;
-- lateral with limit
SELECT sum(s.amount) FROM payments p, LATERAL (SELECT amount FROM lines l WHERE l.ref = p.ref ORDER BY amount LIMIT 1) s;
-- lateral with limit by key
SELECT sum(s.amount) FROM payments p
  LEFT JOIN LATERAL (SELECT amount FROM lines l WHERE l.ref = p.ref ORDER BY id DESC LIMIT 2) s ON true;
-- lateral with groups
SELECT sum(n) FROM payments p, LATERAL (SELECT state, count(*) AS n FROM lines l WHERE l.ref = p.ref GROUP BY state) s;
-- lateral with an aggregate
SELECT sum(n) FROM payments p, LATERAL (SELECT count(*) AS n FROM lines l WHERE l.ref = p.ref) s;
-- lateral with a union
SELECT count(*) FROM payments p,
  LATERAL (SELECT id FROM lines l WHERE l.ref = p.ref UNION SELECT id FROM lines l WHERE l.amount = p.amount) s;
-- lateral with a window
SELECT sum(n) FROM payments p, LATERAL (SELECT row_number() OVER (ORDER BY id) AS n FROM lines l WHERE l.ref = p.ref) s;
-- correlated in
SELECT count(*) FROM payments p WHERE p.id * 2 IN (SELECT id FROM lines l WHERE l.ref = p.ref);
-- correlated array
SELECT sum(cardinality(ARRAY(SELECT id FROM lines l WHERE l.ref = p.ref ORDER BY id))) FROM payments p;
-- subquery of a grouped subquery
SELECT sum((SELECT n FROM (SELECT ref, count(*) AS n FROM lines GROUP BY ref) g WHERE g.ref = p.ref)) FROM payments p;
-- subquery of a common table
WITH g AS (SELECT ref, count(*) AS n FROM lines GROUP BY ref)
SELECT count(*) FROM payments p WHERE tenant_id = 1 AND NOT EXISTS (SELECT FROM g WHERE g.ref = p.ref);
-- subquery of a union
SELECT count(*) FROM payments p
WHERE EXISTS (SELECT FROM (SELECT ref FROM lines UNION ALL SELECT ref || 'x' FROM payments) u WHERE u.ref = p.ref);
-- recursion
WITH RECURSIVE tree (id) AS (SELECT 1 UNION ALL SELECT p.id FROM tree JOIN payments p ON p.parent_id = tree.id)
SELECT count(*) FROM tree;
-- series
SELECT count(l.id) FROM generate_series(1, 200 * :scale) n LEFT JOIN lines l ON l.ref = 'Ref-' || n;
-- series on the inner side
SELECT count(n) FROM lines l LEFT JOIN generate_series(1, 200 * :scale) n ON n = l.id * 2;
-- elements
SELECT count(*) FROM lines l, unnest(labels) label JOIN payments p ON p.ref = label;
-- row equality
SELECT count(*) FROM payments p JOIN lines l ON (l.ref, l.state) = (p.ref, p.state);
-- not distinct
SELECT count(*) FROM payments p JOIN lines l ON l.ref IS NOT DISTINCT FROM p.ref;
-- documents
SELECT count(*) FROM payments p JOIN lines l ON l.body = p.body WHERE p.tenant_id = 1;
-- intervals
SELECT count(*) FROM payments p JOIN lines l ON l.period = p.period WHERE p.tenant_id = 1;
-- field of a document
SELECT count(*) FROM payments p JOIN lines l ON l.body -> 'n' = p.body -> 'n' WHERE p.tenant_id = 1;
-- key in each alternative
SELECT count(*) FROM payments p JOIN lines l ON l.ref = p.ref AND l.id < 9 OR l.ref = p.ref AND p.id > 99;
-- key of an outer join's expression
SELECT count(*) FROM payments p LEFT JOIN (SELECT lower(ref) AS name FROM lines) l ON l.name = lower(p.ref);
-- parenthesized join
SELECT count(l.id) FROM payments p LEFT JOIN (lines l JOIN payments q ON q.amount = l.amount) ON l.ref = p.ref
WHERE p.tenant_id = 1;
-- full join of groups
SELECT count(*) FROM (SELECT ref, sum(amount) FROM lines GROUP BY 1) a
  FULL JOIN (SELECT ref, sum(amount) FROM payments GROUP BY 1) b USING (ref);
-- two full joins
SELECT count(*) FROM payments p FULL JOIN lines l USING (ref) FULL JOIN payments q USING (ref);
-- two right joins
SELECT count(*) FROM payments p RIGHT JOIN lines l ON l.ref = p.ref RIGHT JOIN payments q ON q.amount = l.amount;
-- join after a limit
SELECT count(*) FROM (SELECT ref FROM payments ORDER BY id LIMIT 100000) p JOIN lines l USING (ref);
-- ordered join
SELECT p.id, l.id FROM payments p JOIN lines l ON l.ref = p.ref WHERE p.tenant_id = 1 ORDER BY p.id DESC, l.id LIMIT 10;
-- any of a subquery's array
SELECT count(*) FROM payments WHERE ref = ANY (ARRAY(SELECT ref FROM lines));
-- duplicates in one tenant
SELECT count(*) FROM payments p
WHERE EXISTS (SELECT FROM payments o WHERE o.tenant_id = p.tenant_id AND o.parent_id = p.parent_id AND o.id < p.id);
-- later rows
SELECT count(l.id) FROM payments p LEFT JOIN lines l ON l.ref = p.ref AND l.id > p.id WHERE p.tenant_id = 1;
-- narrow range and a common key
SELECT count(*) FROM payments p LEFT JOIN lines l ON l.tenant_id = p.tenant_id AND l.id BETWEEN p.id AND p.id + 40
WHERE p.tenant_id = 1 AND p.id < 20 * :scale;
-- one tenant twice
SELECT count(*) FROM payments p, lines l, payments o
WHERE p.tenant_id = 1 AND o.tenant_id = 1 AND l.ref = p.ref AND l.amount = o.amount;
-- in with the tenant
SELECT count(*) FROM lines l WHERE ref IN (SELECT ref FROM payments p WHERE p.tenant_id = l.tenant_id);
-- update by subquery
UPDATE payments p SET state = (SELECT min(state) FROM lines l WHERE l.ref = p.ref) WHERE tenant_id = 1 AND id % 2 = 0 AND id < 90 * :scale;
-- update from join
UPDATE lines l SET tenant_id = p.tenant_id FROM payments p WHERE p.tenant_id = 1 AND p.ref = l.ref AND l.state = 'open';
-- delete using
DELETE FROM lines l USING payments p WHERE p.tenant_id = 1 AND p.amount = -l.amount;
-- insert missing
INSERT INTO payments (tenant_id, id, ref) SELECT 2, id, ref FROM lines l
WHERE state = 'open' AND id > 1 AND NOT EXISTS (SELECT FROM payments p WHERE p.tenant_id = 1 AND p.ref = l.ref);
-- merge
MERGE INTO lines l USING payments p ON l.ref = p.ref AND p.tenant_id = 1 WHEN MATCHED THEN UPDATE SET tenant_id = 1;
