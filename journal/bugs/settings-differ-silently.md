# Two settings differed silently from PostgreSQL's

- Found by: an independent tester of the drivers (a model).
- Symptom: After `SET LOCAL app.x` and `COMMIT`, `current_setting('app.x', true)` was NULL instead of empty. `SET DateStyle = 'ISO, DMY'` showed MDY.
- Cause: A custom setting's name was stored only with its transactional value. `DateStyle` took any text that contained "iso" for the default.
- Fix: The session keeps the custom names that it has set. `DateStyle` is parsed, and keeps its field order.
- Regression: A second tester (a model) found that words in double quotes were refused in `DateStyle`. They are accepted again.
- Cost: A connection gets 54000 past 16 KiB of distinct custom names.
- Test: `test_custom_setting_stays_defined` and `test_date_style_keeps_its_field_order` in `tests/cluster/test_session_state.py`.
