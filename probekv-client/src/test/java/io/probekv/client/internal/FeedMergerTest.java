package io.probekv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.ProbeKvException;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.transport.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Answers the reads of a subscription to two shards by hand. */
final class FeedMergerTest {
  private static final int SECOND_SLOT = Key.SLOT_COUNT / 2;
  private static final long START = 1_000_000;
  private static final long RESOLVED = 2_000_000;
  private static final long EPOCH_ID = ClusterEpoch.createId(1, 5);

  private record PendingRead(FeedRequest.Read read, FeedTransport.Listener listener) {}

  private final Map<Integer, PendingRead> readsBySlot = new HashMap<>();
  private final FeedCursor start = new FeedCursor(1, START);
  private long epochId;
  private int clusterVersion = ClusterVersions.FOURTH;
  private long keyFilterId;

  @Test
  void savedCursorHasTheScopeOfItsPages() {
    epochId = EPOCH_ID;
    keyFilterId = -7;

    assertThat(readCursor(start))
        .isEqualTo(new FeedCursor(1, RESOLVED, new ReadScope(EPOCH_ID, -7)));
  }

  @Test
  void cursorKeepsItsReleasedFormBeforeFinalization() {
    clusterVersion = ClusterVersions.THIRD;

    assertThat(readCursor(start).toString()).matches("0{15}1-2000000-\\p{XDigit}{8}");
  }

  @Test
  void otherKeyPatternsEndTheSubscription() {
    FeedCursor saved = readCursor(start).withTimestamp(START);
    keyFilterId = 7;

    assertRefused(saved, FailureReason.KEY_FILTER_CHANGED);
  }

  @Test
  void acceptedLossEndsTheSubscription() {
    FeedCursor saved = readCursor(start).withTimestamp(START);
    epochId = EPOCH_ID;

    assertRefused(saved, FailureReason.EPOCH_CHANGED);
  }

  @Test
  void largeCommitIsNotKeptUntilItIsNextEvenIfTheShardSendsIt() {
    FeedMerger merger = startMerger(start);
    long commitTimestamp = START + 500_000;
    FeedEntry commit =
        FeedEntry.ofWrites(
            commitTimestamp,
            new TxnId(1, 0, 1, 1),
            List.of(new Write.Put(Key.of("large"), new byte[8 << 20], 0)));

    assertThat(answerRead(SECOND_SLOT, List.of(commit)).defersLargeEntries()).isTrue();
    answerRead(0, List.of());
    FeedBatch first = pollBatch(merger).join();

    assertThat(first.getResolvedTimestamp()).isEqualTo(commitTimestamp - 1);
    assertThat(first.listCommits()).isEmpty();
    assertThat(answerRead(SECOND_SLOT, List.of(commit)).after())
        .isEqualTo(FeedPosition.createAfter(commitTimestamp - 1));
    assertThat(pollBatch(merger).join().listCommits()).hasSize(1);
  }

  @Test
  void shardWhoseFilterSelectedNothingIsReadOnAtOnce() {
    startMerger(start);

    answerRead(0, List.of(), START + 500_000);

    assertThat(readsBySlot).containsKey(0);
  }

  @Test
  void subscriptionWithASharedBudgetReadsLittleUntilItHasItsShare() {
    new FeedMerger(new RecordingTransport(), FeedOptions.DEFAULT, start, sizeBytes -> true).tick();

    assertThat(answerRead(0, List.of()).maxBytes()).isEqualTo(FeedFetcher.MIN_CREDIT_BYTES);
  }

  private void assertRefused(FeedCursor cursor, FailureReason reason) {
    assertThatThrownBy(() -> readCursor(cursor))
        .cause()
        .hasMessageEndingWith("continue from the cursor " + start)
        .isInstanceOfSatisfying(
            ProbeKvException.class, failure -> assertThat(failure.getReason()).isEqualTo(reason));
    assertThat(readCursor(start).timestamp()).isEqualTo(RESOLVED);
  }

  private FeedCursor readCursor(FeedCursor cursor) {
    FeedMerger merger = startMerger(cursor);
    answerRead(0, List.of());
    answerRead(SECOND_SLOT, List.of());
    return FeedCursor.parseText(pollBatch(merger).join().getCursor());
  }

  private FeedMerger startMerger(FeedCursor cursor) {
    FeedMerger merger = new FeedMerger(new RecordingTransport(), FeedOptions.DEFAULT, cursor, null);
    merger.tick();
    return merger;
  }

  private static CompletableFuture<FeedBatch> pollBatch(FeedMerger merger) {
    CompletableFuture<FeedBatch> batch = new CompletableFuture<>();
    merger.startPoll(batch, 0);
    return batch;
  }

  private FeedRequest.Read answerRead(int firstSlot, List<FeedEntry> entries) {
    return answerRead(firstSlot, entries, RESOLVED);
  }

  private FeedRequest.Read answerRead(int firstSlot, List<FeedEntry> entries, long endTimestamp) {
    PendingRead pending = readsBySlot.remove(firstSlot);
    FeedStatus status =
        new FeedStatus(firstSlot + SECOND_SLOT, 1000, 0, 0, RESOLVED, 0)
            .withScope(clusterVersion, keyFilterId);
    FeedReply.Page page = new FeedReply.Page(entries, FeedPosition.createAfter(endTimestamp), null);
    pending.listener().onResult(new ClusterReply.Feed(new FeedReply.Result(status, page)), null);
    return pending.read();
  }

  private final class RecordingTransport implements FeedTransport {
    @Override
    public ClusterMap getClusterMap() {
      return new ClusterMap(
          1,
          1,
          List.of(new ServerInfo(1, "a", "localhost:1")),
          List.of(
              new ShardInfo(1, 0, SECOND_SLOT, List.of(1), 1, List.of(), 0, 0),
              new ShardInfo(2, SECOND_SLOT, Key.SLOT_COUNT, List.of(1), 1, List.of(), 0, 0)),
          List.of(1));
    }

    @Override
    public long getEpochId() {
      return epochId;
    }

    @Override
    public long getInputAgeMs() {
      return 0;
    }

    @Override
    public long getNowMicros() {
      return 0;
    }

    @Override
    public <T> CompletableFuture<T> createResult() {
      return new CompletableFuture<>();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayMicros, Runnable task) {}

    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public <T> T awaitResult(Supplier<CompletableFuture<T>> operation, Runnable onInterrupt) {
      return operation.get().join();
    }

    @Override
    public void sendRequest(int firstSlot, ClusterRequest request, Listener listener) {
      FeedRequest.Read read = (FeedRequest.Read) ((ClusterRequest.Feed) request).request();
      readsBySlot.put(firstSlot, new PendingRead(read, listener));
    }

    @Override
    public void sendRequest(Connection connection, Request request, Consumer<Reply> onReply) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Reply> callCluster(ClusterRequest request) {
      throw new UnsupportedOperationException();
    }
  }
}
