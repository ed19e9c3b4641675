# Secret files stayed readable by all users

**Found by** the developers (models), who listed it with two limits of the trust model.

**Symptom.** With mode 644 on the peer secret, the password or the TLS key, a node only logged a warning. `quorate init` and `quorate dev` write private files, so it took files written by hand.

**Fix.** A starting node removes the other users' permissions, and says so. Refusing to start was rejected: the interface sets no condition on the mode, and files written under the usual umask must work.

**Cost.** Another user who relied on that access needs the file's group. A node cannot change another owner's file or a read-only mount, and then refuses to start; at first it only warned. Nothing can undo an earlier read.

**Test.** `test_world_readable_secrets_get_one_warning` and `test_node_does_not_start_with_a_secret_that_stays_world_readable`.

## What is inherent

**The peer secret alone can copy the database.** A node with an empty directory must receive all data, and the interface makes the secret the one credential of peer links. So its holder cannot be told from such a node.
Also requiring the admin password would add nothing on a host, where both files lie side by side. It would lock nodes out, since that file holds only the first password and need not be current.
Expected to fail: `test_peer_secret_alone_cannot_copy_the_database`.

**HTTP has no login,** because the interface requires that of `/status`. The server answers only `GET` and `HEAD`, no route changes state, and `/cluster` contacts only the members' addresses.
`test_endpoints_show_no_data_statement_or_secret` checks that no reply has a value, SQL text or a credential. Names, sites, indexes and counters are visible.
