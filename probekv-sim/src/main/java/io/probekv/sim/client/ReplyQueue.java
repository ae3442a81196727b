package io.probekv.sim.client;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.wire.Codec;
import io.probekv.sim.SimLoop;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** Delivers the replies of one connection in order, at a limited rate. It runs on their loop. */
final class ReplyQueue {
  private static final Codec<Reply> CODEC = Codec.of(Reply.class);
  private static final long MAX_STEP_MICROS = 50_000;

  private record Transfer(long sizeBytes, Runnable onArrival) {}

  private final SimLoop loop;
  private final LongSupplier getBytesPerSecond;
  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();
  private Runnable onInput = () -> {};

  /** {@code getBytesPerSecond} returns 0 for no limit. */
  ReplyQueue(SimLoop loop, LongSupplier getBytesPerSecond) {
    this.loop = loop;
    this.getBytesPerSecond = getBytesPerSecond;
  }

  void setInputListener(Runnable listener) {
    onInput = listener;
  }

  void addReply(Reply reply, Runnable onArrival) {
    if (transfers.isEmpty() && getBytesPerSecond.getAsLong() == 0) {
      onArrival.run();
      return;
    }
    transfers.add(new Transfer(CODEC.encode(reply).length, onArrival));
    if (transfers.size() == 1) {
      transferBytes(transfers.element().sizeBytes());
    }
  }

  private void transferBytes(long remainingBytes) {
    long rate = getBytesPerSecond.getAsLong();
    long durationMicros = rate == 0 ? 0 : 1_000_000 * remainingBytes / rate;
    if (durationMicros <= MAX_STEP_MICROS) {
      loop.scheduleMicros(durationMicros, this::finishTransfer);
      return;
    }
    loop.scheduleMicros(
        MAX_STEP_MICROS,
        () -> {
          onInput.run();
          transferBytes(remainingBytes - rate * MAX_STEP_MICROS / 1_000_000);
        });
  }

  private void finishTransfer() {
    Transfer finished = transfers.remove();
    if (!transfers.isEmpty()) {
      transferBytes(transfers.element().sizeBytes());
    }
    finished.onArrival().run();
  }
}
