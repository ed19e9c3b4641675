# Keys for backups and monitoring, and reads at an isolated node

Three defaults leaked. Every backup host held the peer secret, with which it could join as a node and change all data. HTTP showed the
topology and the metrics to anyone. A dropped user could read at a node that was cut off, for as long as the partition lasted.
An earlier entry argued that the first had no fix, because a tool cannot be told from an empty node. That was wrong: it can hold another key.

## Backups

| option | why not, or why |
| --- | --- |
| Tools log in with the `admin` password | That password can change all data too. |
| A second secret in the cluster file | Each node needs one more file, and an upgraded cluster has none. |
| A key derived from the secret by HMAC | Chosen. Nodes need no new file, and rotation covers it through `accepted_secret_file`. It cannot be revoked without rotating the secret. |

The TLS identity tells the node which key a client has proved. Such a client gets only the snapshot channel. A node's ID is an XXH3 hash of
its name and address, which a client chooses freely, so these clients get IDs of another parity and cannot take over a member's links.

The peer secret still copies the database. It now lies only on the nodes, which hold that data anyway.

## HTTP

The token is derived in the same way, so nodes and `quorate status` compute it, and the five files of a node stay five.
Requests from loopback need none, as loopback clients of SQL need no TLS: that keeps `quorate dev` and SSH tunnels as easy as before. A
local reverse proxy would turn every client into a local one, so a forwarding header ends the exemption.
`allow_plaintext_clients` already declares the network trusted, so it is the default of `allow_anonymous_monitoring`.

## Isolated nodes

| option | why not, or why |
| --- | --- |
| Refuse logins without a quorum | Open connections of the dropped user go on reading, and a short outage refuses every new connection. |
| Refuse all reads after a time without a master | Chosen, with 30 s. It covers open connections, outlasts elections and restarts, and bounds how stale a `session` read can be. |

The limit uses the node's monotonic clock, and no promise about data depends on it.
