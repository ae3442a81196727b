package io.probekv.sim.deadlock;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Transactions in random age order, each of which holds one key and requests the next one's. */
final class Ring {
  private final DeadlockFixture fixture;
  private final List<Key> keys = new ArrayList<>();
  private final List<Long> ages = new ArrayList<>();
  private final List<CompletableFuture<Reply>> requests = new ArrayList<>();
  final List<ScriptedTransaction> members = new ArrayList<>();

  /**
   * Takes the first locks, using only the coordinators and shard leaders on servers 1 to {@code
   * serverCount}.
   */
  Ring(DeadlockFixture fixture, int length, int serverCount) {
    this.fixture = fixture;
    SimCluster cluster = fixture.cluster;
    List<Integer> shardIds =
        new ArrayList<>(
            cluster.getMap().shards().stream()
                .map(ShardInfo::id)
                .filter(id -> cluster.getLeaderId(id) <= serverCount)
                .toList());
    Random random = new Random(fixture.simulator.getRandom().nextLong());
    Collections.shuffle(shardIds, random);
    for (int i = 0; i < length; i++) {
      ages.add(fixture.allocateAge());
    }
    Collections.shuffle(ages, random);
    List<CompletableFuture<Reply>> firstReads = new ArrayList<>();
    for (int i = 0; i < length; i++) {
      keys.add(cluster.findKey(shardIds.get(i % shardIds.size()), "ring" + ages.get(i)));
      members.add(fixture.beginTransaction(1 + i % serverCount, ages.get(i)));
      firstReads.add(members.get(i).lockExclusive(keys.get(i)));
    }
    firstReads.forEach(fixture::awaitGrant);
  }

  /** Sends every request except the closing one. */
  void startChain() {
    for (int i = 0; i + 1 < members.size(); i++) {
      requests.add(members.get(i).lockAndCommit(keys.get(i + 1)));
    }
  }

  /** Sends the closing request and returns the milliseconds until the first grant. */
  double closeCycle() {
    requests.add(members.get(members.size() - 1).lockAndCommit(keys.get(0)));
    return fixture.awaitFirstGrant(requests);
  }

  /** Forms the cycle, with {@code closingDelayMs} before its last edge, and checks the outcome. */
  double measureResolutionMs(long closingDelayMs) {
    startChain();
    fixture.simulator.runForMs(closingDelayMs);
    double resolutionMs = closeCycle();
    ErrorCode[] expected = new ErrorCode[members.size()];
    int youngestIndex = ages.indexOf(Collections.max(ages));
    expected[youngestIndex] = ErrorCode.DEADLOCK;
    assertThat(fixture.awaitErrorCodes(members))
        .as(
            () ->
                members.stream()
                    .map(ScriptedTransaction::getFailure)
                    .filter(Objects::nonNull)
                    .toList()
                    .toString())
        .containsExactly(expected);
    assertThat(
            requireNonNull(requireNonNull(members.get(youngestIndex).getFailure()).cycle())
                .members())
        .extracting(DeadlockCycle.Member::key)
        .containsExactlyInAnyOrderElementsOf(keys);
    return resolutionMs;
  }
}
