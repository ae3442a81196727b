# Payments beside expensive requests

The memory budget and the reads off the loops had been measured only on an oversubscribed machine. These runs had eight
reserved virtual CPUs of 32, but shared the disk and the physical cores with builds, at a load average of 8 to 38.
[performance.md](../../docs/performance.md#beside-expensive-requests) has the method. Rows ran in sequence on one cluster,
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

## Rounds of locks, and a pause after every refusal

Three servers with one loop and 1 GiB shared four virtual CPUs, at a load average of 15 to 37 on 32. Payments ran for 12 s after 10 to 14 s of warm-up,
and alone had a p99 of 10 and 18 ms. The load came from a second generator, because its collections paused the first for up to 160 ms.
That generator made a payment a second, so those audits failed and are void. Runs with one generator passed theirs.

A profile under `large_locks` showed 560 MB a second of requests that were read and refused. Only a refusal during the request's dispatch paused
the connection, and most came later. A granted read held every loop for all of its 8 MB at once.

| Build | Payment p99 beside `large_locks`, ms | Grants in 28 s |
|---|---|---|
| Before | 125, 123, 125, 107 | 62, 59, 50, 65 |
| A pause after every refusal (one run) | 62 | 52 |
| And rounds of 1 MiB, alternating with the first row | 34, 48, 111, 23 | 50, 35, 39, 52 |

The last build's first run had 27 ms. The 111 ms came at a load average of 35, and was not traced. With one generator, one pair had 51 and 39 ms.

**A pause refused its own commit.** A read of 100,000 keys beside payments paused the queue for 2 s, and a lock holder waits 1 s. So its commit often got
`OVERLOADED`. A pause is now at most 700 ms. The table above precedes this change.

**`bulk_puts` is not improved: 61, 66 and 123 ms.** A transaction costs each loop 15 to 28 ms, spread over decoding and checks (a fifth), locking (a fifth), applying on
three replicas (three tenths) and loads. Collections take 10 to 30 ms, probably because waiting requests are decoded objects.
[Delaying a start while another coordinator's prepare runs](../experiments/interference-staggering.patch) gave 55, 52 and 133 ms, but a request waited up to 24 s, so it was rejected.
Not tried: keeping waiting requests encoded, and preparing and applying a transaction over several turns.
