# An earlier release's crashed log was refused after a command was corrected

- Found by: Independent testers of the fixes for request IDs and for foreign keys (models).
- Symptom: After `SIGKILL`, the new release exited with "cannot reproduce the earlier release's log", and changed no data.
- Cause: Three corrections also applied to replayed commands, whose digests then differed. `ON UPDATE CASCADE` copied an equal key of another scale. A view that compares an integer with a double got a cast, and the digest of each later migration covers that text. The check of a retry's writes without an ID ran for 279b3df, which had none.
- Fix: Replayed commands keep the earlier behavior in these cases. Their digests must still match.
- Open: Any other correction can have this effect, since only the earlier release has all of its own behavior. Known cases are a view of 2843095 that calls `setval`, followed by a command that mixes definitions and writes, and a `DELETE` of 279b3df that also reaches one of its rows through a cascade. No fix was tried for them. A clean stop of the earlier release avoids the refusal.
- Test: `tests/upgrade/test_corrected_commands.py`, whose open cases are expected to fail.
