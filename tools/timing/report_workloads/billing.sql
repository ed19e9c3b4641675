-- A subscription business with a double-entry ledger, as an ORM would create it: UUID and serial keys, an index on
-- most foreign keys, and customers of very different sizes.
CREATE TABLE plans (code VARCHAR(20) PRIMARY KEY, tier TEXT NOT NULL, monthly_price NUMERIC(10,2) NOT NULL);
CREATE TABLE companies (id UUID PRIMARY KEY, name TEXT NOT NULL, country CHAR(2), signed_up_at TIMESTAMPTZ NOT NULL,
                        settings JSONB, is_active BOOLEAN NOT NULL);
CREATE TABLE subscriptions (id BIGSERIAL PRIMARY KEY, company_id UUID NOT NULL REFERENCES companies,
                            plan_code VARCHAR(20) NOT NULL REFERENCES plans, seats INT, starts_on DATE, ends_on DATE);
CREATE TABLE invoices (id BIGSERIAL PRIMARY KEY, company_id UUID NOT NULL REFERENCES companies, number TEXT UNIQUE,
                       status TEXT NOT NULL, currency CHAR(3), issued_at TIMESTAMPTZ, due_on DATE, total NUMERIC(19,4));
CREATE TABLE receipts (id BIGSERIAL PRIMARY KEY, invoice_id BIGINT REFERENCES invoices, method TEXT, memo TEXT,
                       amount NUMERIC(19,4), received_at TIMESTAMPTZ);
CREATE TABLE accounts (id SERIAL PRIMARY KEY, parent_id INT, name TEXT, class TEXT);
CREATE TABLE postings (id BIGSERIAL PRIMARY KEY, invoice_id BIGINT, account_id INT NOT NULL REFERENCES accounts,
                       debit NUMERIC(14,2), credit NUMERIC(14,2), posted_at TIMESTAMPTZ);
CREATE TABLE rates (currency CHAR(3), day DATE, rate NUMERIC(12,6), PRIMARY KEY (currency, day));
INSERT INTO plans SELECT 'plan-' || i, 'tier ' || i % 4, 9.99 + i * 5 FROM generate_series(0, 19) i;
INSERT INTO companies
  SELECT md5(i::text)::uuid, 'Company ' || i, chr(65 + i % 5) || chr(65 + i % 7), TIMESTAMPTZ '2023-01-01Z' + i * 7919 % 700 * INTERVAL '1 day',
         jsonb_build_object('channel', 'channel ' || i % 6, 'autopay', i % 3 = 0), i % 10 > 0
  FROM generate_series(0, 100 * :scale - 1) i;
INSERT INTO subscriptions
  SELECT i, md5((h % (100 * :scale))::text)::uuid, 'plan-' || h / 7 % 20, 1 + h / 11 % 50, DATE '2023-01-01' + h / 13 % 700,
         CASE WHEN i % 3 = 0 THEN DATE '2023-02-01' + h / 13 % 700 + h / 17 % 300 END
  FROM (SELECT i, abs(hashtext('s' || i)) AS h FROM generate_series(1, 200 * :scale) i) s;
INSERT INTO invoices
  SELECT i, md5((h % (1 + h / 7 % (100 * :scale)))::text)::uuid, 'INV-' || i, (ARRAY['paid', 'paid', 'paid', 'paid', 'open', 'void'])[1 + h / 11 % 6],
         (ARRAY['USD', 'EUR', 'GBP'])[1 + h / 13 % 3], TIMESTAMPTZ '2024-01-01Z' + i * 1000 / :scale * INTERVAL '30 seconds',
         DATE '2024-01-31' + i * 35 / (100 * :scale), h / 17 % 500000 / 100.0
  FROM (SELECT i, abs(hashtext('i' || i)) AS h FROM generate_series(1, 2000 * :scale) i) s;
INSERT INTO receipts
  SELECT id * 2 + part, CASE WHEN id % 20 > 0 THEN id END, 'method ' || id % 4, 'Payment for ' || number, round(total / (1 + id % 2), 2),
         issued_at + id * 31 % 60 * INTERVAL '1 day'
  FROM invoices, generate_series(0, (id % 2)::int) part WHERE status = 'paid';
INSERT INTO accounts SELECT i, nullif(i / 5, 0), 'Account ' || i, 'class ' || i % 5 FROM generate_series(1, 300) i;
INSERT INTO postings
  SELECT id * 4 + n, id, 1 + abs(hashtext(id || '/' || n)) % 300, CASE WHEN n < 2 THEN total / 2 ELSE 0 END,
         CASE WHEN n >= 2 THEN total / 2 ELSE 0 END, issued_at
  FROM invoices, generate_series(0, 3) n ORDER BY 1;
INSERT INTO rates SELECT c, DATE '2024-01-01' + d, 1 + d % 97 / 1000.0
  FROM unnest(ARRAY['USD', 'EUR', 'GBP']) c, generate_series(0, 800) d;
CREATE INDEX ON subscriptions (company_id);
CREATE INDEX ON invoices (company_id);
CREATE INDEX ON invoices (status);
CREATE INDEX ON receipts (invoice_id);
CREATE INDEX ON postings (account_id, posted_at);

-- trial balance
SELECT a.id, a.name, sum(debit), sum(credit) FROM accounts a JOIN postings p ON p.account_id = a.id GROUP BY 1, 2 ORDER BY 1;
-- income statement
SELECT class, date_trunc('quarter', posted_at), sum(credit - debit) FROM postings p JOIN accounts a ON a.id = account_id
WHERE posted_at >= '2025-01-01' AND class IN ('class 1', 'class 2') GROUP BY 1, 2 ORDER BY 1, 2;
-- account tree
WITH RECURSIVE tree AS (SELECT id, id AS root FROM accounts WHERE parent_id IS NULL
                        UNION ALL SELECT a.id, root FROM accounts a JOIN tree t ON a.parent_id = t.id)
