# Many small results of one query were not counted

- Found by: an independent tester of limits (a model).
- Symptom: 30,000 `SELECT *` without rows, or 30,000 `SHOW`, in one query took a node with a limit of 512 MiB past 1,100 MiB.
- Cause: a result's columns counted nowhere, its values only while their statement ran, and the results of session statements not at all. Each transaction of a simple query also rendered its replies without waiting for the client.
- Fix: columns and values count as working memory until they are rendered, session results count in the share of connections, and a query waits while 1 MiB of its replies is unsent.
- Cost: such queries get 54000.
- Test: `tests/cluster/test_held_memory.py`.
