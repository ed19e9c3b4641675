# A cast of CHAR(n) to BYTEA or JSON dropped the padding

- Found by: the differential tester, once it generated `CHAR(n)`.
- Symptom: `'a'::char(3)::bytea` gave `\x61`; PostgreSQL gives `\x612020`. A padded `UUID` was accepted.
- Cause: A `CHAR(n)` is held without its padding. PostgreSQL drops it only in a cast to text, and casts to other types through the padded output.
- Fix: The resolver restores the padding before a cast to `BYTEA`, `JSON` or `UUID`. The input of the other types ignores spaces.
  A first attempt in the conversion function failed, because the length is not known there.
- Test: `tests/drivers/agreement/generated.sql`.
