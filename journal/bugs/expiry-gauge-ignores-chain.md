# The expiry gauge ignored intermediate certificates

- Found by: an independent tester of the operator's tools (a model).
- Symptom: With an intermediate certificate that expired in 10 days, the gauge said 300.
- Cause: `get_expiry_time` read only the first certificate of the file.
- Fix: It returns the earliest expiry time of all.
- Test: `test_expiry_gauge_reports_the_earliest_certificate_of_a_chain`.