SELECT root, sum(debit) FROM tree JOIN postings ON account_id = tree.id GROUP BY 1 ORDER BY 1;
-- unbalanced invoices
SELECT count(*) FROM (SELECT i.id FROM invoices i JOIN postings p ON p.invoice_id = i.id
                      GROUP BY i.id HAVING sum(debit) <> i.total) s;
-- receivables by age
SELECT c.name, sum(total) FILTER (WHERE due_on >= '2025-10-01'), sum(total) FILTER (WHERE due_on < '2025-10-01') AS late
FROM companies c JOIN invoices i ON i.company_id = c.id WHERE status = 'open' GROUP BY c.id ORDER BY late DESC NULLS LAST, 1 LIMIT 50;
-- outstanding amounts
SELECT count(*), sum(total - paid) FROM (SELECT i.total, coalesce(sum(r.amount), 0) AS paid FROM invoices i
                                         LEFT JOIN receipts r ON r.invoice_id = i.id GROUP BY i.id) s WHERE paid < total;
-- revenue in one currency
SELECT to_char(issued_at, 'YYYY-MM'), round(sum(total * rate), 2) FROM invoices i
  JOIN rates x ON x.currency = i.currency AND x.day = i.issued_at::date WHERE status <> 'void' GROUP BY 1 ORDER BY 1;
-- revenue by country
SELECT country, currency, count(*), sum(total) FROM invoices i JOIN companies c ON c.id = company_id
WHERE is_active GROUP BY 1, 2 ORDER BY 1, 2;
-- recurring revenue
SELECT m, tier, sum(seats * monthly_price) FROM generate_series(DATE '2024-01-01', DATE '2024-12-01', INTERVAL '1 month') m
  JOIN subscriptions s ON starts_on <= m AND (ends_on IS NULL OR ends_on > m) JOIN plans p ON p.code = plan_code
GROUP BY 1, 2 ORDER BY 1, 2;
-- cohorts
SELECT date_trunc('quarter', signed_up_at), date_trunc('quarter', issued_at), count(DISTINCT c.id)
FROM companies c JOIN invoices i ON i.company_id = c.id GROUP BY 1, 2 ORDER BY 1, 2;
-- days to pay
SELECT method, avg(received_at::date - issued_at::date), max(amount) FROM receipts r JOIN invoices i ON i.id = invoice_id
GROUP BY 1 ORDER BY 1;
-- unassigned receipts
SELECT count(*), sum(r.amount) FROM receipts r JOIN invoices i ON i.number = split_part(memo, ' ', 3) WHERE r.invoice_id IS NULL;
-- receipts by amount
SELECT count(*) FROM receipts r JOIN invoices i ON i.total = r.amount AND i.status = 'open' WHERE r.method = 'method 0';
-- churned companies
SELECT count(*) FROM companies c WHERE EXISTS (SELECT 1 FROM invoices WHERE company_id = c.id AND issued_at < '2025-01-01')
  AND NOT EXISTS (SELECT 1 FROM subscriptions WHERE company_id = c.id AND ends_on IS NULL);
-- channels
SELECT settings ->> 'channel', count(DISTINCT c.id), sum(amount) FROM companies c JOIN invoices i ON i.company_id = c.id
  JOIN receipts r ON r.invoice_id = i.id WHERE (settings ->> 'autopay')::boolean GROUP BY 1 ORDER BY 1;
-- statement of one country
SELECT a.class, sum(debit), sum(credit) FROM companies c JOIN invoices i ON i.company_id = c.id
  JOIN postings p ON p.invoice_id = i.id JOIN accounts a ON a.id = account_id WHERE country = 'BC' GROUP BY 1 ORDER BY 1;
-- latest invoices
SELECT sum(total) FROM (SELECT DISTINCT ON (company_id) total FROM invoices ORDER BY company_id, issued_at DESC) s;
-- largest by country
SELECT country, name, revenue FROM (SELECT country, name, sum(total) AS revenue, rank() OVER (PARTITION BY country ORDER BY sum(total) DESC) AS n
                                    FROM companies c JOIN invoices ON company_id = c.id GROUP BY c.id) s WHERE n <= 2 ORDER BY 1, 3, 2;
-- running balance of a class
SELECT max(balance) FROM (SELECT sum(debit - credit) OVER (PARTITION BY account_id ORDER BY posted_at, p.id) AS balance
                          FROM postings p JOIN accounts a ON a.id = account_id WHERE class = 'class 3') s;
-- company list
SELECT name, (SELECT count(*) FROM invoices WHERE company_id = c.id AND status = 'open'),
       (SELECT sum(seats) FROM subscriptions WHERE company_id = c.id)
FROM companies c WHERE country LIKE 'A%' ORDER BY 2 DESC, 1 LIMIT 100;
-- invoices of a tier
SELECT count(*), sum(total) FROM invoices
WHERE company_id IN (SELECT company_id FROM subscriptions JOIN plans ON code = plan_code WHERE tier = 'tier 1');
-- billed against received
WITH billed AS (SELECT issued_at::date AS day, sum(total) AS total FROM invoices GROUP BY 1),
     received AS (SELECT received_at::date AS day, sum(amount) AS total FROM receipts GROUP BY 1)
SELECT day, b.total, r.total FROM billed b FULL JOIN received r USING (day) ORDER BY 1;
