# The Python and Node.js clients gave other answers than the Java client (KB194, KB216)

**Found by** model testers. Each row has a test in `clients/python/tests` or `clients/node/test` that failed before its fix.

| Script | Cause | Fix |
|---|---|---|
| `clients/closed-client-denies-commit`, `one-bad-certificate-gives-err` | Every `ERR` counted as an invalid request, and so as true of all its copies. | An error that the client creates itself is marked, and an idempotent call reports it as `OUTCOME_UNKNOWN`. An untrusted certificate fails over while another server is responsive. |
| `commit-starts-after-deadline` | No step checked the deadline, and `TIMEOUT` was encoded before the wait for a connection. | All commands pass one function, which creates them once the connection is ready and sends none after the deadline. The deadline also bounds the connect. |
| `long-decline-is-charged` | The server refuses a reason over 128 bytes, so nothing was stored. | The client cuts it at a character's boundary. |
| `reports/python-swallows-timeout-error` | redis-py's `can_read` takes any `TimeoutError` for its own. | The wait uses `poll`. An error that redis-py has converted is raised again if a signal handler is in its traceback. |
| `node-late-writes-are-dropped` | The commit waited for pending reads, and then dropped the writes that followed them. | A step that is pending when the function returns, or starts before the commit is sent, fails the attempt. |
| `node-null-cursor-skips-commits` | Only `undefined` fixed the start of a subscription. | Any subscription from `$` does, in both languages. |
| `condition-has-no-operation-index`, `node-ipv6-address` | A pattern knew only the messages of adds; ioredis parsed the host as a URL. | Corrected. |

**Wrong guesses.** Counting pending steps misses a read of `initialLocks`, which needs no reply; so the commit also waits for one turn of the event loop. Telling a handler's exception by its innermost module
would have taken gevent's socket errors for foreign ones.

**A changed script.** `closed-client-denies-commit` repeats its call while it gets `OUTCOME_UNKNOWN`, which a closed client now answers for ever, as the Java client does. With at most 100 repeats and the same verdict, it holds.
The other eight hold unchanged.

**Cost.** A Node.js transaction takes one more turn of the event loop. Neither client was timed again.

**Not done.** The cases are not yet one table that also runs against the Java client.
