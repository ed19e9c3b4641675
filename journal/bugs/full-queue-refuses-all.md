# A full queue on the master refused every priority

- Found by: a developer (a model), by reading.
- Symptom: Once pipelines had filled the master's queue, as behind a long command, every other command got 53000, whatever its priority or connection.
- Cause: The queue had one byte count and one limit.
- Fix: Past the limit, each priority has two reserves of 1/16 of it: one for any command, and one for the first command of a connection.
- Cost: Accepted commands can take 11/8 of the limit. Each command updates two more counters.
- Tests: `src/execution/scheduler/full_queue_test.cc`.
