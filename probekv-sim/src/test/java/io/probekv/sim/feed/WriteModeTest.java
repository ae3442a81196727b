package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicated write mode, and the loads of its owner. */
final class WriteModeTest extends FeedFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final WriteMode FENCED = WriteMode.of(WriteMode.Kind.FENCED, 7);
  private static final WriteMode RESTORING =
      new WriteMode(WriteMode.Kind.RESTORING, 8, Key.of("first"), "backup 1", true);

  private final ShardControl shards = ShardControl.of(client);

  @Test
  void fenceSurvivesASplitAndARestartOfAllServers() {
    commitWrites(createAdd(firstKey, 1));
    setMode(FENCED, 0);
    splitAt(firstKey);
    cluster.getServers().forEach(SimServer::cutPower);
    cluster.getServers().forEach(SimServer::start);
    cluster.waitUntilHealthy();
    simulator.runForMs(3000);

    long startMs = simulator.getNowMs();
    assertThatThrownBy(() -> commitWrites(createAdd(firstKey, 1)))
        .hasMessageStartingWith("UNAVAILABLE")
        .hasMessageContaining("fenced");
    assertThatThrownBy(
            () ->
                clients.awaitResult(
                    client.runIdempotentAsync("id", txn -> CompletableFuture.completedFuture(1))))
        .hasMessageStartingWith("OUTCOME_UNKNOWN")
        .hasMessageContaining("fenced");
    assertThat(simulator.getNowMs() - startMs).isLessThan(2000);
    assertThat(readText(firstKey)).isEqualTo("1");
  }

  @Test
  void fenceIsConfirmedAfterEveryEarlierCommit() {
    Subscription subscription = startFeed();
    Runnable resume =
        holdMessages(
            message ->
                message instanceof ShardMessage.Decide
                    || message instanceof ShardMessage.QueryVote);
    assertThat(cluster.awaitReply(startTransfer())).isEqualTo(OK);
    CompletableFuture<List<ShardResult>> fence =
        shards.sendToAll(new ShardRequest.SetWriteMode(FENCED, 0), TIMEOUT);
    simulator.runForMs(7000);
    assertThat(fence).isNotDone();

    resume.run();

    long timestamp = clients.awaitResult(fence).get(0).timestamp();
    assertThat(pollCommits(subscription, 1000))
        .singleElement()
        .matches(commit -> commit.timestamp() <= timestamp);
  }

  @Test
  void commitThatWaitsForALockDuringTheFenceIsRefused() {
    SimTransaction holder = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(holder.readForUpdate(firstKey));
    CompletableFuture<Reply> commit =
        coordinator.openConnection(0).beginTransaction().commit(new Write.Delete(firstKey));
    simulator.runForMs(100);

    setMode(FENCED, 0);
    cluster.awaitReply(holder.commit());

    assertThat(cluster.awaitReply(commit).toString()).contains("fenced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lockFromBeforeARestoreCannotCommitAfterIt(boolean writesOtherKey) {
    SimTransaction holder = coordinator.openConnection(0).beginTransaction();
    SimTransaction unrelated = coordinator.openConnection(0).beginTransaction();
    Key unrelatedKey = cluster.findKey(1, "unrelated");
    cluster.awaitReply(holder.readForUpdate(firstKey));
    cluster.awaitReply(unrelated.readForUpdate(unrelatedKey));

    setMode(RESTORING, 0);
    loadWrite(RESTORING.ownerId(), SimTransaction.createPut(firstKey, "1000"));
    setMode(WriteMode.of(WriteMode.Kind.READ_WRITE, RESTORING.ownerId()), 0);

    Write put = SimTransaction.createPut(writesOtherKey ? secondKey : firstKey, "10");
    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(holder.commit(put))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readText(firstKey)).isEqualTo("1000");
    assertThat(cluster.awaitReply(unrelated.commit(createAdd(unrelatedKey, 1)))).isEqualTo(OK);
  }

  @Test
  void restoreEndsAPreparedReaderThatWaitsOnAnotherShard() {
    SimTransaction blocker = coordinator.openConnection(0).beginTransaction();
    SimTransaction reader = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(blocker.readForUpdate(secondKey));
    cluster.awaitReply(reader.readKeys(firstKey));
    CompletableFuture<Reply> commit = reader.commit(SimTransaction.createPut(secondKey, "nil"));
    simulator.runForMs(100);

    setMode(RESTORING, 0);
    loadWrite(RESTORING.ownerId(), SimTransaction.createPut(firstKey, "1000"));
    cluster.awaitReply(blocker.rollback());

    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(commit)))
        .isEqualTo(ErrorCode.ABORTED);
  }

  @Test
  void lockWaitDoesNotDelayAFence() {
    SimTransaction holder = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(holder.readForUpdate(secondKey));
    CompletableFuture<Reply> commit =
        coordinator
            .openConnection(0)
            .beginTransaction()
            .commit(new Write.Delete(firstKey), new Write.Delete(secondKey));
    simulator.runForMs(100);
    long startMs = simulator.getNowMs();

    setMode(FENCED, 0);

    assertThat(simulator.getNowMs() - startMs).isLessThan(500);
    assertThat(cluster.awaitReply(commit).toString()).contains("fenced");
  }

  @Test
  void onlyTheOwnerOrANamedSuccessorChangesTheMode() {
    WriteMode released = WriteMode.of(WriteMode.Kind.READ_WRITE, RESTORING.ownerId());

    assertThat(setMode(FENCED, 0)).containsOnly(FENCED);
    assertThat(setMode(RESTORING, 0)).containsOnly(FENCED);
    assertThat(setMode(RESTORING, FENCED.ownerId())).containsOnly(RESTORING);
    assertThat(setMode(released, 0)).containsOnly(released);
    assertThat(setMode(RESTORING, 0)).containsOnly(released);
    commitWrites(createAdd(firstKey, 1));
  }

  @Test
  void ownerLoadsItsPrefixBesideOtherWritersThroughAStaleMap() {
    Subscription subscription = startFeed();
    setMode(RESTORING, 0);
    splitAt(firstKey);
    Write put = new Write.Put(firstKey, new byte[] {'5'}, 60_000);

    loadWrite(RESTORING.ownerId(), put);
    commitWrites(createAdd(secondKey, 1));

    assertThat(readText(firstKey)).isEqualTo("5");
    assertThat(pollText(subscription, 2000))
        .containsExactly("put " + firstKey + " 5 with TTL", "add " + secondKey + " 1");
    assertThatThrownBy(() -> commitWrites(put)).hasMessageContaining("a restore is incomplete");
    assertThatThrownBy(() -> loadWrite(9, put)).hasMessageContaining("no load from this owner");
    assertThatThrownBy(() -> loadWrite(RESTORING.ownerId(), new Write.Delete(secondKey)))
        .hasMessageContaining("lacks the prefix");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedLoadNeitherRecreatesAnExpiredKeyNorRestartsATtl(boolean isRestarted) {
    Key longLivedKey = cluster.findKey(1, "first-long-lived");
    Write[] writes = {
      new Write.Put(firstKey, new byte[1], 2000), new Write.Put(longLivedKey, new byte[1], 60_000)
    };
    setMode(RESTORING, 0);
    loadWrite(RESTORING.ownerId(), writes);
    long loadedMs = simulator.getNowMs();
    simulator.runForMs(20_000);
    if (isRestarted) {
      splitAt(firstKey);
      cluster.getServers().forEach(SimServer::cutPower);
      cluster.getServers().forEach(SimServer::start);
      cluster.waitUntilHealthy();
      simulator.runForMs(3000);
    }
    assertThat(readValues(firstKey).values()).containsOnlyNulls();
    long ttlMs = readValues(longLivedKey).getTtlMs(0);

    setMode(new WriteMode(RESTORING.kind(), 9, RESTORING.prefix(), "", true), RESTORING.ownerId());
    loadWrite(9, writes);

    assertThat(readValues(firstKey).values()).containsOnlyNulls();
    assertThat(readValues(longLivedKey).getTtlMs(0))
        .isBetween(loadedMs + 59_800 - simulator.getNowMs(), ttlMs + 1);
  }

  @Test
  void ttlOfALaterRestoreStartsAtItsOwnFirstLoad() {
    Write put = new Write.Put(firstKey, new byte[1], 10_000);
    setMode(RESTORING, 0);
    loadWrite(RESTORING.ownerId(), put);
    setMode(WriteMode.of(WriteMode.Kind.READ_WRITE, RESTORING.ownerId()), 0);
    setMode(new WriteMode(RESTORING.kind(), 9, RESTORING.prefix(), "", true), 0);
    simulator.runForMs(20_000);

    loadWrite(9, put);

    assertThat(readValues(firstKey).getTtlMs(0)).isBetween(9800L, 10_200L);
  }

  @Test
  void markerOutsideThePrefixIsWrittenOnlyByTheCurrentOwner() {
    Key marker = Key.of(WriteMode.RESTORE_MARKER_PREFIX + "1");
    Write put = new Write.Put(marker, new byte[] {'1'}, 0);
    setMode(RESTORING, 0);

    loadWrite(RESTORING.ownerId(), put);
    assertThat(readText(marker)).isEqualTo("1");
    assertThatThrownBy(() -> commitWrites(put)).hasMessageContaining("a restore is incomplete");
    setMode(WriteMode.of(WriteMode.Kind.READ_WRITE, 9), RESTORING.ownerId());
    assertThatThrownBy(() -> loadWrite(RESTORING.ownerId(), put))
        .hasMessageContaining("no load from this owner");
  }

  private TxnReply.Values readValues(Key key) {
    return (TxnReply.Values)
        cluster.awaitReply(
            coordinator.openConnection(0).sendRequest(new TxnRequest.Get(List.of(key), 0)));
  }

  private List<WriteMode> setMode(WriteMode mode, long replacedOwnerId) {
    ShardRequest request = new ShardRequest.SetWriteMode(mode, replacedOwnerId);
    return clients.awaitResult(shards.sendToAll(request, TIMEOUT)).stream()
        .map(ShardResult::mode)
        .toList();
  }

  private void loadWrite(long ownerId, Write... writes) {
    clients.awaitResult(shards.loadWrites(ownerId, WriteList.copyOf(List.of(writes)), TIMEOUT));
  }

  private String readText(Key key) {
    byte[] value = clients.awaitResult(client.getAllAsync(List.of(key))).get(0);
    return new String(value, StandardCharsets.UTF_8);
  }
}
