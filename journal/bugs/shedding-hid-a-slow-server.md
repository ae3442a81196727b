# Shedding hid a slow server

`SlowServerTest` found it with other seeds. All figures are simulated. One of three servers gets a quarter of its processor. In 5 of
8 seeds, it was not named within 10 s, or its leaderships did not end evenly on the other two.

## Causes and fixes

- **No verdict (4 seeds).** The saturated loop shed three leaderships before the detector had 3 s of evidence. It then stayed 77 to 89% busy,
  and its appends varied between 0.6 and 7 times the limit. Each quiet second erased suspicion. While such a server is settling and at
  least 80% busy, it must now meet the recovery limit, like an evacuated server.
- **Seven and five leaderships (1 seed).** All three shed leaderships went to one server, chosen by rates averaged over about 2 s of load. Among
  receivers within 20% of the lowest load, an urgent transfer now goes to the one with the fewest leaderships per loop.

The 80% is the planner's margin of 20%, but it was chosen after measuring. It separates this server from the loop that is ten times
slower in `SheddingTest`, which has a similar usual latency, is 64 to 76% busy, and keeps one leadership.

## Cost

For about 7 s after shedding, a very busy server is named at 1.75 times its peers' latency instead of 2.5 times. An urgent transfer may
choose a receiver with up to 25% more load than the best.

## Tests

The scenario holds in 24 of 24 seeds. `SlowServerPlanningTest` has `serverNearSaturationAfterSheddingMustMeetTheRecoveryLimit` and
`shedLeadershipsSpreadOverReceiversWhoseLoadsAreWithinTheMargin`.

`SheddingTest` at a slowdown of 10 holds in 19 of 24 seeds. In the other five the server is under 80% busy and stays above the ordinary
limit, [as before](../decisions/slow-machines.md#a-fourth-transfer).
