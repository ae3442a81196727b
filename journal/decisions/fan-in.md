# Fan-in at hot keys

## Problem

On 400 servers the top merchant's leader gets a prepare and a decision from every other server about 30
times a second, and sends each a vote. Nothing batches: the simulation shows 45,000 messages a second
there. Each of the 64 fee accounts has a sixth of that.

The two-core virtual machines used here tunnel their traffic in user space. About 4,000 packets a
second each way took 65% of a machine, half of it in the tunnel. So packets are the limit, not messages.

## Options

| Option | Verdict |
|---|---|
| Stripe a hot counter over shards | Not built. Floors, exclusive locks and reads would have to span the stripes. |
| Coordinate at the hot key's leader | Not built. That leader would handle every message of the payment. |
| Route all traffic over a two-hop grid | Not built. A server sends about 3 messages per millisecond, so even 40 peers do not batch, and each message costs two packets. |
| Give hot shards their own servers | The balancer does. It leaves the hot shard's own traffic unchanged. |
| Relays for hot servers only | Chosen. The protocols already tolerate loss and reordering, so only the transport changes. |

## Measurements

48 servers, `payments` at 15,000/s with one fee account, which gives one shard the top merchant's fleet
load. Single runs of 20 to 30 s, with the JIT compiler still active.

| Configuration | p50 | p99 |
|---|---|---|
| Direct | 44.7 ms | 131 ms |
| Relays, 2 ms batches | 25.6 ms | 74 ms |
| And TCP acknowledgements delayed | 25.4 ms | 77 ms |
| And at most one loop turn per 2 ms, 1 ms batches | 28.6 ms | 64 ms |

- Delaying acknowledgements cut packets by 6 to 13% on three of four sampled servers, and did not change
  latency. It stays because connections are eight times sparser on 400 servers; that gain was not measured.
- A minimum turn interval cut packets by about a quarter and added median latency. It was not kept.
- With 8 fee accounts at 18,000/s, a 1 ms minimum gave p99 68 ms against 81 ms, within run-to-run noise.

## What was wrong at first

- Hot servers chose relays independently, so some servers would have relayed for four. A server now relays
  for one, by not forwarding the leases of any other.
- A server that became a relay kept its lease on the dead relay that it replaced (found by the test).
- Relays were dropped after 300 ms of silence, which happens exactly when the hot server itself stalls. They
  now fail only if other traffic continues, and stay assigned for some seconds after the load falls.
- Only prepares, votes and decisions were relayed. Once a hot shard was slow, owner checks, leader searches
  and detector notices from 400 peers arrived unbatched. All but Raft and placement messages are relayed now.

[Fleet runs](../measurements/fleet-runs.md) has the results on 400 servers.

## Removed

Striped counters remove the hot server, so the relays, their leases and their six thresholds are deleted. Only forwarding
through a third server remains, for a broken link. A counter that cannot be striped, such as one with floors, has lost the
relays' gain; its counter windows still bound its load. [Packets](packets.md) has what replaces the batching.
