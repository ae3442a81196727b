# A split gave a retained snapshot values from after its timestamp

Found by reading, and then reproduced on RocksDB by `RetainedValuesTest`: 6 of 20 keys had the later value.

A checkpoint between a snapshot's start and its completion stores values that are too late, and the completion replaces
them. A split before the next checkpoint copies the stored values to the child and then writes the replacements, both with
`putSeparately`. That method used the main batch for the first 6 MiB, and afterwards separate batches, which are written
first. So the first 6 MiB of copies overwrote their replacements.

| Option | Decision |
|---|---|
| The split skips each copy that it will replace | Rejected: the order of two puts would still depend on the batch's size, for the next caller too. |
| One RocksDB write for each separate put | Rejected without measuring: a checkpoint during a scan has one such put for each changed key. |
| Separate puts always go to their own buffer, which is written at 6 MiB and before the main batch | Chosen. The order is the same at every size. It costs at most 6 MiB of native memory, and one more write for a checkpoint that has such puts. |

The simulator missed it because its store treated a separate put as an ordinary one, and because the reordering needed
6 MiB. Its store now has the same order as the real one. It still does not keep separate puts without their batch in a crash.
