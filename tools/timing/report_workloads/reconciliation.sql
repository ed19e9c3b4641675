-- Equality joins that no index serves. Half of the references of l and r match.
CREATE TABLE l (id INT PRIMARY KEY, ref TEXT, amount NUMERIC(12,2), currency TEXT, booked_at TIMESTAMPTZ);
CREATE TABLE r (id INT PRIMARY KEY, ref TEXT, amount NUMERIC(12,2), currency TEXT, booked_at TIMESTAMPTZ);
INSERT INTO l SELECT i, 'Ref-' || i, i / 100.0, 'EUR', DATE '2000-01-01' + i FROM generate_series(1, 200 * :scale) i;
INSERT INTO r SELECT i - 100 * :scale, 'Ref-' || i, -i / 100.0, 'EUR', DATE '2000-01-01' + i
  FROM generate_series(100 * :scale + 1, 300 * :scale) i;
CREATE INDEX l_by_ref ON l (ref);

-- right join
SELECT count(*) FROM l RIGHT JOIN r ON l.ref = r.ref;
-- full join
SELECT count(*) FROM l FULL JOIN r ON l.amount = r.amount;
-- not exists
SELECT count(*) FROM l WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.ref = l.ref);
-- join on lower
SELECT count(*) FROM l JOIN r ON lower(l.ref) = lower(r.ref);
-- join on coalesce
SELECT count(*) FROM l JOIN r ON coalesce(l.ref, '') = coalesce(r.ref, '');
-- join on negation
SELECT count(*) FROM l JOIN r ON l.amount = -r.amount AND l.currency = r.currency;
-- left join on negation
SELECT count(*) FROM l LEFT JOIN r ON l.amount = -r.amount AND l.currency = r.currency;
-- join of two types
SELECT count(*) FROM l LEFT JOIN r ON l.id = r.amount;
-- join on cast
SELECT count(*) FROM l JOIN r ON l.booked_at::date = r.booked_at::date;
-- row not in
SELECT count(*) FROM l WHERE (ref, amount) NOT IN (SELECT ref, amount FROM r);
-- join of lateral
SELECT count(*) FROM l LEFT JOIN LATERAL (SELECT r.ref, l.id + r.id AS total FROM r) s ON s.ref = l.ref;
-- join of unnest
SELECT count(*) FROM unnest(ARRAY(SELECT ref FROM l)) u (ref) JOIN r USING (ref);
-- delete duplicates
DELETE FROM r WHERE EXISTS (SELECT 1 FROM r o WHERE o.ref = r.ref AND o.id < r.id) RETURNING id;
-- update from join
UPDATE l SET currency = 'X' FROM r WHERE r.ref = l.ref AND r.amount = l.amount RETURNING l.id;
