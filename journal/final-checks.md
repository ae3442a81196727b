# The checks of version 1.0.0

## 100,000 seeds on `3c7f0d9`

Sixteen batches of 6,250 covered every seed range, and took 27 core-hours. Three seeds failed. None gave a wrong answer.

| Seed | Symptom | Cause | Change |
|---|---|---|---|
| 7850829 | Two locking reads were never answered, and their transactions kept their locks until the idle timeout. | A restarted server got no clock reading for 36 s. It defers shard messages meanwhile, and drops those beyond 1,024. Peers resend theirs, but a client does not resend a direct lock. With a queue of a million and no other change, the seed passes. | The server refuses the direct lock at once, and the client asks its coordinator. |
| 7254491 | Two decisions circulated 400,000 times in the last 42 s, and stalled a server. | It looked like a forwarding loop of the product. But `AttemptFaults` sends a copy of each decision to earlier leaders; they forward it once, and the fault took that for a new decision. | The fault copies each decision once. |
| 7604847 | `NoSuchElementException` in the harness | The map listed a joined server whose process had not started, and a client dialled it. | The harness refuses that connection. |

## The other simulations, after the restructuring

500 new oracle seeds from 9,000,000 passed. Of 15,000 replication seeds from there, 9000181 failed in the harness. A server stopped,
correctly, as replaced by its duplicate while `loseQuorumOfDisks` waited for its commit. Both then scheduled its restart, and the
second found it running. The fault now restarts only a server that it has stopped itself.
