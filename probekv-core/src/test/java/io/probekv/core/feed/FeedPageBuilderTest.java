package io.probekv.core.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.peer.LogicalWrites;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.WireWriter;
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

    UnstoredEntries unstored = new UnstoredEntries();
    for (FeedEntry entry : entries) {
      byte[] content = entry.encodedContent();
      unstored.addEntry(entry.timestamp(), entry.txnId(), content, content.length);
    }
    List<ChunkBuffer.Slice> chunks = new ArrayList<>();
    // A checkpoint in progress is read both from memory and from the store.
    unstored.collectEntries(0, Long.MAX_VALUE, chunks);
    unstored.collectEntries(0, Long.MAX_VALUE, chunks);

    List<FeedEntry> received = new ArrayList<>();
    FeedPosition position = FeedPosition.createAfter(2);
    while (position.getCompleteTimestamp() < 10) {
      FeedReply.Page page =
          new FeedPageBuilder(new FeedRequest.Read(0, position, FeedFilter.ALL, 350), 10)
              .buildPage(chunks);
      assertThat(page.end()).isGreaterThan(position);
      received.addAll(page.listEntries());
      position = page.end();
    }

    entries.removeIf(entry -> entry.timestamp() <= 2 || entry.timestamp() > 10);
    entries.sort(FeedEntry::compareEntries);
    assertThat(received).usingRecursiveComparison().isEqualTo(entries);
  }

  private record ReleasedChunk(List<FeedEntry> entries) {}

  @Test
  void storedChunkIsAListThatEndsWithItsLatestEntry() {
    ChunkBuffer chunk = new ChunkBuffer();
    for (int timestamp : List.of(5, 9, 7)) {
      chunk.addEntry(timestamp, new TxnId(255, 0, -1, timestamp), new byte[200], timestamp);
    }
    WireWriter stored = new WireWriter(0);
    chunk.writeStoredForm(stored);

    assertThat(Codec.of(ReleasedChunk.class).decode(stored.toByteArray()).entries())
        .extracting(entry -> entry.encodedContent().length)
        .containsExactly(5, 7, 9);
  }

  @Test
  void copiedWritesEqualTheEncodedClientWrites() {
    Key key = Key.of("counter");
    List<Write> writes =
        List.of(
            new Write.Add(key.getStripe(3), -5, 0),
            new Write.Put(Key.of("record"), new byte[300], 60_000, ValueKind.RECORD),
            new Write.Delete(Key.of("")));
    WireWriter content = new WireWriter(0);

    FeedEntry.writeUnchangedWrites(content, new WriteCursor(), WriteList.copyOf(writes));

    List<Write> clientWrites = LogicalWrites.UNCHANGED.translateWrites(writes);
    assertThat(content.toByteArray())
        .isEqualTo(FeedEntry.ofWrites(1, new TxnId(1, 0, 1, 1), clientWrites).encodedContent());
  }
}
