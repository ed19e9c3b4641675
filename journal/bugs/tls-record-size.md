# psycopg hung over TLS

- **Found by:** an independent tester of drivers and the protocol (a model).
- **Symptom:** with libpq 15, `execute` never returned for replies of certain sizes, such as 13 rows of 5,000 characters.
- **Cause:** the node sent TLS records of 16 KiB. libpq guarantees only 8 KiB of room for a read, so the end of the last record stayed in
  OpenSSL's buffer while psycopg waited on the empty socket. PostgreSQL hides this by sending 8 KiB at a time.
- **Fix:** `SSL_CTX_set_max_send_fragment` limits records to 8 KiB. Large replies take twice as many records; the cost was not measured.
- **Test:** `test_psycopg_receives_replies_of_many_records` in `tests/cluster/test_tls.py`.
