-- A wholesaler's orders, with joins and subqueries in the manner of TPC-H. Only the primary keys and one foreign
-- key have an index.
CREATE TABLE countries (id INT PRIMARY KEY, name TEXT NOT NULL, region TEXT NOT NULL);
CREATE TABLE suppliers (id INT PRIMARY KEY, name TEXT NOT NULL, country_id INT NOT NULL, balance NUMERIC(12,2));
CREATE TABLE customers (id INT PRIMARY KEY, name TEXT NOT NULL, country_id INT NOT NULL, segment TEXT,
                        balance NUMERIC(12,2), phone TEXT);
CREATE TABLE parts (id INT PRIMARY KEY, name TEXT NOT NULL, brand TEXT, kind TEXT, size INT);
CREATE TABLE stock (part_id INT, supplier_id INT, quantity INT, cost NUMERIC(12,2), PRIMARY KEY (part_id, supplier_id));
CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT NOT NULL, status TEXT, total NUMERIC(12,2), placed_on DATE,
                     priority TEXT, remark TEXT);
CREATE TABLE items (order_id INT, line INT, part_id INT NOT NULL, supplier_id INT NOT NULL, quantity NUMERIC(12,2),
                    price NUMERIC(12,2), discount NUMERIC(12,2), tax NUMERIC(12,2), flag TEXT, shipped_on DATE,
                    promised_on DATE, received_on DATE, carrier TEXT, PRIMARY KEY (order_id, line));
INSERT INTO countries SELECT i, 'country ' || i, 'region ' || i % 5 FROM generate_series(0, 24) i;
INSERT INTO suppliers SELECT i, 'supplier ' || i, i * 7 % 25, i * 7919 % 1000000 / 100.0
  FROM generate_series(0, 10 * :scale - 1) i;
INSERT INTO customers
  SELECT i, 'customer ' || i, abs(hashtext('c' || i)) % 25, 'segment ' || i % 5, abs(hashtext('b' || i)) % 1000000 / 100.0,
         10 + i % 25 || '-' || i
  FROM generate_series(0, 150 * :scale - 1) i;
INSERT INTO parts SELECT i, 'part ' || md5(i::text), 'brand ' || i % 25, 'kind ' || abs(hashtext('k' || i)) % 150, i % 49
  FROM generate_series(0, 200 * :scale - 1) i;
INSERT INTO stock SELECT p, (p + s * 3) % (10 * :scale), abs(hashtext(p || 'q' || s)) % 10000, abs(hashtext(p || 'c' || s)) % 100000 / 100.0
  FROM generate_series(0, 200 * :scale - 1) p, generate_series(0, 3) s;
INSERT INTO orders
  SELECT i, abs(hashtext('o' || i)) % (100 * :scale), chr(65 + i % 3), abs(hashtext('t' || i)) % 50000000 / 100.0,
         DATE '2019-01-01' + abs(hashtext('d' || i)) % 2400, 'priority ' || i % 5, 'remark ' || md5(i::text)
  FROM generate_series(1, 1500 * :scale) i;
INSERT INTO items
  SELECT id, line, h % (200 * :scale), (h % (200 * :scale) + h / 7 % 4 * 3) % (10 * :scale), 1 + h / 11 % 50,
         h / 13 % 10000000 / 100.0, h / 17 % 11 / 100.0, h / 19 % 9 / 100.0, chr(65 + h / 23 % 3), placed_on + h / 29 % 120,
         placed_on + 30 + h / 31 % 60, placed_on + h / 29 % 120 + h / 37 % 30, 'carrier ' || h / 41 % 7
  FROM (SELECT id, line, placed_on, abs(hashtext(id || '-' || line)) AS h
        FROM orders, generate_series(1, 1 + id % 7) line) s;
CREATE INDEX orders_by_customer ON orders (customer_id);

-- pricing summary
SELECT flag, sum(quantity), sum(price), sum(price * (1 - discount)), sum(price * (1 - discount) * (1 + tax)),
       avg(quantity), avg(price), avg(discount), count(*)
FROM items WHERE shipped_on <= DATE '2025-09-01' - INTERVAL '90 days' GROUP BY flag ORDER BY flag;
-- cheapest supplier
SELECT s.balance, s.name, c.name, p.id FROM parts p, suppliers s, stock k, countries c
WHERE p.id = k.part_id AND s.id = k.supplier_id AND p.size = 15 AND p.kind LIKE '%5' AND s.country_id = c.id
  AND c.region = 'region 2'
  AND k.cost = (SELECT min(k.cost) FROM stock k, suppliers s, countries c
                WHERE p.id = k.part_id AND s.id = k.supplier_id AND s.country_id = c.id AND c.region = 'region 2')
