package io.probekv.core.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeedPageBuilderTest {
  @Test
  void pagesDivideEqualTimestampsWithoutLossOrRepetition() {
    Random random = new Random(1);
    List<FeedEntry> entries = new ArrayList<>();
    for (int sequence = 0; sequence < 300; sequence++) {
      entries.add(
          new FeedEntry(
              1 + random.nextInt(12), new TxnId(1, 0, 1, sequence), new byte[random.nextInt(400)]));
    }

    List<FeedEntry> received = new ArrayList<>();
    FeedPosition position = FeedPosition.createAfter(2);
    while (position.getCompleteTimestamp() < 10) {
      FeedReply.Page page =
          new FeedPageBuilder(new FeedRequest.Read(0, position, FeedFilter.ALL, 350), 10)
              .buildPage(entries);
      assertThat(page.end()).isGreaterThan(position);
      received.addAll(page.entries());
      position = page.end();
    }

    entries.removeIf(entry -> entry.timestamp() <= 2 || entry.timestamp() > 10);
    entries.sort(FeedEntry::compareEntries);
    assertThat(received).isEqualTo(entries);
  }
}
