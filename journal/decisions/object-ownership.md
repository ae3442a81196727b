# Who may write a backup's objects

**Problem.** An object store keeps the last write, and a write can arrive at any time: from another cluster, a stopped job or a deposed coordinator. Two objects were overwritten in place, `header` and `ID/head`, and model testers
lost a backup or hid its damage through each.

**Decision.** No overwritten object decides what a restore reads, or that a stopped backup is whole.

| Object | Rule |
|---|---|
| `header` | It is created with `If-None-Match`, and read back. Its id is the job's, and starts every other name, so another job's writes are never read. |
| `ID/successor` | The same. A repeated command replaces an incomplete backup through it, and readers follow the chain, of at most 100. |
| Ranges and segments | Two writers of one name write equivalent contents. |
| `ID/head` | A lower bound only. `ID/ends/TIMESTAMP` fixes the end of a job. |

This replaces the resumption of another job's snapshot, and the rule that a complete backup was resumable while its snapshot existed.

| Option | Why not |
|---|---|
| Replace `header` with `If-Match` | Fewer stores have it, and one that ignores it lets a delayed header of a failed job hide a later, complete backup. |
| A term in every object's name | The writers of one job never conflict, and 1.2.0 could not read the result. |
| Refuse every repeated command | It is safe, and applies before finalization. But a nightly job would need a new prefix after each failure. |

**Limit.** A store that ignores `If-None-Match`, or answers 501, cannot exclude a second writer. Each job therefore reads the header again before it succeeds, and a continuous one every 30 s. A backup that has already ended can still be replaced there.

**Cost.** One more read for each server that opens a backup: at most 256 for a task.
