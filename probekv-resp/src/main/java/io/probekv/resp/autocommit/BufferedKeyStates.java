package io.probekv.resp.autocommit;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.TxnReply;
import io.probekv.resp.command.KeyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies one transaction's buffered writes to its stored values. A block can read a key 100,000
 * times, so no value is copied, and each unmerged write is applied once.
 */
final class BufferedKeyStates {
  /** A key's {@code state} after {@code writeCount} of its unmerged writes. */
  private record Progress(KeyState state, int writeCount) {}

  private final TxnReply.Values stored;
  private final Map<Key, Progress> progressByKey = new HashMap<>();

  BufferedKeyStates(TxnReply.Values stored) {
    this.stored = stored;
  }

  /**
   * Returns the keys of {@code view}, whose stored values start at {@code offset}. Views must be
   * passed in the order of their creation.
   */
  List<KeyState> listStates(WriteBuffer.View view, int offset) {
    List<KeyState> states = new ArrayList<>(view.keys().size());
    for (int i = 0; i < view.keys().size(); i++) {
      byte[] value = stored.values().get(offset + i);
      KeyState state =
          new KeyState(
              value, value == null ? 0 : stored.getTtlMs(offset + i), stored.getKind(offset + i));
      Write write = view.writes().isEmpty() ? null : view.writes().get(i);
      if (write != null) {
        state = applyWrite(write, state);
        List<Write> laterWrites = view.laterWrites().get(write.key());
        state = laterWrites == null ? state : applyLaterWrites(write.key(), laterWrites, state);
      }
      states.add(state);
    }
    return states;
  }

  private KeyState applyLaterWrites(Key key, List<Write> writes, KeyState initial) {
    Progress progress = progressByKey.getOrDefault(key, new Progress(initial, 0));
    KeyState state = progress.state();
    for (Write write : writes.subList(progress.writeCount(), writes.size())) {
      state = applyWrite(write, state);
    }
    progressByKey.put(key, new Progress(state, writes.size()));
    return state;
  }

  private static KeyState applyWrite(Write write, KeyState state) {
    if (write instanceof Write.Put put) {
      return new KeyState(put.value(), put.ttlMs(), put.kind());
    }
    byte[] value = WriteBuffer.applyWrite(write, state.value());
    return new KeyState(value, value == null ? 0 : state.ttlMs(), ValueKind.PLAIN);
  }
}
