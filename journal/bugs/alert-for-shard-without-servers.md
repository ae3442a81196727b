# No critical alert fired for a shard whose servers were all down

- **Found by** a model tester, by reading.
- **Cause.** Only a shard's own replicas report that it has no leader.
- **Fix.** A second rule fires when a server is down and there are fewer leaders than during any five minutes of the last day.
- **Limit.** It stops firing after a day, and needs a Prometheus server that has seen the shard's leader.
- **Test.** The second case of `deploy/alerts-test.yml`.
