package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lock waits and deadlocks between RESP connections to different servers. */
abstract class RespLockingScenarios extends ClusterScenarios {
  RespLockingScenarios(LocalCluster cluster) {
    super(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8})
  void ringLosesExactlyOneMemberWithDeadlock(int size) throws IOException {
    List<RespClient> members = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      members.add(openConnection());
      keys.add("ring" + size + ":" + i);
      assertThat(
              members
                  .get(i)
                  .runPipeline("TXN.BEGIN LABEL member" + i, "TXN.GETFORUPDATE " + keys.get(i)))
          .containsExactly("+OK", "nil");
    }
    for (int i = 0; i < size; i++) {
      members
          .get(i)
          .sendCommands(
              "TXN.GETFORUPDATE " + keys.get((i + 1) % size),
              "TXN.ADD survivors" + size + " 1",
              "TXN.COMMIT");
    }
    List<String> outcomes = new ArrayList<>();
    for (RespClient member : members) {
      outcomes.add(member.readReplies(3).get(2));
    }
    assertThat(outcomes)
        .filteredOn(outcome -> !outcome.equals("+OK"))
        .singleElement()
        .asString()
        .startsWith("-DEADLOCK")
        .contains(keys)
        .contains("member0", "EXCLUSIVE", "shard");
    assertThat(first.runCommand("GET survivors" + size)).isEqualTo(Integer.toString(size - 1));
  }

  @Test
  void fiveSecondWaitBehindABusyHolderIsNotAborted() throws Exception {
    first.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE busy");
    second.runCommand("TXN.BEGIN");
    second.sendCommands("TXN.GETFORUPDATE busy", "TXN.COMMIT");
    for (int i = 0; i < 10; i++) {
      Thread.sleep(500);
      assertThat(first.runCommand("TXN.GETFORUPDATE busy" + i)).isEqualTo("nil");
    }
    assertThat(second.hasReply()).isFalse();
    assertThat(first.runPipeline("TXN.SET busy done", "TXN.COMMIT")).containsOnly("+OK");
    assertThat(second.readReplies(2)).containsExactly("done", "+OK");
  }

  @Test
  void waitBeyondItsLimitIsLockTimeout() throws IOException {
    first.runPipeline("TXN.BEGIN", "TXN.GET limited");
    assertThat(second.runPipeline("TXN.BEGIN LOCKTIMEOUT 100", "TXN.GETFORUPDATE limited").get(1))
        .startsWith("-LOCK_TIMEOUT");
  }

  @Test
  void connectionClosedWhileWaitingReleasesItsLocks() throws IOException {
    first.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE closed1");
    second.runPipeline(
        "TXN.BEGIN LOCKTIMEOUT 60000", "TXN.GETFORUPDATE closed2", "TXN.SET closed2 1");
    second.sendCommands("TXN.GETFORUPDATE closed1", "TXN.COMMIT");
    second.close();
    assertThat(openConnection().runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE closed2", "TXN.COMMIT"))
        .containsExactly("+OK", "nil", "+OK");
  }

  @Test
  void lockedKeyDoesNotBlockEarlierPipelinedCommands() throws IOException {
    first.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE held");
    second.sendCommands("SET free 1", "SET held 1");
    assertThat(second.readReply()).isEqualTo("+OK");
    assertThat(first.runCommand("TXN.COMMIT")).isEqualTo("+OK");
    assertThat(second.readReply()).isEqualTo("+OK");
  }

  @Test
  void commitReplyArrivesWhileTheNextPipelinedTransactionWaitsForALock() throws IOException {
    first.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE chained2");
    second.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE chained1");
    second.sendCommands(
        "TXN.SET chained1 1", "TXN.COMMIT", "TXN.BEGIN", "TXN.GETFORUPDATE chained2");
    assertThat(second.readReplies(3)).containsOnly("+OK");
    assertThat(first.runPipeline("TXN.GET chained1", "TXN.SET chained2 2", "TXN.COMMIT"))
        .containsExactly("1", "+OK", "+OK");
    assertThat(second.readReply()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void concurrentIncrementsOfHotKeysReturnEachValueOnce(int keyCount) throws IOException {
    String[] pipeline =
        IntStream.range(0, keyCount)
            .mapToObj(i -> "INCR hot" + keyCount + ":" + i)
            .toArray(String[]::new);
    List<RespClient> clients = new ArrayList<>();
    for (int i = 0; i < 48; i++) {
      clients.add(openConnection());
    }
    List<List<String>> replies = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (RespClient client : clients) {
        client.sendCommands(pipeline);
      }
      for (RespClient client : clients) {
        replies.add(client.readReplies(keyCount));
      }
    }
    List<String> expected =
        IntStream.rangeClosed(1, replies.size()).mapToObj(value -> ":" + value).toList();
    IntStream.range(0, keyCount)
        .forEach(
            keyIndex ->
                assertThat(replies)
                    .map(reply -> reply.get(keyIndex))
                    .containsExactlyInAnyOrderElementsOf(expected));
  }

  @Test
  void transactionAfterARetryableAbortInheritsItsAge() throws IOException {
    openConnection().runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE age0");
    assertThat(
            first
                .runPipeline("TXN.BEGIN LOCKTIMEOUT 100", "TXN.GETFORUPDATE age0", "TXN.COMMIT")
                .get(2))
        .startsWith("-LOCK_TIMEOUT");
    second.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE age2");
    first.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE age1");
    first.sendCommands("TXN.GETFORUPDATE age2", "TXN.COMMIT");
    assertThat(second.runCommand("TXN.GETFORUPDATE age1")).startsWith("-DEADLOCK");
    assertThat(first.readReplies(2)).containsExactly("nil", "+OK");
  }
}
