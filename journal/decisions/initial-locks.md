# `runIdempotent` saves its extra round trip only if the caller names its first keys

## Problem

`runIdempotent` locks and reads its record before it calls the function, whose first read is a second round trip. `payments` locks the record
and the balance in one request. The difference was 19% of the servers' CPU.

## Options

| Option | Assessment |
|---|---|
| Run the function at once, and add the record to its first read | It needs no new API. But the guide promises that a repeated call does not run the function, which may have effects of its own. Not built. |
| `TransactionOptions.withInitialLocks(keys)` | Chosen. The keys are locked and read with the record, and the client answers the function's reads of them. |

The option takes at most 64 keys. It needs no change of the protocol, so it works with servers of 1.1.0. A repeated call also locks these keys
until it has seen the record. **A caller that does not use the option gains nothing.** `payments-production` uses it since `c81d99a6`, so its earlier results measure the other path.

## Measurements

Coordinator and shard messages between three servers, in one run each of 8 s at 1,000 payments a second on a busy machine:

| Workload | Commit | Messages per payment |
|---|---|---|
| `payments-production` | `34bb33cc` | 2.66, with 255 failed payments and their retries |
| `payments-production` | After `1d2a96bc` | 1.98 |
| `payments` | After `1d2a96bc` | 2.01 |

The gain in CPU has not been measured.
