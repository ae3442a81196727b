package io.probekv.server.warmup;

import io.probekv.core.runtime.Loop;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Store} of a warm-up node. */
final class MemoryStore implements Store, StoreWriter {
  private final TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
  private final Loop loop;

  MemoryStore(Loop loop) {
    this.loop = loop;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return values.get(key);
  }

  @Override
  public boolean mayContain(byte[] key) {
    return values.containsKey(key);
  }

  @Override
  public <T> void read(Supplier<T> task, Consumer<T> onRead) {
    T result = task.get();
    loop.runAtTurnEnd(() -> onRead.accept(result));
  }

  @Override
  public void write(StoreBatch batch, Runnable onWritten) {
    batch.writeTo(this);
    loop.runAtTurnEnd(onWritten);
  }

  @Override
  public void flush(Runnable onDurable) {
    loop.runAtTurnEnd(onDurable);
  }

  @Override
  public void awaitDurable(Runnable onDurable) {
    flush(onDurable);
  }

  @Override
  public StoreView openView() {
    TreeMap<byte[], byte[]> snapshot = new TreeMap<>(values);
    return new StoreView() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return snapshot.get(key);
      }

      @Override
      public void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
        NavigableMap<byte[], byte[]> entries =
            snapshot.subMap(range.start(), true, range.end(), false);
        for (Map.Entry<byte[], byte[]> entry :
            (isReverse ? entries.descendingMap() : entries).entrySet()) {
          if (!visitor.test(entry.getKey(), entry.getValue())) {
            return;
          }
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void put(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    values.put(
        Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength),
        Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength));
  }

  @Override
  public void delete(byte[] key) {
    values.remove(key);
  }

  @Override
  public void deleteRange(KeyRange range) {
    values.subMap(range.start(), range.end()).clear();
  }
}
