# Every page says its epoch and key filter

**Problem.** A copy is built from many pages. Two things besides the timestamp decide what a page has: the cluster's epoch, and the user's key patterns. Either could change between two pages without a trace,
and three reports of model testers had a restore or a standby in a state that never existed. The standby had a check of its own for the epoch, and nothing had one for the patterns.

**Decision.** One value, `ReadScope`, on every `ScanPage` and every page of the feed. Whoever keeps a copy stores it, and stops at a difference: a cursor, a backup's header, a standby's plan.

- The filter is a digest of the patterns' text, which `ReplyFilter` adds to the reply that it filters. So it is right for that reply, even while servers have different user files. A user without patterns has 0.
- The epoch is the client's, which a server announces before any reply of a new one. That also works with servers of 1.2.0.
- `FeedMerger` checks a page before it takes it, so a consumer can continue without a gap once the patterns are back.

| Option | Why not |
|---|---|
| The filter in the connection's first reply | A client with many connections could not tell which filter a page had. |
| Deny long leases and `standby-` snapshots to limited users | It covers one consumer, and leaves backups and mirrors. |
| Fold the scope into the cursor's checksum | The format would stay, but a limited user's saved cursor would fail at the upgrade, as "damaged". |
| The patterns' text instead of a digest | It can have kilobytes, on every page. |

**Compatibility.** A cursor gets its scope only from cluster version 4 on, because 1.2.0 cannot parse it and reports no filter. One without a scope adopts the current one, which is also how a consumer accepts a change.

**Cost.** A few bytes in each page of the feed, and no request, at any number of servers. Patterns that are only reordered count as a change.

**A mistake on the way.** `Manifest` took its first byte for the format version, so it refused a header with a scope, whose encoding has an envelope. The testers' scripts held anyway, since their backups failed for the right reason first;
`WholeCopyProcessTest` found it. Release 1.2.0 refuses the manifest of such a directory for the same reason.
