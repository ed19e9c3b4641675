CREATE TABLE t(id INT PRIMARY KEY,i BIGINT, n NUMERIC(12,2), r FLOAT8, s TEXT, c VARCHAR(3), b BOOLEAN, d DATE, ts TIMESTAMP, z TIMESTAMPTZ, u UUID, j JSONB, y BYTEA, tm TIME);
CREATE TABLE w(id INT UNIQUE,i BIGINT, n NUMERIC(12,2), r FLOAT8, s TEXT, c VARCHAR(3), b BOOLEAN, d DATE, ts TIMESTAMP, z TIMESTAMPTZ, u UUID, j JSONB, y BYTEA, tm TIME,k TEXT DEFAULT 'a', kn NUMERIC(5,2) DEFAULT 1);
INSERT INTO t VALUES
  (1,7,19.99,2.5,'Hello','ab',true,'2026-04-15','2026-04-15 23:30:00.25','2026-04-15 23:30-04','a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11','{"a": 1, "f": true, "s": "x", "x": [1, 2], "a.b": 5}','\x00ff','09:30:00.5'),
  (2,-15,0.10,100,'world','',false,'2024-01-31','2024-01-31','2024-01-31',NULL,'{}','','23:00'),
  (3,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL),
  (4,100,-5.50,0.30000000000000004,'é',NULL,true,NULL,NULL,NULL,NULL,NULL,NULL,NULL);

CREATE TABLE users (id BIGINT PRIMARY KEY, email TEXT NOT NULL, name VARCHAR(40), manager_id BIGINT REFERENCES users,
  is_active BOOLEAN NOT NULL DEFAULT true, budget NUMERIC(12,2) CHECK (budget >= 0), joined_on DATE);
CREATE UNIQUE INDEX users_by_email ON users (lower(email));
CREATE TABLE reports (id BIGINT PRIMARY KEY, user_id BIGINT NOT NULL REFERENCES users ON DELETE CASCADE, title TEXT,
  status VARCHAR(12) NOT NULL DEFAULT 'draft', submitted_at TIMESTAMP, approved_at TIMESTAMPTZ, version INTEGER NOT NULL DEFAULT 0,
  UNIQUE (user_id, title));
CREATE TABLE expenses (id INTEGER PRIMARY KEY, report_id BIGINT REFERENCES reports ON DELETE CASCADE, user_id BIGINT, merchant TEXT,
  category TEXT, cents BIGINT, quantity INTEGER DEFAULT 1, amount NUMERIC(12,2), currency VARCHAR(3) DEFAULT 'USD', miles DOUBLE PRECISION,
  day DATE, spent_at TIMESTAMPTZ, details JSONB);
CREATE INDEX expenses_by_time ON expenses (user_id, spent_at);
CREATE INDEX expenses_by_amount ON expenses (amount);
CREATE INDEX expenses_by_merchant ON expenses (merchant);
CREATE TABLE rates (currency VARCHAR(3) PRIMARY KEY, rate NUMERIC(10,6) NOT NULL);
CREATE VIEW report_totals AS SELECT r.id, r.user_id, count(e.id) AS item_count, sum(e.cents) AS cents, coalesce(sum(e.amount), 0) AS total
  FROM reports r LEFT JOIN expenses e ON e.report_id = r.id GROUP BY r.id;
INSERT INTO users VALUES
  (1, 'owner@example.com', 'Owner', NULL, true, 5000, '2020-02-29'),
  (2, 'Équipe@example.com', 'Équipe Sud', 1, true, 1200.50, '2023-12-31'),
  (3, 'sales_1@example.org', ' sales one ', 1, false, 0, '2024-06-15'),
  (4, 'audit@example.org', NULL, 2, true, NULL, NULL);
INSERT INTO reports VALUES
  (10, 1, 'Q4 travel', 'approved', '2025-01-02 09:00', '2025-01-05 03:30+00', 3),
  (11, 2, 'Offsite', 'approved', '2025-03-10 17:45:10.5', '2025-03-31 23:30+00', 1),
  (12, 2, 'Supplies', 'submitted', '2025-11-03 08:00', NULL, 0),
  (13, 3, NULL, 'draft', NULL, NULL, 0);
INSERT INTO expenses VALUES
  (1, 10, 1, 'Amazon', 'office', 1250, 1, 12.50, 'USD', NULL, '2024-12-31', '2025-01-01 03:00+00', '{"billable": true, "project": 9, "tags": ["a", "b"]}'),
  (2, 10, 1, 'AMAZON MKTP', 'office', 170, 3, 1.70, 'USD', NULL, '2025-01-01', '2025-01-01 05:00+00', '{"billable": false, "project": 10}'),
  (3, 10, 1, 'SQ_Café', 'meals', 1999, 2, 19.99, 'EUR', NULL, '2025-01-31', '2025-01-31 23:59:59.999999+00', '{"caf\u00e9": 1, "tip": 2.50}'),
  (4, 11, 2, 'SQ Taxi', 'travel', 4505, 1, 45.05, 'USD', 12.5, '2025-03-09', '2025-03-09 06:30+00', '{"project": 100, "client": {"name": "Acme", "id": "007"}}'),
  (5, 11, 2, 'Hôtel 100%', 'travel', 33333, 3, 333.33, 'EUR', 0.25, '2025-03-09', '2025-03-09 07:30+00', '{"billable": "true", "note": null}'),
  (6, 12, 2, 'amazon', NULL, -1250, 0, -12.50, 'USD', NULL, '2025-11-02', '2025-11-02 05:30+00', '{}'),
  (7, 12, 2, '9', 'office', 5, 7, 0.05, 'JPY', 100, '2025-11-02', '2025-11-02 06:30+00', NULL),
  (8, NULL, 3, '10', 'meals', 1250, 1, 12.50, 'GBP', 2.5, '2024-02-29', '2024-02-29 12:00+00', '{"project":10,"billable":false}'),
  (9, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO rates VALUES ('USD', 1), ('EUR', 1.083500), ('JPY', 0.006712), ('CHF', 1.125);