ORDER BY 1 DESC, 2, 3, 4 LIMIT 100;
-- unshipped orders
SELECT i.order_id, sum(price * (1 - discount)) AS revenue, placed_on FROM customers c, orders o, items i
WHERE segment = 'segment 1' AND c.id = o.customer_id AND i.order_id = o.id AND placed_on < '2022-03-15'
  AND shipped_on > '2022-03-15'
GROUP BY i.order_id, placed_on ORDER BY revenue DESC, 1 LIMIT 10;
-- late orders
SELECT priority, count(*) FROM orders o
WHERE placed_on >= '2020-07-01' AND placed_on < DATE '2020-07-01' + INTERVAL '3 months'
  AND EXISTS (SELECT * FROM items WHERE order_id = o.id AND promised_on < received_on)
GROUP BY 1 ORDER BY 1;
-- local suppliers
SELECT n.name, sum(price * (1 - discount)) AS revenue FROM customers c, orders o, items i, suppliers s, countries n
WHERE c.id = o.customer_id AND i.order_id = o.id AND i.supplier_id = s.id AND c.country_id = s.country_id
  AND s.country_id = n.id AND n.region = 'region 3' AND placed_on >= '2021-01-01' AND placed_on < '2022-01-01'
GROUP BY 1 ORDER BY 2 DESC;
-- discounts
SELECT sum(price * discount) FROM items
WHERE shipped_on >= '2021-01-01' AND shipped_on < DATE '2021-01-01' + INTERVAL '1 year'
  AND discount BETWEEN 0.06 - 0.01 AND 0.06 + 0.01 AND quantity < 24;
-- trade between countries
SELECT a.name, b.name, extract(year FROM shipped_on), sum(price * (1 - discount))
FROM suppliers s, items i, orders o, customers c, countries a, countries b
WHERE s.id = i.supplier_id AND o.id = i.order_id AND c.id = o.customer_id AND s.country_id = a.id AND c.country_id = b.id
  AND (a.name = 'country 6' AND b.name = 'country 7' OR a.name = 'country 7' AND b.name = 'country 6')
  AND shipped_on BETWEEN '2022-01-01' AND '2023-12-31'
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
-- market share
SELECT year, sum(CASE WHEN country = 'country 2' THEN volume ELSE 0 END) / sum(volume)
FROM (SELECT extract(year FROM placed_on) AS year, price * (1 - discount) AS volume, b.name AS country
      FROM parts p, suppliers s, items i, orders o, customers c, countries a, countries b
      WHERE p.id = i.part_id AND s.id = i.supplier_id AND i.order_id = o.id AND o.customer_id = c.id
        AND c.country_id = a.id AND a.region = 'region 1' AND s.country_id = b.id
        AND placed_on BETWEEN '2022-01-01' AND '2023-12-31' AND p.kind = 'kind 42') v
GROUP BY 1 ORDER BY 1;
-- profit
SELECT n.name, extract(year FROM placed_on), sum(price * (1 - discount) - cost * i.quantity)
FROM parts p, suppliers s, items i, stock k, orders o, countries n
WHERE s.id = i.supplier_id AND k.supplier_id = i.supplier_id AND k.part_id = i.part_id AND p.id = i.part_id
  AND o.id = i.order_id AND s.country_id = n.id AND p.name LIKE '%ab%'
GROUP BY 1, 2 ORDER BY 1, 2 DESC;
-- returns
SELECT c.id, c.name, sum(price * (1 - discount)) AS revenue, c.balance, n.name
FROM customers c JOIN orders o ON c.id = o.customer_id JOIN items i ON i.order_id = o.id JOIN countries n ON c.country_id = n.id
WHERE placed_on >= '2020-10-01' AND placed_on < '2021-01-01' AND flag = 'B'
GROUP BY c.id, c.name, c.balance, n.name ORDER BY revenue DESC, 1 LIMIT 20;
-- stock value
SELECT part_id, sum(cost * quantity) AS value FROM stock k, suppliers s, countries n
WHERE k.supplier_id = s.id AND s.country_id = n.id AND n.name = 'country 7' GROUP BY 1
HAVING sum(cost * quantity) > (SELECT sum(cost * quantity) * 0.001 FROM stock k, suppliers s, countries n
                               WHERE k.supplier_id = s.id AND s.country_id = n.id AND n.name = 'country 7')
