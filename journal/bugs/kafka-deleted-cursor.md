# The Kafka publisher skipped commits after Kafka had deleted its cursor

**Found by** a model tester, who stopped the publisher for longer than the topic's retention. It published a new snapshot instead of the missed commits.

**Cause.** A topic without a cursor counted as new.

**Fix.** Each `reset` and `resolved` record also goes to a compacted topic, in the same transaction. That copy counts only if Kafka has deleted
records, so a recreated topic still gets a snapshot. Without either copy, the publisher fails.

**Rejected.** A consumer group's offset metadata expires too, by default after seven days.

**Test.** checks/bugs/client/kafka-retention-deletes-cursor.py.
