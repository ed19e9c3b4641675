# Reviews

## Datagram copies, backup and installation

**Datagram copies: no fault found.** Each direction of each connection takes its key from the TLS exporter, under its own label, so a
reconnect or a restart has new keys. The nonce is the stream offset, which the encoder checks to increase. One offset, `delivered_offset_`,
decides what both TCP and the copies deliver, so a replayed block is dropped. A decoder holds at most 8 MiB. `datagram_fuzzer` ran
4.75 million inputs in 91 s under AddressSanitizer and UBSan without a finding. Shard headers are not authenticated: someone who sees a
stream ID can spoil its copies, which leaves the speed of TCP alone.

**Backup and import.** 31 SQLite files, written as Django, Rails and people write them, went through import and export and were compared.

| found | now |
| --- | --- |
| Import changed a generated column without a word: `p / q` of `NUMERIC` columns was 3 in the file and 3.5 afterwards. | Each generated value is compared, and a change beyond a double's rounding error is refused. |
| `restore --archive "" --until-index 999` succeeded at the backup's index, as after an unset shell variable. | Empty option values are refused. |
| The examples restored into `/var/lib/quorate`, but the unit runs on `/var/lib/quorate/NODE`, where the nodes would form an empty cluster. | The examples match the unit, and a node refuses an empty directory inside a data directory. |
| With the cluster file of `quorate dev`, `verify` and `backup` dialed the emulated addresses on the real network. | They join the first node's namespace, through a link beside the cluster file. A key in that file would stop earlier binaries. |
| `user_version` was dropped silently; a value over 64 MiB was refused without its table; `export --output DIR/` failed only after the copy. | Each has a message. |
| The `psql` command of `quorate init` broke on a directory name with a space. | It uses a relative path. |

Left as it is:

- Imported views, triggers and defaults take the dialect's meaning, which the import cannot compare. The manual says so.
- One restored voter and two empty ones form no cluster, which is safe, but log no reason. Two restored voters and one empty one form it.
- `quorate archive` accepts a directory that holds other files, such as a backup.
- A double-quoted string in a `DEFAULT`, which SQLite tolerates, is refused by the import.