ORDER BY 2 DESC, 1;
-- carriers
SELECT carrier, sum(CASE WHEN priority IN ('priority 1', 'priority 2') THEN 1 ELSE 0 END), count(*)
FROM orders o JOIN items i ON o.id = i.order_id
WHERE carrier IN ('carrier 1', 'carrier 4') AND promised_on < received_on AND shipped_on < promised_on
  AND received_on >= '2021-01-01' AND received_on < '2022-01-01'
GROUP BY 1 ORDER BY 1;
-- orders by customer
SELECT n, count(*) FROM (SELECT c.id, count(o.id) AS n FROM customers c
                         LEFT JOIN orders o ON c.id = o.customer_id AND remark NOT LIKE '%ab%cd%' GROUP BY c.id) s
GROUP BY 1 ORDER BY 2 DESC, 1 DESC;
-- promotion
SELECT 100.00 * sum(CASE WHEN kind LIKE 'kind 1%' THEN price * (1 - discount) ELSE 0 END) / sum(price * (1 - discount))
FROM items i, parts p WHERE i.part_id = p.id AND shipped_on >= '2022-09-01' AND shipped_on < '2022-10-01';
-- top supplier
WITH revenue AS (SELECT supplier_id, sum(price * (1 - discount)) AS total FROM items
                 WHERE shipped_on >= '2023-01-01' AND shipped_on < '2023-04-01' GROUP BY 1)
SELECT s.id, s.name, total FROM suppliers s, revenue WHERE s.id = supplier_id AND total = (SELECT max(total) FROM revenue);
-- suppliers by part
SELECT brand, kind, size, count(DISTINCT supplier_id) FROM stock k, parts p
WHERE p.id = k.part_id AND brand <> 'brand 4' AND kind NOT LIKE 'kind 2%' AND size IN (3, 9, 14, 19, 23, 36, 45, 48)
  AND supplier_id NOT IN (SELECT id FROM suppliers WHERE name LIKE '%77%')
GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3;
-- small orders
SELECT sum(price) / 7.0 FROM items i JOIN parts p ON p.id = i.part_id
  JOIN (SELECT part_id, 0.2 * avg(quantity) AS threshold FROM items GROUP BY 1) a ON a.part_id = p.id
WHERE brand = 'brand 23' AND size = 7 AND quantity < threshold;
-- large orders
SELECT c.name, o.id, placed_on, total, sum(quantity) FROM customers c, orders o, items i
WHERE o.id IN (SELECT order_id FROM items GROUP BY 1 HAVING sum(quantity) > 280) AND c.id = o.customer_id
  AND o.id = i.order_id
GROUP BY 1, 2, 3, 4 ORDER BY total DESC, 2 LIMIT 100;
-- alternatives with one join key
SELECT sum(price * (1 - discount)) FROM items i, parts p
WHERE p.id = i.part_id AND brand = 'brand 12' AND quantity BETWEEN 1 AND 11 AND size BETWEEN 1 AND 5
   OR p.id = i.part_id AND brand = 'brand 23' AND quantity BETWEEN 10 AND 20 AND size BETWEEN 1 AND 10
   OR p.id = i.part_id AND brand = 'brand 3' AND quantity BETWEEN 20 AND 30 AND size BETWEEN 1 AND 15;
-- waiting suppliers
SELECT s.name, count(*) FROM suppliers s, items a, orders o, countries n
WHERE s.id = a.supplier_id AND o.id = a.order_id AND status = 'A' AND a.received_on > a.promised_on
  AND EXISTS (SELECT * FROM items b WHERE b.order_id = a.order_id AND b.supplier_id <> a.supplier_id)
  AND NOT EXISTS (SELECT * FROM items c WHERE c.order_id = a.order_id AND c.supplier_id <> a.supplier_id
                                          AND c.received_on > c.promised_on)
  AND s.country_id = n.id AND n.name = 'country 20'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;
-- idle customers
SELECT substring(phone FROM 1 FOR 2), count(*), sum(balance) FROM customers c
WHERE substring(phone FROM 1 FOR 2) IN ('13', '31', '23', '29', '30', '18', '17')
  AND balance > (SELECT avg(balance) FROM customers WHERE balance > 0)
  AND NOT EXISTS (SELECT * FROM orders WHERE customer_id = c.id)
GROUP BY 1 ORDER BY 1;
-- latest orders
SELECT sum(total) FROM customers c,
  LATERAL (SELECT total FROM orders WHERE customer_id = c.id ORDER BY placed_on DESC, id LIMIT 3) o;
