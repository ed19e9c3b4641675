# A sole voter served an older state after it lost the end of its log

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: With its newest segment deleted or emptied, or its last frames zeroed, a single node served 0 to 99 of 100 acknowledged rows without a warning.
- Cause: Nothing outside the newest segment recorded its ID or length, so the loss looked like a torn write.
- Fix: After each flush, and before the acknowledgement, the log writes its end to the file `log/end`. Recovery reports a shorter log as damage. The file is flushed once a second, so a disk that loses flushed frames in a power loss can still hide the last second. A second flush for each batch would close that gap, and double the commit's disk time.
- Cost: One buffered write of 24 bytes for each flush of the log, and one background flush a second; not measured.
- Test: `test_sole_voter_waits_after_losing_the_end_of_its_log` in `tests/cluster/test_untrusted_files.py`; `ReportsALostLastFrame` and the next test in `log_test.cc`.
