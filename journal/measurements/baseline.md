# Baseline

The baseline is commit `6840f73`, the first version that runs payments end to end. These checks
ran on six server processes on one 32-core virtual machine that other jobs shared.

| Check | Result |
|---|---|
| `payments` at 10,000/s for 60 s, a leader killed at 15 s and restarted at 30 s | 600,178 committed, 0 failed, 3 deadlocks, p50 4.7 ms, p99 16.6 ms, 454 µs of CPU each, audit passes |
| `payments` at 3,000/s for 60 s, `kill -9` and restart of every server | 179,776 committed, 0 failed, 305 deadlocks, audit passes |
| Rings of 2 to 8 through RESP on different servers | Exactly one `DEADLOCK` each; all members finished in 39 to 66 ms |
| A 5 s wait behind a holder | Granted and committed |

Three earlier runs on a saturated machine passed their audits but collapsed; [admission](../decisions/admission.md)
has them. [Throughput](throughput.md) compares the baseline with later versions.
