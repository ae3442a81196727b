# One-shot payments pay for a second stored key, and RESP payments for their messages

The profiles are of three servers with one loop each on three CPUs, under 1,500 closed-loop clients. The machine was busy, and its vCPUs often waited for the
host, so shares are more reliable than times.

## `payments-one-shot`

At `34bb33cc` it cost 94.8 µs, and `payments` 71.4. One request was expected to be cheaper than two, and the coordinator was the first suspect.
Most of the difference is below it: **the workload stores two new keys for each payment**, its own record and the idempotency record of `execute`. `payments` has one key for both.

| µs per payment | `payments` | `payments-one-shot` |
|---|---|---|
| The store's writer | 10.6 | 18.1 |
| Flushes | 3.7 | 6.0 |
| Followers' apply | 6.1 | 8.5 |
| Version cache | 9.0 | 12.2 |

The workload is unchanged. Two smaller causes are fixed:

- `execute` allocates 4,154 bytes in [the coordinator](../decisions/coordinator-cost.md) instead of 6,261.
- Payers' debits filled the 2,048 entries in which a leader tracks candidates for striping, so hot merchants waited for an entry. Only a credit starts the
  tracking now. `StripePlanningTest` fails without that rule. Its gain was not timed alone.

At `16ce2aa2`, one run each, the servers allocated 12.1 KB for a one-shot payment and 9.3 KB for `payments`; at `34bb33cc`, 22.7 and 19.6. The times of those two runs
varied twofold within each run, and rank nothing.

In that overload, 12% to 27% of the one-shot requests in each phase after the warm-up failed with `OVERLOADED`, and almost none of `payments`. That looked like a
regression. In four further runs, in this order, the old build and `payments` failed too. The machine's load average was about 100, so **whether one-shot payments are still slower is open**.

| Build | Workload | Payments/s in 12 s, after 30 s | Failed | Server CPU, µs |
|---|---|---|---|---|
| `34bb33cc` | `payments-one-shot` | 20,900 | 0 | 115 |
| After `1d2a96bc` | `payments-one-shot` | 13,865 | 177,375 | 138 |
| After `1d2a96bc` | `payments` | 13,465 | 19,268 | 125 |
| `34bb33cc` | `payments-one-shot` | 10,305 | 58,149 | 177 |

## RESP

At `98dd026d` the loops took 177 µs for a RESP payment, and 86 for one of the Java client, in one noisy run each.

| Part | µs |
|---|---|
| Writing replies to sockets | 16 |
| Further polls and reads | 11 |
| The adapter | 30, of which the token table 5.7, key queues 5.1, the parser 4.7 and the scheduler 2.7 |
| The rest | Mostly 5 messages between loops instead of 1.3, because the connection's loop coordinates |

`16ce2aa2` changes the adapter: outcomes of tokens are rows of a ring, a connection's tokens form an intrusive list, a token is formatted without strings,
and the parser scans each line once. These changes were not timed alone.

They cannot bring RESP to 80% of the Java client's rate. Only a client that knows the leaders saves the messages, and that
[reached 62% to 76%](../decisions/resp-overload.md). No stock client can do so, so it was again not built.

## The Java client

The client now keeps its pending requests in a ring, and allocates fewer callbacks and buffers. **No gain in CPU has been shown.**

| Against the responder | Before | After |
|---|---|---|
| Quiet machine, three client threads, capacity in 13 s from a cold start (`41668402`, `98dd026d`) | 100,000, 100,000, 100,000 | 100,000, 100,000, 300,000 |
| Busy machine, one thread, µs with the generator at 50,000 and 100,000 offered (`34bb33cc`, after `1d2a96bc`) | 18.3, 22.3 | 23.9, 24.2 |

The first row's runs were too short for the compiler, and all of the second row's were limited by the machine.
