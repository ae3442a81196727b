# A Kafka publisher that started before the feed was on could never start again

A model tester found that it committed its snapshot's cursor before it subscribed. The feed, once on, started after that
cursor. The publisher now subscribes first, which fails while the feed is off.

Tests: `checks/bugs/client/kafka-start-before-feed.py`.
