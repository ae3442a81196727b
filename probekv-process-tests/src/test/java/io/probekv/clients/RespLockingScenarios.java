package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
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
              members.get(i).beginTransaction("LABEL member" + i + " GETFORUPDATE " + keys.get(i)))
          .containsExactly("nil");
    }
    for (int i = 0; i < size; i++) {
      members
          .get(i)
          .sendCommands(
              "TXN.GETFORUPDATE TOKEN " + keys.get((i + 1) % size),
              "TXN.COMMIT TOKEN ADD survivors" + size + " 1");
    }
    List<String> outcomes = new ArrayList<>();
    for (RespClient member : members) {
      outcomes.add(member.readReplies(2).get(1));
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
  void commitBehindCreditsToItsLockedKeyIsRead() throws IOException {
    first.beginTransaction("GETFORUPDATE settled");
    first.sendCommands(
        IntStream.range(0, 3_000)
            .mapToObj(index -> "TXN.EXEC settled:credit:" + index + " ADD settled 1")
            .toArray(String[]::new));
    first.sendCommands("TXN.COMMIT TOKEN SET settled 0");

    int creditCount = Collections.frequency(first.readReplies(3_000), "+OK");
    assertThat(first.readReply()).isEqualTo("+OK");
    assertThat(second.runCommand("GET settled")).isEqualTo(Integer.toString(creditCount));
  }

  @Test
  void fiveSecondWaitBehindABusyHolderIsNotAborted() throws Exception {
    first.beginTransaction("GETFORUPDATE busy");
    second.beginTransaction("");
    second.sendCommands("TXN.GETFORUPDATE TOKEN busy", "TXN.COMMIT TOKEN");
    for (int i = 0; i < 10; i++) {
      Thread.sleep(500);
      assertThat(first.runCommand("TXN.GETFORUPDATE TOKEN busy" + i)).isEqualTo("[nil]");
    }
    assertThat(second.hasReply()).isFalse();
    assertThat(first.runCommand("TXN.COMMIT TOKEN SET busy done")).isEqualTo("+OK");
    assertThat(second.readReplies(2)).containsExactly("[done]", "+OK");
  }

  @Test
  void waitEndsAtTheLockTimeoutOrTheDeadline() throws IOException {
    first.beginTransaction("GET limited");
    assertThat(second.runCommand("TXN.BEGIN LOCKTIMEOUT 100 GETFORUPDATE limited"))
        .startsWith("-LOCK_TIMEOUT");
    assertThat(second.runCommand("TXN.BEGIN TIMEOUT 100 GETFORUPDATE limited"))
        .startsWith("-TXN_TIMEOUT");
  }

  @Test
  void connectionClosedWhileWaitingReleasesItsLocks() throws IOException {
    first.beginTransaction("GETFORUPDATE closed1");
    second.beginTransaction("LOCKTIMEOUT 60000 GETFORUPDATE closed2");
    second.sendCommands("TXN.GETFORUPDATE TOKEN closed1", "TXN.COMMIT TOKEN SET closed2 1");
    second.close();
    assertThat(openConnection().beginTransaction("GETFORUPDATE closed2")).containsExactly("nil");
  }

  @Test
  void lockedKeyDoesNotBlockEarlierPipelinedCommands() throws IOException {
    first.beginTransaction("GETFORUPDATE held");
    second.sendCommands("SET free 1", "SET held 1");
    assertThat(second.readReply()).isEqualTo("+OK");
    assertThat(first.runCommand("TXN.COMMIT TOKEN")).isEqualTo("+OK");
    assertThat(second.readReply()).isEqualTo("+OK");
  }

  @Test
  void commitReplyArrivesWhileTheNextPipelinedTransactionWaitsForALock() throws IOException {
    first.beginTransaction("GETFORUPDATE chained2");
    second.beginTransaction("GETFORUPDATE chained1");
    second.sendCommands("TXN.COMMIT TOKEN SET chained1 1", "TXN.BEGIN GETFORUPDATE chained2");
    assertThat(second.readReply()).isEqualTo("+OK");
    assertThat(first.runPipeline("TXN.GET TOKEN chained1", "TXN.COMMIT TOKEN SET chained2 2"))
        .containsExactly("[1]", "+OK");
    assertThat(second.readReply()).endsWith(", 2]");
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
  void retryInheritsTheAgeOfAFailedBegin() throws IOException {
    openConnection().beginTransaction("GETFORUPDATE age0");
    String failure = first.runCommand("TXN.BEGIN LOCKTIMEOUT 100 GETFORUPDATE age0");
    assertThat(failure).startsWith("-LOCK_TIMEOUT");
    second.beginTransaction("GETFORUPDATE age2");
    first.beginTransaction(failure.substring(failure.indexOf("RETRY")) + " GETFORUPDATE age1");
    first.sendCommands("TXN.GETFORUPDATE TOKEN age2", "TXN.COMMIT TOKEN");
    assertThat(second.runCommand("TXN.GETFORUPDATE TOKEN age1")).startsWith("-DEADLOCK");
    assertThat(first.readReplies(2)).containsExactly("[nil]", "+OK");
  }
}
