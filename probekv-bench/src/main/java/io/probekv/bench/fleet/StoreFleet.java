package io.probekv.bench.fleet;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.Retries;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Write;
import io.probekv.protocol.wire.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges results between bench machines through expiring keys in the cluster under test. A value
 * is compressed and split into chunks; a header key with the chunk count is written last.
 */
public final class StoreFleet implements Fleet {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final Duration KEY_TTL = Duration.ofDays(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private final ProbeKvClient client;
  private final Settings settings;
  private int round;

  /** {@code timeout} limits the wait for another machine, which may still be loading. */
  public record Settings(String runId, int machineIndex, int machineCount, Duration timeout) {}

  public StoreFleet(ProbeKvClient client, Settings settings) {
    this.client = client;
    this.settings = settings;
  }

  @Override
  public int getMachineIndex() {
    return settings.machineIndex();
  }

  @Override
  public int getMachineCount() {
    return settings.machineCount();
  }

  @Override
  public <T> List<T> gatherValues(Codec<T> codec, T value) {
    round++;
    sendValue("all", codec.encode(value));
    Map<Integer, T> values = new TreeMap<>();
    forEachMachine(sender -> values.put(sender, codec.decode(receiveValue(sender, "all"))));
    return List.copyOf(values.values());
  }

  @Override
  public <T> void exchangeValues(
      Codec<T> codec, IntFunction<T> valueForMachine, Consumer<T> receiver) {
    round++;
    forEachMachine(i -> sendValue(Integer.toString(i), codec.encode(valueForMachine.apply(i))));
    forEachMachine(
        i -> receiver.accept(codec.decode(receiveValue(i, Integer.toString(getMachineIndex())))));
  }

  /** Starts at this machine, so that the machines do not all read from one server at once. */
  private void forEachMachine(IntConsumer action) {
    for (int i = 0; i < getMachineCount(); i++) {
      action.accept((getMachineIndex() + i) % getMachineCount());
    }
  }

  private void sendValue(String recipient, byte[] value) {
    String header = formatHeaderKey(getMachineIndex(), recipient);
    if (round == 1 && readKey(header) != null) {
      throw new IllegalArgumentException(
          "--run-id "
              + settings.runId()
              + " was already used with --machine-index "
              + getMachineIndex());
    }
    byte[] compressed = filterBytes(value, DeflaterInputStream::new);
    int chunkCount = 0;
    for (int start = 0; start < compressed.length; start += CHUNK_BYTES) {
      writeKey(
          header + chunkCount++,
          Arrays.copyOfRange(compressed, start, Math.min(compressed.length, start + CHUNK_BYTES)));
    }
    writeKey(header, Decimals.formatLong(chunkCount));
  }

  private byte[] receiveValue(int sender, String recipient) {
    String header = formatHeaderKey(sender, recipient);
    long deadlineNanos = System.nanoTime() + settings.timeout().toNanos();
    byte[] chunkCount = readKey(header);
    while (chunkCount == null) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "machine "
                + sender
                + " did not write "
                + header
                + " within "
                + settings.timeout().toSeconds()
                + " s");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      chunkCount = readKey(header);
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    for (long i = 0; i < Decimals.parseLong(chunkCount).orElseThrow(); i++) {
      compressed.writeBytes(
          Objects.requireNonNull(
              readKey(header + i), "acknowledged key " + header + i + " is missing"));
    }
    return filterBytes(compressed.toByteArray(), InflaterInputStream::new);
  }

  private String formatHeaderKey(int sender, String recipient) {
    return "{fleet:" + settings.runId() + ":" + round + ":" + sender + ":" + recipient + "}";
  }

  private byte @Nullable [] readKey(String key) {
    return Retries.retryIdempotent(
            () -> client.getAllAsync(List.of(Namespace.BENCH.createKey(key))))
        .join()
        .get(0);
  }

  private void writeKey(String key, byte[] value) {
    Retries.retryIdempotent(
            () ->
                client.writeAsync(
                    List.of(
                        new Write.Put(Namespace.BENCH.createKey(key), value, KEY_TTL.toMillis()))))
        .join();
  }

  private static byte[] filterBytes(byte[] bytes, UnaryOperator<InputStream> filter) {
    try (InputStream input = filter.apply(new ByteArrayInputStream(bytes))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
