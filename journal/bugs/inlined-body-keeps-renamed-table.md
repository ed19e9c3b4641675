# A view kept the old table of a function whose body is a string

- Found by: Independent testers of applications and of schema changes (models).
- Symptom: After `rates` was renamed and replaced, `get_rate()` gave 16, and a view that only calls it gave 19. A default went on drawing from a renamed sequence.
- Cause: The stored translation holds the inlined body, and follows renames. Such a body must find its names at each call.
- Fix: After a statement that creates or alters an object whose name such a body has, `refresh_string_bodies` translates the views, triggers and defaults that call it again.
- Rejected: Refusing the rename would stop the usual migration, which renames a table and then replaces the function.
- Cost: While the body names a missing object, those definitions keep the renamed one, where PostgreSQL gives an error. Dropping the table still needs `CASCADE`.
- Test: `tests/drivers/agreement/dependent_definitions.sql`.
