# A witness in volatile memory

**The problem.** After an outage with a site down, the nodes trusted their disks after 3 s. If another site had been rolled back, acknowledged writes were lost under default settings.
Turning that off alone would make every restart of all processes, with a site down, wait for an operator.

| option | verdict |
| --- | --- |
| A record on another disk | Rejected: a machine's image has it too. |
| The kernel's keyring, or System V shared memory | Rejected: containers and the unit's `PrivateIPC` drop them with the process. |
| A mapped file on a tmpfs | Chosen. It outlives the process, no disk image restores it, and a store costs no system call. |

## What it holds

The boot ID, the cluster ID, the incarnation and term, a hash of the durable state, and the last flushed position of the log. The driver stores it after the durable state is on disk, and before it acts on the core's output.
So it covers every vote that has left the node. A truncation lowers the position first, so that a crash in the middle of one does not look like a rollback.

My first draft had only the term and the vote. That misses a copy from before the node learned of a peer's restart, which is what keeps that peer's old votes from counting. A hash covers every field.
While a new durable state is being written, the witness accepts both hashes.

A witness that merely agrees proves nothing: after a reboot, the first run would write one for whatever disk it found, and the second would trust it. So it is *confirmed* only once the node has recovered, and stays so through restarts that agree.

| the disk | the node |
| --- | --- |
| agrees with a confirmed witness | may trust it, only where `trust_disks_after_outage = true` would |
| has a later incarnation, another cluster ID, or no confirmed witness | waits for its peers or for `trust-disk` |
| is older | counts it as a copy, and goes on above the witness's incarnation and term |
| is older, and lacks a flushed batch | has lost commits, so that even a sole voter waits |

A directory that was copied back file by file is known to be a copy anyway, and a cluster of such copies still starts: the manual offers that as a way to return to an earlier state.

## Why it is safe

A trusting node needs two things: replies from a quorum, and a disk with all of its own promises. The model has shown that for the operator's trust, whatever the peers' disks are. A confirmed witness that agrees gives the second,
as long as the node has run nowhere else. So only the node's own witness matters, and replies need not carry it. It serves no read before a read index, as before.

The node may have run elsewhere, or the machine's memory may have been restored with its disk. So the witness never ends [the wait of two voters](bugs/two-restarts-wait-for-a-site.md), and confirms nothing to a peer.
With those faults, the risk is that of the earlier default.

`consensus.pml` with `WITNESS` drops the excuse for a rollback during an outage, and holds: for three voters and two terms (5.6 million states), and for two sites of two voters and one term (7.6 million). It fails if a disk is trusted without a witness, or if the witness omits the log or the durable state.
Half of the simulator's runs use the default, without that excuse too. They roll volumes back with and without a reboot, and fail if an intact disk ever counts as old.

## The file

It is in systemd's `RuntimeDirectory`, since the unit's `RemoveIPC` empties `/dev/shm`, and otherwise in `/dev/shm`. Its name follows from the secret, the node's name and its peer address, not from the data directory's path:
a return to the directory that a node has moved away from is a rollback too. A starting node deletes the files of stopped nodes whose directories are gone. It allows an hour if only the data directory itself is missing,
as it is in the middle of a restore.

**Cost.** A reboot of all reachable machines with a site down now waits for `trust-disk`. So does a restart in containers that get a new `/dev/shm`.
