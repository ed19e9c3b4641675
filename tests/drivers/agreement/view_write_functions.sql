-- expect: answer
CREATE FUNCTION first_user() RETURNS bigint LANGUAGE sql AS 'SELECT min(id) FROM users'; CREATE VIEW v AS SELECT * FROM expenses WHERE user_id IN (SELECT id FROM users WHERE is_active); UPDATE v SET cents = first_user(); INSERT INTO v (id, user_id) VALUES (901, first_user()), (902, first_user()) RETURNING id, first_user(); DELETE FROM v WHERE user_id = first_user(); SELECT id, user_id, cents FROM expenses;
CREATE FUNCTION next_cents() RETURNS bigint LANGUAGE sql AS 'SELECT max(cents) + 1 FROM expenses'; CREATE VIEW v AS SELECT id, cents FROM expenses WHERE id > 0; UPDATE v SET cents = next_cents() WHERE id = 1 RETURNING cents;

-- expect: answer or refusal
CREATE FUNCTION next_cents() RETURNS bigint LANGUAGE sql AS 'SELECT max(cents) + 1 FROM expenses'; CREATE VIEW v AS SELECT user_id AS id, cents FROM expenses; UPDATE v SET cents = next_cents() WHERE id = 2 RETURNING cents;
CREATE VIEW v AS SELECT id, cents FROM expenses; CREATE VIEW outer_view AS SELECT * FROM v; CREATE FUNCTION next_cents() RETURNS bigint LANGUAGE sql AS 'SELECT max(cents) + 1 FROM v'; UPDATE outer_view SET cents = next_cents() RETURNING cents;
