package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.feed.Subscription;
import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With the feed on, an add to a key with a TTL is logged twice, each time with its result. */
final class LargeEntryTest extends FeedFixture {
  private long maxEntryBytes;

  private Subscription subscription;

  @Test
  void transactionAtEveryLimitFitsInFrames() {
    cluster.getNetwork().addFilter(this::recordEntrySizes);

    assertThat(cluster.awaitReply(startLargeCommit())).isEqualTo(OK);

    assertThat(maxEntryBytes).isBetween(16L << 20, Limits.MAX_FRAME_BYTES - (4L << 20));
    assertFeedHasTheCommit();
  }

  @Test
  void prepareThatIsLostAfterItsDescriptionLeavesNothingStored() {
    SimServer leader = getLeader(1);
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                recordEntrySizes(envelope)
                    && (maxEntryBytes < 16 << 20 || envelope.from() != leader.getId()));

    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(startLargeCommit())))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    assertThat(pollCommits(subscription, 3000)).isEmpty();
    byte[] metadata =
        getLeader(1).getDisk().getStore(1).get(StoreKeys.encodeMetadataKey(1, "shard/feed/state"));
    assertThat(metadata.length).isLessThan(1000);
  }

  private CompletableFuture<Reply> startLargeCommit() {
    List<Key> counters = createKeys(Limits.MAX_TRANSACTION_KEYS, 94);
    byte[] value = Decimals.formatLong(Long.MAX_VALUE / 2);
    for (int start = 0; start < counters.size(); start += 50_000) {
      commitWrites(
          counters.subList(start, start + 50_000).stream()
              .map(key -> new Write.Put(key, value, Limits.MAX_TTL_MS))
              .toArray(Write[]::new));
      simulator.runForMs(2000);
    }
    subscription = startFeed();
    SimTransaction transaction = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(
        transaction.readKeys(createKeys(2300, Limits.MAX_KEY_BYTES).toArray(Key[]::new)));
    Write[] adds = counters.stream().map(key -> createAdd(key, 1)).toArray(Write[]::new);
    return transaction.commit(adds);
  }

  private void assertFeedHasTheCommit() {
    assertThat(pollCommits(subscription, 1000).stream().map(commit -> commit.writes().size()))
        .containsExactly(Limits.MAX_TRANSACTION_KEYS);
  }

  private boolean recordEntrySizes(Envelope envelope) {
    if (envelope.message() instanceof RaftMessage.Append append) {
      append
          .entries()
          .forEach(entry -> maxEntryBytes = Math.max(maxEntryBytes, entry.payload().length));
    }
    return true;
  }

  private List<Key> createKeys(int keyCount, int keyBytes) {
    return IntStream.range(0, keyCount)
        .mapToObj(i -> "{" + firstKey + "}" + i)
        .map(name -> Key.of(name + "x".repeat(keyBytes - name.length())))
        .toList();
  }
}
