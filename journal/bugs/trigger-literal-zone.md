# A literal in a trigger kept the zone of CREATE TRIGGER

- Found by: an independent tester of SQL (a model).
- Symptom: In a trigger that was created in UTC, `new.filed_at >= '2026-04-16'` was true for 22:00 on April 15 in the writer's zone, New York. The same condition in the writer's statement was false.
- Cause: The translation converted each literal of a definition to UTC at once. That is PostgreSQL's rule for views and defaults, but it parses a trigger's function in the session that fires it.
- Fix: In a trigger's body, a literal whose value depends on the zone is validated at creation and converted at run time. The `WHEN` clause, the predicate of `ON CONFLICT`, and triggers from an import or an earlier release keep a fixed instant.
- Cost: Such a trigger now calls a function of Quorate, as one with a cast does, so `export` cannot keep it.
- Test: `test_literal_in_a_trigger_body_has_the_zone_of_the_writer` in `tests/drivers/test_time_zones.py`.
