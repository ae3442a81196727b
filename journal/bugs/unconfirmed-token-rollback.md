# A token committed after an error or a rollback

**Found by** two model testers. A server that forwarded a token's read was cut off for 2.4 s. The read got `UNAVAILABLE`, and
the pipelined commit then succeeded. `TXN.ROLLBACK` got `+OK` without effect. A restarting server gave the same error and
told the owner nothing.

**Cause.** The forwarding server reported the transaction's end after sending at most one rollback, over the link that had
just failed. A syntax error and the `ABORTED` of a delayed lock holder made the same claim.

**What no protocol can do.** While the two servers are partitioned, the owner sees the same messages whether or not the
client has sent a command to the other server. If it has not, the owner must accept a commit, or else every commit would need
every server. So the other server can wait without a limit, or give a reply that does not claim the end.

**Fix.** Only the owner's answer reports an end. Without it, a command with a locking token gets `OUTCOME_UNKNOWN`. The
forwarding loop resends the rollback for a minute, also after the connection closes, and sends none of the token's later
commands until the owner has confirmed it. A delayed holder's reply is replaced only after that confirmation. A starting
server holds a token's commands for up to 10 s. Binding the port later was rejected on paper: a port conflict would be
reported only after the data directory had been opened.

**Cost.** Reads and `TXN.ROLLBACK` can now get `OUTCOME_UNKNOWN`. The documented retry loops already repeat it. No message
changed.

**Tests.** `UnconfirmedRollbackTest`; checks/bugs/resp/commit-after-failed-read.py and
history/token-error-at-starting-server.py.
