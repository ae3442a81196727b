# The history check and the simulator

## Problem

The promises need a check that uses only what clients see, runs on both the simulator and real processes, and is cheap enough for 100,000 seeds.

## Checker

- Searching for a serial order is exponential, so it was not tried. Values name their dependencies instead, and the check is a cycle search.
- Plain list-append does not reach commuting adds, the feature most likely to break snapshots. A sum does not say which adds it contains, so each add gets its own base-4 digit and a counter is retired after 31 adds. Base 2 would turn an add applied twice into another valid add.
- Lists keep only their last few elements. Every append is a read followed by a put, so the version order follows from the writers' reads.
- Snapshot reads promise less real-time order than locking transactions. One graph with real-time edges would reject a legal snapshot that is concurrent with two unrelated commits. So there are two graphs, and a separate freshness rule for first reads.
- A real run changes its key space every 500 attempts. Strict serializability composes over disjoint keys, so nothing is lost and each graph stays small.
- The real run keeps its whole record and reads the final state at the end. Checking each key space as it is retired would bound memory, but would not test that its data survives later faults.
- RESP goes through Jedis, so that the check shares no code with the server's RESP codec.

## Simulator

- Steady load over tens of virtual seconds would spend nearly all CPU on transactions that meet no fault. Load comes in bursts at the start and end of each fault.
- Triggers draw a message type uniformly. Drawing a message would nearly always hit a heartbeat.
- Seeds 1 to 1,000 averaged 530 attempts, 8 faults and 42 virtual seconds. 5,000 seeds took 48.5 s on 8 threads of a shared machine, about 0.08 s a seed and thread.
- Wrong guess: that independent, overlapping faults would exercise disk recovery well. They run its code in most seeds, but almost never make a commit depend on it. See planted-bugs.md.
