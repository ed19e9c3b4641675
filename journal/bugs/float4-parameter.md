# A large `float4` parameter changed its value

- Found by: an independent tester of clients and connectors (a model).
- Symptom: 1073741824 from `setFloat` was stored as 1073741800.
- Cause: The value went through its shortest text.
- Fix: An integral value is taken exactly. A fraction still goes by its shortest text: `REAL` columns hold doubles, and must return 0.1 for 0.1f.
- Cost: None.
- Test: `test_large_float4_parameter_keeps_its_value` in `tests/cluster/test_extended_protocol.py`.
