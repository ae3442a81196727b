# Repeated pauses gave commands a wrong age

Two model testers paused a server for longer than a record's TTL, and again for 0.5 s while the `TXN.EXEC` from its socket was still queued.
The payment applied twice. Pauses of 0.45 s every 1.25 s had the opposite effect: 446 of 537 new payments were refused as too old.

**Cause.** `PauseMonitor` kept one pause, and a command asked for it when it started. A later pause replaced the first, or, within 1 s, extended it without a bound.

**Fix.** Input is dated when it is read. Each pause counts until the loop has run for 1 s after it.

Testers found two related cases by reading, and neither was reproduced on processes. A pause just after back pressure made `InputBacklog` forget that back pressure.
And it judged whether a socket was empty from the decrypted buffers of TLS, so it now sees the socket's own reads.

**Tests.** `PausedPaymentTest`, `InputBacklogTest`, and in `checks/bugs`, `resp/second-pause-applies-twice.py`, `outcomes/second-pause-hides-first.py`
and `outcomes/short-pauses-refuse-payments.py`.
