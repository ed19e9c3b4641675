# `backup --base` needed all files of the base

- Found by: an independent tester of the operator's tools (a model).
- Symptom: With only the base's manifest present, which the manual allows, the command reported a damaged backup.
- Cause: The one function that read a manifest also checked the size of each file.
- Fix: A backup reads the manifest alone. A restore still checks the files.
- Test: `test_increment_needs_only_the_manifest_of_its_base`.
