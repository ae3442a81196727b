# Payments beside expensive requests

The memory budget and the reads off the loops had been measured only on an oversubscribed machine. These runs had eight
reserved virtual CPUs of 32, but shared the disk and the physical cores with builds, at a load average of 8 to 38.
[performance.md](../docs/performance.md#beside-expensive-requests) has the method. Rows ran in sequence on one cluster,
for 8 to 12 s after 4 s of warm-up. They were not alternated three times, so only large differences mean anything.

## Before the changes

Payments alone had a p99 of 12 and 6 ms. No payment failed in any run of this entry, and no server died.

| Load | Payment p99, ms |
|---|---|
| `large_puts` | 69 |
| `bulk_puts` | 100, 57 |
| `large_locks` | 114, 47 |
| `floor_account`, `unread_replies`, `ttl_writes`, `scans_after_deletes` | 9, 26, 11, 7 |
| `random_gets` and ten times it, with 1 ms reads of 2 million customers (29 alone, just after the load) | 8, 19 |
| `large_gets` and ten times it, likewise | 44, 79 |
| `large_gets` of 1 million customers, which mostly fit the caches (15 alone) | 26 |

## Changes

| Change | Evidence |
|---|---|
| Only other transactions make bulk work pause. A loader's one-key lock before each bulk commit had counted as small work. | A run that first writes and deletes 5 million keys took 190 s, and 84 s afterwards. Loading 5 million keys takes 13.1 and 13.9 s; `eea03ff` takes 14.7 and 11.8 s. |
| Each small transaction allows 20 ms of pausing. It replaces a window of 1 s after any small one, in which one poll a second paced a whole load. | A simulator test. Afterwards `large_puts` had 27 ms. |
| `-XX:+AlwaysPreTouch` in the packaged settings | `large_puts` on a new heap: 69 without and 37 with it; with the longer pause, 90 and 15. |
| The pause is nine times an operation's duration instead of four. Three coordinators at a fifth each kept the shards busy half of the time. | `large_puts`: 37 to 15 ms, at 24% fewer puts. `bulk_puts`: 88 to 64 ms, at 16% fewer. |
| Large frames pass through pooled buffers and heap chunks, not one unpooled native buffer | `large_locks`: 65 and 86 ms, against 112 and 122. Stray generators overlapped all but the 112. |
| The search for a hash tag reads words | It took 11% of a loop under `large_locks` and 1% afterwards, in runs that granted different numbers of locks. |

## What remains

- **`bulk_puts`: 67 ms**, and 307 at ten times. With the load in a second generator process it was 49 at a load average
  of 17, and 112 at 27; 114 at ten times. Only the last two had the 20 ms rule, and their load started before the
  payments, unpaced. A transaction costs each loop about 17 ms, mostly cache misses, and is never split.
- **`large_locks`: 65 to 98 ms.** With a second generator process: 172 on an untouched heap, then 52, 52 and 86. Several hundred
  refusals of 8 MB requests accompany about 20 grants, and a server decodes a request before it refuses it. A longer pause of the
  connection would also delay that client's payments and pings, and was not tried.
- **`unread_replies` at ten times: 179 ms**, rising with the open connections. It was not profiled.
- **The client does not bound its unsent bytes.** Under `large_locks` the generator twice exhausted 3 GiB of direct memory, with a first
  version of the frame writer whose buffers were 4 bytes over a size class. That version then left half a frame on the
  connection; a failed allocation now closes it.

A wrong guess: the generator's own collections were suspected of the tail of `bulk_puts`. They may explain the 307 ms, but not the rest.
The audits of runs with two generators are void, because both moved money.
