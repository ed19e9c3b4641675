"""Definitions from which release 279b3df erased a cast, or the trailing zeros of a constant."""

from support.recorded_answers import RecordedDatabase

ERASED_CASTS = RecordedDatabase(statements="""
CREATE TABLE items (code CHAR(8), cents INT4, quantity SMALLINT, discount NUMERIC(10,2), details JSONB, \
    packed BIGINT AS ((cents::bigint << 32) | quantity) STORED, \
    total BIGINT AS (cents::bigint * quantity) STORED, \
    shifted BIGINT AS (quantity::integer << 20) VIRTUAL, \
    is_european BOOLEAN AS (code::text LIKE '%-EU') STORED, \
    label TEXT AS (concat(code::text, '|')) STORED, \
    shown TEXT AS (coalesce(discount, 0.00)::text) STORED, \
    CHECK (cents::bigint * quantity < 1000000000000000))
CREATE UNIQUE INDEX items_by_shift ON items ((cents::bigint << 32))
INSERT INTO items (code, cents, quantity, details) VALUES ('A1-EU', 5000000, 1000, '{"a": 1}')
CREATE TABLE totals (total BIGINT, note TEXT)
CREATE TRIGGER add_total AFTER INSERT ON items BEGIN INSERT INTO totals VALUES \
    (new.cents::bigint * new.quantity, coalesce(new.discount, 0.00)); END
CREATE VIEW products AS SELECT cents::bigint * cents, -cents::bigint * quantity, abs(cents::bigint) * 1000, \
    coalesce(quantity::int4, 0) * 1000, max(cents::bigint) * 1000 FROM items GROUP BY cents, quantity
CREATE VIEW wide_items AS SELECT cents::bigint AS cents FROM items
CREATE VIEW squares AS SELECT cents * cents FROM wide_items
CREATE VIEW codes AS SELECT code::text AS code, concat(code::text, '|') AS label FROM items
CREATE VIEW european AS SELECT cents FROM items WHERE code::text LIKE '%-EU' AND code::varchar ~ 'EU$'
CREATE VIEW discounts AS SELECT coalesce(sum(discount), 0.00) AS a, coalesce(max(discount), 1.50) AS b, \
    coalesce(sum(discount * discount), 0.0000) AS c, coalesce(round(avg(discount), 1), 0.0) AS d, \
    coalesce((SELECT sum(discount) FROM items), 0.00) AS e FROM items
CREATE VIEW sums AS SELECT sum(discount) AS total FROM items
CREATE VIEW shown_sums AS SELECT coalesce(total, 0.00) FROM sums
CREATE VIEW choices AS SELECT CASE WHEN discount > 0 THEN discount ELSE 0.00 END AS a, \
    greatest(discount, 2.00) AS b, coalesce(discount, 0.00) + 1 AS c FROM items
CREATE VIEW united AS SELECT discount FROM items WHERE discount > 0 UNION ALL SELECT 0.00
CREATE VIEW documents AS SELECT details::text || '!' AS a, details::text LIKE '%a%' AS b, \
    details::text = 'none' AS c FROM items
CREATE TABLE regions (code CHAR(4), has_space BOOLEAN AS (code::text = 'EU ') STORED)
INSERT INTO regions VALUES ('EU')
""", queries="""
SELECT packed, total, shifted, is_european, label, shown FROM items
INSERT INTO items (code, cents, quantity) VALUES ('B-EU', 6000000, 2000) RETURNING packed, total, label, shown
INSERT INTO items (cents, quantity) VALUES (6000000, 2000); SELECT * FROM totals
INSERT INTO items (cents, quantity) VALUES (5000000, 1)
SELECT cents FROM items WHERE cents::bigint << 32 = 21474836480000000
SELECT * FROM products
SELECT * FROM squares
SELECT * FROM codes
SELECT * FROM european
SELECT * FROM discounts
SELECT * FROM shown_sums
SELECT * FROM choices
SELECT * FROM united
SELECT b, c, length(a) > 1 FROM documents
SELECT has_space FROM regions
""")

# Release 2843095 had only the jsonb_each of SQLite.
JSONB_EACH_PROCEDURES = RecordedDatabase(statements="""
CREATE TABLE tags (name TEXT, value TEXT)
CREATE PROCEDURE add_tags(j JSONB) AS $$ INSERT INTO tags SELECT key, value FROM jsonb_each(:j) $$
CREATE PROCEDURE list_tags(j JSONB) AS \
    'SELECT a.key, b.key, ''it''''s'' FROM JSONB_EACH(coalesce(:j, ''{}'')) a, jsonb_each(:j, ''$.b'') b'
""", queries="""
CALL add_tags('{"a": true, "b": "x"}'); SELECT * FROM tags ORDER BY name
CALL list_tags('{"b": {"c": 1}}')
""")
