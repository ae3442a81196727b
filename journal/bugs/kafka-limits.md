# The Kafka publisher stopped for good at Kafka's limits

A model tester showed two cases. A commit was one record, so a payout to 25,000 merchants exceeded 1 MiB. The first
scan was one Kafka transaction, so 600,000 accounts exceeded 60 s. A restart failed in the same way.

A commit is now divided into records, and a value into parts, within one Kafka transaction. The snapshot is many
transactions, none of which is open during a read of the store. It starts with a `reset` record, so that readers discard
an interrupted one. Raising Kafka's limits was rejected: the broker must allow it, and a larger store passes them again.

Tests: `checks/bugs/client/kafka-large-commit.py` and `kafka-snapshot-timeout.py`.
