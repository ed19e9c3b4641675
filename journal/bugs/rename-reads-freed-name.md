# `ALTER TABLE` read a freed qualifier

- Found by: `make sanitize-address`, run by a developer (a model).
- Symptom: A heap use after free in `hasJoinedAlias`, while a view with a parenthesized join was checked. Release builds passed, since nothing reused the memory in time.
- Cause: Our [patch](rename-beside-parenthesized-join.md) of `lookupName` read `zTab` after SQLite had freed the expression that holds it.
- Fix: The patch compares the qualifier before that.
- Test: `ParenthesizedJoinSurvivesRenames`, under the address sanitizer.
