# A node and its copy outvoted the last correct node

- Found by: an independent tester.
- Symptom: Of three nodes, b1 had a changed row under a valid checksum. c1 was replaced, and received its snapshot from b1. Within 50 s, verification repaired a1 from them, and the correct row was gone from all nodes.
- Cause: Verification counted each node that answered as an independent witness.
- Fix: An installed snapshot has the marker `state/is_unconfirmed_copy`. Such a node counts among the nodes that answer, but toward no majority. It removes the marker after a pass in which two peers agreed with it on every part.
  An in-place repair copies single pages without a marker, and nodes can also be wrong alike. So an outvoted node first saves its pages or records in `damaged/`.
- Rejected: requiring three agreeing peers, which ends all automatic repair on three nodes.
- Cost: A confirming pass reads two peers instead of one. On three nodes, a difference is only reported while one of the other two is unconfirmed. One failed comparison defers the confirmation to the next pass.
- Tests: `test_node_and_its_copy_do_not_outvote_the_last_correct_node`, `test_repaired_node_outvotes_others_again_after_a_pass` and `test_outvoted_records_are_saved_before_their_repair` in `tests/backup/test_verify.py`.
