"""The actor check: a deterministic workload whose every read has one expected result, under faults."""
