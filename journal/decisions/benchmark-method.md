# How the benchmark measures

The headline figure compares two systems, so the generator must not favour either, and a fast wrong
answer must not count. The runs below shared one 32-core machine with other jobs (load average 10 to
90). They check the method and are not performance figures.

## Open loop

The preliminary studies of PostgreSQL used a closed loop, which stops offering load during a stall and
so hides it. Here arrival times depend only on the seed and the rate.

- Latency belongs to the step in which the payment was *scheduled*; otherwise a slow payment could
  leave the measured interval.
- Throughput belongs to the second in which the payment was *acknowledged*; otherwise an overloaded
  system that drains its queue afterwards would report the offered rate.
- Fast failures stay out of the percentiles, since refusals would lower them.

One generator thread, against a target that only formats the keys, offered 300,000 payments/s on 40
million accounts with 0.55 to 0.58 cores in four of five seconds (1.1 in the other): about 1.9 µs a
payment, ledger and histograms included. So the shared atomic histograms were kept, and per-thread ones
were not built. That figure omits the client library; [a later measurement](../measurements/generator-capacity.md)
includes it.

## Unknown outcomes

A payment that gives up after `OUTCOME_UNKNOWN` counts against the 0.01% limit, so it must be retried.
Reading the record only in the retry is not safe for a refund: it has no reads, so its delayed first
commit could still apply after the retry. Every payment therefore locks its record with its first lock.
That costs a refund one round trip on probekv. PostgreSQL gets the same protection from its primary key
and pays no extra round trip. The bulk load has the same hazard, a delayed batch that resets balances
after payments began, and locks each batch's first key.

## Audit

The ledger holds one net change per account, not one entry per payment, so 40 million accounts take
320 MB however long the run is. Records are checked in a reservoir sample. `AuditTest` plants a lost
commit, a lost record, doubled adds, a commit reported as aborted and ignored floors in an in-memory
store; the audit fails on each. Merchants start with 1,000 units, because the preliminary studies' large
balances never reached a floor. Even so, only about one refund in a few hundred is declined, so
`hot-counter` aims debits at the floor: 21 of 110 were declined in one run.

## Rate search

- The first version required two misses in a row to end the doubling. Two consecutive trials both run on
  cold code, and one spurious miss during the bisection still capped the result. The search now retries
  the lowest missed rate *after* the bisection, and resumes if it passes.
- The first version stopped only the arrivals of an overloaded trial. Its queued payments kept
  deadlocking and retrying, and a `thrash` search had not finished after 200 s. They now roll back at
  their next lock.
- Three-second trials are optimistic. PostgreSQL on 4 shared cores passed one at 2,378/s, then missed
  5 s runs at 2,378/s and 2,212/s, and passed at 1,903/s. Hence the confirmation run.

## Several machines

Options: a coordinator with its own port, result files, or keys in the cluster under test. Keys need no
new listener, credential or shared disk. The risk is that a faulty store corrupts its own audit, but the
values are compressed with a checksum, and a missing one stops the run. Percentiles come from merged
histograms. Three processes on 3 million accounts printed the same audit; larger fleets were not run
while this was written.

## What the first runs found

- Group transfers on 400 wallets at 2,000/s met the SLO once and collapsed twice with no stall, once to
  under 90 commits/s. Admission by queue length alone did not prevent it.
- With one server cut off from its peers but reachable by clients, a few percent of payments did not
  finish until the partition healed 4 s later. The first guess, that retries returned to that server, was
  wrong: a second run showed first attempts that got no answer until the heal.
- One run with a pause, a partition, a wiped disk and `kill -9` of all three servers left 1,805 outcomes
  unknown. The audit resolved them and passed.
