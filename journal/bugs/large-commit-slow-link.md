# One large commit deposed its shard's leaders on a slow link

- **Found by** a model tester. At 100 Mbit/s, three commits of 8 MiB caused about 20 elections, 400 MiB of traffic and an unknown outcome.
- **Cause.** No heartbeat can pass a message on its connection, and only whole messages counted as contact. Each new leader sent the entry
  again. The coordinator also resent the prepare every 600 ms.
- **Fix.** A connection reports a frame whose bytes keep arriving. For up to 10 s, a follower then postpones its election and repeats its last
  acknowledgement, and a leader counts that follower as responsive. The repeat has an old sequence number, so it confirms no read.
  A large call waits up to 3 s longer before it is resent to the same server.
- **Rejected.** Fragments that small messages can pass would change the framing, which release 1.0.0 must read.
- **Cost.** Small messages still wait behind a large one. A lost large call is resent later.
- **Tests.** `SlowPeerTest.largeMessagesDeposeNoLeaderAndConfirmNoRead`, `SlowFrameDetectorTest`, `checks/bugs/storage/large-commit-slow-link.py`.
