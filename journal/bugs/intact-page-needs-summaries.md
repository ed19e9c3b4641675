# A stalled node took over damage although it had the page intact

- Found by: a review of the known issues (a model).
- Symptom: All nodes ended up with the page damaged, and the only intact copy was in `damaged/`.
- Cause: Only the summaries could prove that two nodes have the same version of a page. They cannot after an upgrade, a compared snapshot or a large merge.
- Fix: A damaged page mostly keeps its trailer. A repair or a transfer now takes any node's page of that number whose contents give the trailer's checksum.
- Cost: One more round trip for a page that no summary vouches for, and a new peer request.
- What remains: Damage that includes the trailer leaves no proof. Equal contents alone are none: a zeroed sector equals an earlier page of zeros. Blocks of records are not merged between nodes.
- Test: `test_page_is_taken_from_a_node_whose_summaries_cannot_vouch_for_it` in `tests/cluster/test_repair_interactions.py`.
