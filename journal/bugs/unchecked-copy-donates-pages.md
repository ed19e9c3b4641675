# A damaged page was repaired with an old page of an unchecked copy

- Found by: an independent tester of storage (a model), in random runs with copies and damage under load.
- Symptom: A node with a damaged page, beside a node that had started on a file copy, returned a wrong sum from then on. A second node later did too.
- Cause: The copy donated pages before [its check](copy-keeps-older-pages.md). The repaired node was no copy, so it could also confirm the old page.
- Fix: A copy donates no page until its check has a verdict. After one, it donates all but the wrong pages, so that several copies can correct each other. A page that matches the damaged page's checksum is still taken.
- Cost: If only unchecked copies have a page whose trailer is damaged too, its repair waits for their checks.
- Test: `test_damaged_page_is_not_repaired_from_an_unchecked_copy`.
