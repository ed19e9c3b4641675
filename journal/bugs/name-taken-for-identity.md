# A removed node rejoined as the member that had taken its name

**Found by** an independent tester of replication (a model).

**Symptom.** Two nodes were removed and added again on new hosts. When the old hosts returned, both pairs voted as the same members, and in a partition two masters committed.

**Cause.** A node's ID was the hash of its name, in the transport and in consensus.

**Fix.** The ID hashes the name and the peer address, which the hello now carries. The old process is then another node, with its own links, incarnations and votes.
IDs in stored membership records are recomputed when they are read. A sole voter cannot be removed, so it takes its address from its cluster file.
Refusing a wrong address in the transport alone was rejected: a node with an outdated membership would refuse the real member.

**Cost.** A node whose cluster file gives it another `peer_address` than the membership no longer takes part; it says so.
Two running processes with one name and one address, as after a DNS change during a partition, remain indistinguishable.

**Test.** `test_identity.py`: `test_removed_node_does_not_act_as_the_member_that_took_its_name`, `test_sole_voter_moves_to_another_address_and_grows`; `TransportTest.NamesakeAtAnotherAddressDoesNotReplaceALink`.
The simulator adds second machines for a name.
