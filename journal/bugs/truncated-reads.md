# DEL and EXISTS of large values

Both read their keys' values, so 17 values of 1 MiB exceeded the limit of a reply.

| Option | Assessment |
|---|---|
| Read in several requests | Not built. It still moves every value, and a snapshot that the first request chose need not include other shards' acknowledged commits. |
| Cache a stub for a large value | Not built. Every reader of the version cache would have to know stubs. |
| **The shard returns the first 32 bytes** | Chosen. Plain counters and lifetimes stay whole, and striped values are exempt. |

The shard still loads uncached values, up to 128 MiB for one call. After a restart, on a busy machine, `EXISTS` took 137 ms for 17 values of 1 MiB
under one hash tag, 197 ms for 100, and 752 ms for 300 on all shards. For 200 under one tag it was refused. Repeated keys are requested
once, because the shard copies a value before it truncates it.
