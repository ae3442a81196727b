# The majority of the listed servers

A model tester listed three servers of each of two clusters. Of 30 clients, 13 connected to one cluster and 11 to the other.

**Cause.** `ClusterDiscovery` asked a random five of the addresses, and followed the majority of those.

**Fix.** It asks every address at once, and needs a majority of all. Without one, all that answer within the failover timeout must
agree, as before. Widening the sample only after a disagreement would not do: five of eleven addresses can all be the minority's.

**Cost.** One short connection for each listed address. If half of them are silent, `connect` takes the failover timeout.

**Test.** `ProbeKvClientTest.majorityIsThatOfAllSeeds`.
