# Stored fixtures replace four of the five old builds

**Problem.** Every run built `eea03ff`, `c272b4d`, `f4813b2` and `3923dc48` for 21 scripts, and the next would have added `d019e2ef`. Most scripts tested a mixed cluster with 1.0.0,
which no longer exists. The stored directories were all of one server, so no test opened a replicated cluster's logs, and only format 1 had a stored backup.

**Decision.** Each released commit has one archive in `checks/fixtures`: three directories after `kill -9` under load, and its backups. They are 57, 261, 763 and 732 KB.
Only the previous release is built, because only it must run beside this one.

| Obstacle | Options | Choice |
|---|---|---|
| A directory is bound to its address, and its sync counter to its cluster id | Fixed ports collide between concurrent runs. Rewriting the map would test edited data. Host names with a hosts file still fix the port. | A private network namespace and `/dev/shm` |
| The feed keeps commits for at most 365 days, and a test machine's clock may be before the fixture's | Skip the feed once it has expired, which would silently end the check | libfaketime starts the servers a minute after the kill |

## The `legacy` package and the layers

A reader of an old format builds today's record, and that record's `decode` calls the reader. In one package, that is a cycle with each owner.

| Option | Result |
|---|---|
| The readers convert bytes to bytes, with frozen copies of today's records | No cycle, but each record is declared once more |
| The callers choose the reader | Raft would depend on the shard's types through the shared package |
| **`LayeringTest` ignores the package in its cycles, and lists the classes that may use it** | Chosen. The same cycles were inside the owners' packages before. |

The blocks of old backups stay in `BackupBlock`: Java keeps the variants of a sealed type in its package.

## Envelope sections

`revised = true` existed for the unreleased 575246bb. Its bytes are released, so it became `section = 3`, and cluster version 3 has section 4.
`released-schema.txt` had still been that of 1.0.0, and now guards every type of 1.1.0.
