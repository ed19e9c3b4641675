# The example service never answered while its node was paused

- Found by: an independent tester of clients and connectors (a model).
- Symptom: A request got no reply in 60 s, while the other sites committed.
- Cause: The kernel of a stopped process answers keepalives, and no timeout covered a statement.
- Fix: A timer shuts the socket down, which leads to the usual failover.
- Cost: One timer thread for each request.
- Test: `test_paused_node_is_left_for_another` in `tests/examples`.
