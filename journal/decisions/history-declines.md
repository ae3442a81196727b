# Declines, conditions and resends in the checks

## Problem

The history check ignored the reads of every failed attempt, and accepted `CONDITION_FAILED` whenever the commit had a
floor. A client that found too little money rolled back, so its reads were ignored too. No request was ever sent twice.
The check therefore passed a build whose declines came from a deposed leader.

## Design

A decline joins the serial order as a locking transaction without writes, so the existing graphs check its reads. Only
the operation that the error names is new:

| Operation | How it is checked |
|---|---|
| Its key was also read | Evaluated on that value. |
| A true `IFEQ` or `IFABSENT`, a false `IFEXISTS` | It determines the value, and counts as a read. |
| A false `IFEQ` or `IFABSENT`, a true `IFEXISTS` | The workload compares only with acknowledged versions of lists, so the version's successor must exist and come first. |
| A crossed floor | Balances have no version order. The decline must hold for the lowest balance that real time allows: all debits that began before it ended, and the credits acknowledged before it began. A concurrent debit can so hide a wrong decline. |

Searching for a serial order of the balances would be exact, but is exponential in the concurrent adds.

A resend is an attempt of its own, so it can overlap its original on another server. The checker treats all sends as one
transaction from the first send to the first decision. Counters already show an add that applied twice.

## Planted bugs

Each was put into a copy of the server and run on seeds -30 to 269. The unchanged server passed them.

| Bug | Failing seeds | Typical report |
|---|---|---|
| `CONDITION_FAILED` does not wait for the shards that served reads | 4; and 44 of 150 early-release seeds | `stale read`, `aborted write applied` |
| A shard declines a transaction that read an undecided write | 0; and 23 of 150 early-release seeds | `aborted write applied` |
| A commit without writes skips validation | 11 | `stale read` |
| A condition takes no lock | 8 | `not serializable` |
| `IFEQ` is ignored | 248 | `lost update` |
| A floor is 10 too high | 207 | `unjustified decline` |
| `Execute` does not check for its record | 279 | `idempotency mismatch not reported` |
| `Execute` does not store a decline | 200 | `outcome not repeated` |
| `Execute` ignores the digest | 229 | `idempotency mismatch not reported` |

The first workload caught the first bug in only 1 seed: few declines had reads on another shard. Up to a quarter of the
transactions with reads now also debit an account that is always empty.

## Stock clients

The cases are written once, in Python. Each client runs behind a small bridge process, because three copies of every case
would drift apart. The proxy parses RESP and counts requests, handshakes included, so a case list follows from one run
without a drop. Debian's redis-py 4 resends nothing by default, which is why CI prefers version 7 from conda-forge.

With the planted bug "`Execute` does not check for its record", 36 of the 261 `EXACTLY_ONCE` cases failed.
