# Patching SQLite

Fifteen cases of wrong answers came from SQLite 3.53.4 itself.

| option | why not, or why |
| --- | --- |
| A later SQLite | 3.54.1 passed seven of the fifteen, and Debian does not have it. |
| Turning optimizations off | All bits together left eight cases, and some make keyed joins scan. |
| Rewriting statements in the translator | Each rewrite costs an index, and misses the forms that SQLite builds itself from views. |
| Patches | Chosen: eleven small ones and one compile-time option. |

Debian's source changes over time, and a patch can then fail to apply because the defect was corrected, or because its code moved.
The text cannot tell these apart. So each patch carries SQL that shows its defect, and the build runs all of it on the result, whether or not
the patch applied. All eleven checks fail on unpatched 3.53.4. If a later version moves a defect without correcting it, the build stops
and names the patch: wrong answers would be worse. No later version was available to try.

## Pinning the source

The rule above let two builds of one commit differ, and peers compared only SQLite's source ID, which patches leave unchanged. So builds with
different patches could join one cluster and diverge, and a build with a later SQLite could not join at all.

The source is now pinned by version and source ID, every patch must apply without fuzz, and peers compare a hash of the patched file.
One of the 52 patches had been applying only with fuzz. Committing the amalgamation (9 MB) was rejected. Debian drops a version once it has
a later one, so the script then downloads from SQLite's site; that path is tested only against a stand-in for `curl`.

## Hunks that match twice

A new patch moved 150 lines, and a hunk of a later one then applied, with no fuzz, to another opcode with the same two lines of context.
Only a compiler error showed it. Six patches had such hunks. They now have more context, and a test requires each hunk to match one position.
