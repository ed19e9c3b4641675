# ActiveRecord lost a default that has an exponent

- Found by: an independent tester of clients and writes (a model).
- Symptom: The catalog showed `1.0e-05`, which Rails does not recognize.
- Cause: The literal's spelling was kept.
- Fix: It is printed in plain digits, as in PostgreSQL.
- Cost: None.
- Test: `tests/drivers/agreement/driver_catalog_queries.sql`.
