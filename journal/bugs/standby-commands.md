# Two standby commands could leave a bad state

**A wrong `--source`.** `start` installed the new addresses, watched the progress, and put the old ones back. An interrupted command left the wrong ones,
and `promote` could then not fence the primary. The rule: an interruptible command must pass through no state that needs its undo.
The addresses are now a proposal in the replicated settings. The driver adopts it once the primary's cluster has answered there. That replaced the command's
measurement of progress. Only the driver's server tests the addresses, where every puller used to.

**A promotion during a restore of the primary.** The fence replaced the restore's write mode, so both clusters kept partial data that nothing could complete.

| Option | Assessment |
|---|---|
| The promoted cluster inherits the restore | Its progress would have to travel through the feed, for a case that needs two operators at once. |
| The fence waits for the restore (chosen) | The primary is reachable, so nothing is down. `restore --cancel` and `--no-fence` end the wait. |

It waits only if all shards are restoring. Otherwise the restore has not begun to load, or has ended, and a half-set fence would block its commands.
A standby that was promoted without its primary still fences it, because a restore of a prefix leaves other keys writable.
