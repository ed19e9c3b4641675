# Logins

## Which state a password is checked against

A changed password must stop working at once, which needs a linearizable snapshot. But a node without a quorum should still serve
`session` reads, and applications reconnect at exactly such times.

| option | fault |
| --- | --- |
| always linearizable | no new connection to a node without a quorum |
| always local | an old password works at a lagging node, and that connection can then write |
| linearizable; after 1 s local, and checked again before a write, a linearizable read or a newer schema | an old password reads what a cut-off node already had |

The third was chosen at first. [It is a leak under default settings](bugs/old-password-without-quorum.md), so the first replaced it.

## Salts

A random salt would make each retry of `CREATE USER … WITH (request_id = …)` a different command, and so give 22023. The salt is instead
an HMAC of the user name under the cluster secret. The mock exchange for an unknown user gets the same salt, so it does not show who exists.

That salt never changed, so a table of guesses built for one stolen verifier served for every later password of the user. Now the HMAC covers the password too.

| option | verdict |
| --- | --- |
| a random salt, left out of the request's fingerprint | A retry with another password would pass as the same command. |
| an HMAC of the plain password | The salt is sent before authentication, so a holder of the cluster secret could test guesses at the speed of one HMAC. |
| **an HMAC of the password's PBKDF2 key** | Two key derivations for each new password. Logins cost the same. |

As with PostgreSQL, an observer who sees a salt change learns that the user exists. The test that an unknown and a known user have equal salts had to go.

## How subcommands authenticate a node

They rely on channel binding, so that they need no authority's certificate. libpq's `sslmode=require` silently becomes `verify-ca` when `~/.postgresql/root.crt`
exists, so they now name a path that cannot exist. RFC 5929 defines no binding for a signature without a hash function, which made Ed25519 fail.
`channel_binding=prefer` would let anyone in the path ask for the plain password, and `verify-ca` needs a root that the cluster file does not name. So the subcommand
drives `PQconnectPoll` itself, and checks the peer's certificate against `tls_certificate_file` between the handshake and the startup packet.
A node with an Ed448 key failed the TLS handshake itself. I did not find out why.

## Threads and buffers

TLS handshakes and SCRAM run on their own threads, at nice 5, and the socket moves to an I/O thread afterwards. Asio's TLS stream keeps
two 17 KiB buffers and a BIO pair for each connection (from its source), so the front end calls OpenSSL on the socket with
`SSL_MODE_RELEASE_BUFFERS`, and reads into one buffer a thread.

## Cost

One node on a heavily loaded machine, CPU time of the login threads, a P-256 certificate.

| login | CPU |
| --- | --- |
| plaintext | 0.7 ms |
| TLS | 5 to 6 ms, two thirds of it in libcrypto |

That host's OpenSSL configuration puts P-384 first among the key exchange groups, and the profile is mostly generic big-number
arithmetic; `openssl speed` gave 0.04 ms for an X25519 exchange. The front end follows the host's configuration and sets no groups.
Putting X25519 first on the server was tried with `openssl s_server -groups X25519:P-256:P-384:P-521 -serverpref`, and gains nothing: OpenSSL 3.0
accepts the client's key share if it is in the list at all, and a client on that host still got P-384. A client that offers X25519 first
already gets it from the front end. Dropping P-384 from the list would cost the other clients a round trip.
With 10,000 TLS connections open, the node's RSS was 23 KiB higher a connection. A psycopg client spent 14 ms of CPU a login.

## Ten thousand connections

`connections --rate 5000 --connections 3000` under `perf`, one run each at load averages of 100 to 160, with about 7,000 logins.

| key exchange | server, CPU time a login | generator |
| --- | --- | --- |
| P-384, which the host's configuration puts first | 3.4 ms | 4.2 ms |
| X25519 | 0.9 ms | 1.6 ms |

The generator now offers X25519 first, as OpenSSL does by default. That changes the benchmark, not the server: a client that prefers P-384 still costs the first row. The generator already cached its SCRAM keys, and
the certificate is P-256. Session resumption was not built, because libpq does not use it. The generator's 192 login threads had the priority of a node's threads, and now have nice 10.

With one command in flight on each connection, the generator spent about 80 µs a request, two thirds of it in the kernel. At 16,700 requests a second in a site, that is more than one thread has, so the scenario uses two a site.

The server's profile is flat, and half of it is the kernel. Asio called `epoll_ctl` and allocated a handler to wait again after each read, so the I/O threads now have their own level-triggered loop. A command costs
one `epoll_wait` at most, one read and one write. Sleeping between rounds was not built: at 40,000 a second a thread has an event about every 170 µs, so it would add more latency than it saves wake-ups.

The generator still lagged, with little CPU time used. Samples of its sending threads' `wchan` showed a futex wait 35% of the time during the logins, and stacks showed jemalloc: the program has one arena, and login
threads were preempted while they held its locks. With an arena for those threads, no sample had a futex wait. `connections --rate 10000 --seconds 3`, one run each at a load average of 150:

| login threads | generator's lag, p99 | all reconnect | p99 on established connections |
| --- | --- | --- | --- |
| shared arena | 390 ms | 19.3 s | 579 ms |
| separate arena | 108 ms | 11.1 s | 161 ms |

A node's two login threads share its arena in the same way. I left that: sessions would keep memory in an arena that the rest of the node cannot reuse.
