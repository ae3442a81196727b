# Key patterns are checked at the edge, and a scan's cursor is rebuilt there

**Problem.** A model tester's user `refunds` read a card number and overwrote a balance: roles applied to all keys.

**Decision.** Each connection has an `AccessGuard`. It replaces the two calls of `Role.checkRequest`, and sees every request before a coordinator does: on the main
port, and in `SessionAccess` for RESP, whose commands all become such requests. `KeyChecks` lists the allowed request types and `ReplyFilter` the allowed reply
types. Anything else is denied, so a new request is closed to limited users until somebody lists it. A user without patterns pays two null checks. No
peer message changes, so the cost is the same at 1,000 servers.

## Scans

| Option | Assessment |
|---|---|
| Allow only a prefix that lies inside a pattern | Simple. But `{*}:refund:*`, the usual layout, contains no prefix, so its team could not back up or reconcile. |
| Filter the entries of each page | Leaks: the cursor is the next key, in plain bytes. |
| Also encrypt the cursor | Needs a key that all servers share and that survives `renew-server`. With `FROM`, `TO` and `COUNT 1`, whether a page has a cursor still lets a user find other keys by bisection. |
| Send the patterns to the shard | Least work, but every page carries them, and a shard of 1.1.0 would ignore them. |
| Read on at the edge until the page ends at the user's own key or between slots | Built first, and wrong. A scan of the prefix `card:41` with `COUNT 1` ended at the slot of the first match, or else at the shard's end, so a user could spell out other keys byte by byte. A test showed it. |
| End a page only at fixed slots | Exact, but one step suits no range of sizes: 256 steps are 8 million keys each in a large cluster. |
| Read on until the user's limit or the scan's end, or else for 4 to 15 further pages of random sizes | Kept (`FilteredScan`). Within a hash tag, and in a store that those pages cover, the reply depends only on the user's keys. Otherwise it shows counts with noise, and time shows them anyway. The manual says so. |

## Three ways around the check that the first design missed

- **Grouped RESP writes** run with the permissions of the group's first member. A limited user now shares a group only with itself.
- **A token** runs at its owner with the permissions of its `TXN.BEGIN`, and works on any connection. Closing the user's connections is not enough, since a new one
  can adopt the token first. The name to which a token belongs now includes a checksum of the patterns. On a difference the owner rolls back and then answers from the outcome:
  a plain "permission denied" would be a false answer to a resent commit.
- **A denied commit** of the Java client left its locks until the idle timeout, because the client takes any failure for the transaction's end. A denial now aborts.

## Release 1.1.0

It refuses a `users.txt` with a fourth field, and then *keeps the previous users*. A user who had just been limited would keep all keys there, and no
revocation would arrive. A second file would be ignored safely, but operators revoke by deleting a line in the one file. So a line with attributes starts with
`#since-1.2`, which 1.1.0 takes for a comment.

A `#` used to start a comment anywhere. That would have cut the pattern `*#private` to `*`, so after the digest's attributes it needs a space before it.

## Cost

[AccessCost.java](../experiments/AccessCost.java) times one checkout (a read of two keys and a commit of four), in CPU time on a shared machine, after a round of warm-up.

| Part | ns, five rounds |
|---|---|
| The guard without patterns or audit log | 11, 14, 13, 15, 19 |
| With the audit log | 14, 20, 15, 18, 23 |
| With it and three patterns, of which the last matches | 654, 631, 524, 732, 827 |
| Metrics by user and label, which are always on | 37, 37, 35, 36, 38 |
| Filtering the commit for a feed consumer with those patterns | 594, 583, 607, 613, 625 |

All together are about 1.3 µs, under 2% of a payment's 76 µs. The benchmark has warm caches and one thread, so it is a lower bound.

A profile of `payments-production` on three servers, with all of these on, had 67 of 4,893 samples (1.4%, without the compiler's) in the guard, the filter, the audit log, the metrics and the slow log. Half were
the feed's filter, which then encoded every entry again. That run had two shared CPUs and 3,000 payments a second, so each payment cost several times its usual CPU. Its user got
the patterns during the run, and the audit of balances and feed passed. No pair of runs has compared throughput with and without the features.
