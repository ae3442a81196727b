# A promotion is lossless or cancelled, and followers replace failing workers

Five ordinary faults made `promote` [lose commits](../bugs/promotion-loses-commits.md). Each looked like a dead primary to one timer on one connection.
A better timer would only move the limit, so the default no longer depends on one: a timeout cancels, and only `--allow-loss` lets it lose.

## The promotion

- **It succeeds on evidence.** The standby has applied the commits up to the fence, and a check that started after that has found its own fence on every shard, at most 1 s ago.
- **It can be undone.** The driver logs the cancellation, and only then lifts the fence, until that succeeds. The servers do both, so an interrupted command leaves no fence behind.
- **Each attempt has its own owner id,** the standby's id plus the control's version. An owner that was unfenced cannot fence again, which disables delayed requests.
  With one id, a cancelled attempt would have been the last. The id also tells an earlier attempt's fence from another standby's.
- **Reachable means bytes.** Each worker reports whether its connections had input. The driver has a connection of its own, so that no feed page delays the fence.
- **A primary can send bytes and never finish,** as with a shard without a quorum. So 30 s of failing requests also end the wait. A slow reply is no failure.

Replies may gain only ignorable components, and no enum constant. A lossless promotion is therefore the goal `FOLLOW` with a `Promotion` record. A reader that drops the record sees a standby that follows,
which is safe; with a flag on `PROMOTE` it would see permission for a loss. The request is a new variant, which a cluster refuses before `finalize`. The command of 1.2.0 keeps its meaning, that of `--allow-loss`.

## One server without a route

| Option | Assessment, by reading |
|---|---|
| The worker gives up its shard's leadership | The balancer returns it. With the primary down, all leaderships would rotate. |
| Rotate the role after a timeout | It discards partial pages on a slow link, and resets the timers of a promotion. |
| **Followers run the worker while the leader's fails** (chosen) | Duplicate pullers were already harmless. The first shard keeps the best report, and only that driver runs rounds. |

It covers any cause that is local to one server, such as its credentials.

## Cost

| Item | Cost |
|---|---|
| Idle followers | Two requests a second to the first shard from each, so at most 132 at any cluster size |
| While the primary is down | Three times the attempts to connect |
| A driver that is not the reported one | Two requests a second to each shard: 8,000 at 4,000 shards, for each of up to two drivers |
| Recorded addresses | Up to about 150 bytes in each control, which every shard logs twice a round |
| The final check | One more round trip. The whole command took 1.5 s on one machine. |
| A cancelled promotion | The primary refuses writes from the fence until it is lifted |

## Checks

`bin/simulate standby` now limits the link's bandwidth and cuts single servers. A promotion must be lossless unless the primary is down or cut off, and there the default must fail.
In the first run of seeds 100 to 259, three exceeded the 10 s limit. In two, the first shard's leader moved and the timers restarted; the drivers of one server now share them.
In the third, the new fault delivered old replies during the cut; the scenario now lets those arrive first. All 160 then passed, and later seeds 300 to 499.
A first version counted input when it was polled, not when it arrived, so an idle follower reported bytes that were seconds old.
