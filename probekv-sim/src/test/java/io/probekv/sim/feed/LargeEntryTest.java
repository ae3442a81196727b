package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.feed.Subscription;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With the feed on, an add to a key with a TTL is logged twice, each time with its result. */
final class LargeEntryTest extends FeedFixture {
  private long maxEntryBytes;

  @Test
  void transactionAtEveryLimitFitsInFrames() {
    List<Key> counters = createKeys(Limits.MAX_TRANSACTION_KEYS, 94);
    byte[] value = Decimals.formatLong(Long.MAX_VALUE / 2);
    for (int start = 0; start < counters.size(); start += 50_000) {
      commitWrites(
          counters.subList(start, start + 50_000).stream()
              .map(key -> new Write.Put(key, value, Limits.MAX_TTL_MS))
              .toArray(Write[]::new));
      simulator.runForMs(2000);
    }
    Subscription subscription = startFeed();
    cluster.getNetwork().addFilter(this::recordEntrySizes);
    SimTransaction transaction = coordinator.openConnection(0).beginTransaction();
    cluster.awaitReply(
        transaction.readKeys(createKeys(2300, Limits.MAX_KEY_BYTES).toArray(Key[]::new)));
    Write[] adds = counters.stream().map(key -> createAdd(key, 1)).toArray(Write[]::new);

    assertThat(cluster.awaitReply(transaction.commit(adds))).isEqualTo(OK);

    assertThat(maxEntryBytes).isBetween(16L << 20, Limits.MAX_FRAME_BYTES - (4L << 20));
    assertThat(pollCommits(subscription, 1000).stream().map(commit -> commit.writes().size()))
        .containsExactly(counters.size());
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
