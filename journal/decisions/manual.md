# The docs as a manual

`docs/` had grown from 22,600 to 36,200 words (`wc -w`) in two releases. Each feature had added its constants, special cases and runs
to a page. A review found pages unreadable for a newcomer: formulas as prose, and terms that no page defined.

| Option | Result |
|---|---|
| Shorter sentences | Rejected. The dense passages were the complaint. |
| Drop the pages on mechanisms | Rejected. Their reasons and safety arguments span many classes, so no comment holds them. |
| Keep what a user can observe, and each mechanism's reason; leave tuning constants to the code | Chosen: 24,300 words |

- `concepts.md` defines the shared terms. A page defines its own in italics, at their first use.
- Speed figures are only in `performance.md`. [Further runs](../measurements/manual-figures.md) moved here. Several figures had been published
  without a commit; they now name the commit that added them, found with `git log -S`.
- Option lists that `--help` prints are not repeated, except for `server` and `cluster start`, which a test compares.
- The archive's pages linked to `journal/`, `examples/` and `checks/`, which it does not have. `checks/links.py` now runs on the unpacked
  archive. The examples stay out of it, because they need the source tree's build.

Comparing the pages with the code and the journal found these wrong claims:

| Claim | Fact |
|---|---|
| A closed connection cancels any commit that a shard has not logged | Only its coordinator cancels. After that one's crash, a prepare in transit can still commit. |
| `cluster start` creates 2 × servers × loops shards | From three loops on, it creates one per loop. |
| A payment without a read is fastest as one `execute` | `payments-one-shot` has a lower peak than `payments`. |
| When a shard loses its quorum, the others continue | Counters with a stripe on it cannot be read. |
| The causes of `ABORTED` | They lacked the starvation bound, and a decline that cannot be ordered. |
| Replication metrics start with `probekv.replication.` | `/metrics` has `probekv_replication_`. |
| Cold accounts have a p99 of 147 to 679 ms at 30,000/s | The latest runs had 290 to 1,078 ms. |
| Placement does not measure stored bytes | `status` shows them; only balancing ignores them. |
