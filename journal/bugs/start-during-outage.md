# `backup --continuous` exited, and `changes` was silent, if started during an outage

Model testers started both while shards had no quorum. The backup repeated only its connection, and ended when its
lease request timed out. `changes` warned only between attempts of 30 s.

The backup now repeats every step of its start, and its snapshot's scans. A timer prints the warnings.

Tests: `checks/bugs/backup/continuous-exits-on-down-shard.py`, `checks/bugs/client/changes-silent-at-start.py`.
