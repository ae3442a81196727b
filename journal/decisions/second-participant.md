# A checkout's second participant

## Problem

A checkout takes eight hops: two for its read, two between client and coordinator for its commit, two to the merchant's
leader and back, and two for that leader's replication. On 400 real two-core servers at 150,000/s, checkouts that credited
no merchant cut the typical p99 from 48 to 29 ms, and the servers' packets from 10.0 to 6.4 a payment. The targets are 50 ms
and 8 packets.

**The result saves about 1.3 packets, and no hop.** Both changes are scheduling rules: no message, vote or recovery rule
changed, so nothing was model-checked. 600 fault seeds pass. Every figure below is simulated; neither change has run on separate machines.

## Method

[The patch](../experiments/second-participant-emulation.patch) emulates the rejected designs' messages, without their recovery. It applies
to `455cbf2`. The earlier follower trials were a further temporary switch.

```sh
bin/simulate timeline --packets --clients 120 --fee-accounts 32 --rate 30000:4,150000:5,150000:2 \
  --emulate preset_stripes,preset_stripes,preset_stripes+outbox+no_delay
```

- *15 servers*: 5,600/s for 7 s after 2 s, seeds 1 to 3, with the same machine pauses for every variant and no striped
  merchant. Connections are dense, so only the differences carry over.
- *400 servers*: one run at 150,000/s, whose variant changed every 2 s. Two figures are two steps.

| Variant | 15 servers: packets | p50, ms | p99, ms | 400 servers: packets | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Before | 10.60, 10.61, 10.66 | 19.4 | 45.6, 47.6, 45.3 | 11.9, 12.0 | 19.8 | 54.5, 53.2 |
| One preferred follower per loop | 10.13, 10.04, 10.29 | 19.5 | 45.3, 48.1, 44.0 | 11.5 | 19.7 | 58.9 |
| The coordinator's own shard waits | 9.93, 9.85, 9.87 | 19.4 | 45.8, 46.6, 44.8 | | | |
| **Both (chosen)** | **9.31, 9.27, 9.38** | 19.3 | 43.8, 47.9, 45.3 | **10.7, 10.5** | 19.7 | 51.7, 62.2 |
| Both, and a stripe on the coordinator's server if there is one | | | | 10.4 | 19.6 | 50.4 |
| The follower votes | 10.32, 10.18, 10.45 | 17.7 | 44.3, 47.1, 44.5 | 12.4 | 17.8 | 48.6 |
| Outbox | 9.96, 9.92, 10.02 | 15.1 | 41.0, 43.8, 41.7 | 11.3 | 15.2 | 45.3 |
| Outbox, logged with the next entry | 9.07, 9.05, 9.15 | 14.8 | 39.9, 43.3, 41.0 | 10.1 | 14.9 | 50.9 |

The last three rows include one preferred follower, and no waiting. The model has more packets than the real fleet: 11.9
against 10.2.

On 400 servers p99 varies more between steps than between variants. Transfers, which use no counter, had 53.2 and 52.2 ms
before, and 49.4 and 52.2 ms with both changes. The steps with 58.9, 62.2 and 50.9 ms were the only measured ones with at least
0.001 withdrawals a payment, so settlements of the top merchants are the probable cause. That was not isolated.

## Chosen

**One preferred follower per loop** (`FollowerRanking`) replaces [each leader's trials](deferred-follower.md#one-choice-per-loop).

**The coordinator's own shard waits for the next entry** (`DelayedProposals`). Its vote needs no network, so it was
always one round trip early. Its prepare now joins the loop's next urgent entry, and shares that entry's fsyncs and packets.

| Longest wait, ms (15 servers, one seed) | 0 | 2 | 3 | 5 |
|---|---|---|---|---|
| Packets | 9.33 | 8.90 | 8.78 | 8.59 |
| p50, p99, ms | 18.6, 43.5 | 18.4, 43.3 | 18.3, 42.8 | 18.4, 42.8 |

The limit is the loop's median time to replicate, which stands in for the round trip, and at most 5 ms. Where replication
is much slower than the hop to the other participant, a commit can lose those 5 ms. A loop without a recent urgent entry
does not wait, and neither does a cluster of three. The prepare has its position in the log while it waits, so the change
feed and outcomes see the same order as before.

## Rejected

| Option | Why |
|---|---|
| Outbox: the payer's shard logs the credit, and the merchant's leader acknowledges it from memory | It is the only option that removes two hops: 4 ms of p50, and 4 to 9 ms of p99. But the credit is then not durable on the merchant's shard at the reply, as promise 1 requires. A new leader must collect from every shard before it reads a counter, so one shard without a quorum blocks all of them. An overflow can no longer abort the commit. Estimated at 1,500 lines. |
| The follower votes: it sends the vote to the coordinator once both copies are durable | One hop: 2 ms of p50 and 1 to 5 ms of p99, for 0.9 more packets on 400 servers. A recovering follower's old acknowledgements are void, and only its leader knows that. |
| A stripe on the coordinator's server | It removed 1% of the remote prepares. Only the top merchants have stripes, at most 31 among 400 servers. |
| The top 32 merchants striped on every shard | An earlier emulation saved 1.4 packets, and raised p99 from 66 to 110 ms through wide settlements. |
| Decisions of credits wait for another packet | An earlier emulation saved 0.5 packets at 0.4 s and 1.2 at 2 s. Every reader would first fetch outcomes from up to 400 coordinators, which lengthens the time for which it blocks credits. |
| A longer wait for outcome collection | It has only 0.19 packets, and its timeouts would grow with the wait. |
| Both followers at once | 2 more packets, and no lower p99, in a run whose fee accounts had few stripes |
| Serving both followers after 1.1 times the 90th percentile | 0.1 more packets and the same p99, on 24 servers |
| No packet gap | On the real fleet: 1.5 more packets for 1 ms |
| The client as coordinator | Six hops, and by estimate one packet fewer on servers and three more on clients, which already send the most. Not built. |

The leader already syncs while it replicates, a connection's first packet already has no gap, and the client already
chooses the payer's leader as coordinator.

## What remains

Of 10.5 packets on 400 servers, remote participants take 4.7, Raft 3.2 and clients 2.3. A remote participant needs a prepare,
a vote, a decision and the bare acknowledgement that ends every exchange on an idle TCP connection. So 8 packets need
another transport as well as no decisions.

**A new fee account is a third participant for its first 32 s.** With 1,600 shards, `ReadAllowance` takes that long to
justify a stripe on every shard. Until then a payment had 2.0 remote participants instead of 1.2, and 15 to 16 packets. A step
from 40,000 to 150,000/s with 16 fee accounts had a p99 of 140 to 570 ms for 8 s, without a failed payment. A faster start would
also cover merchants between two of their settlements, so it was left.
