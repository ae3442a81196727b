package io.probekv.client;

import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a transaction, whose reads block. After any {@link ProbeKvException} the attempt
 * has ended, and every later read or commit throws the same code. An interrupt ends it with {@code
 * ERR}, unless its commit can no longer be cancelled.
 */
public final class Transaction implements TransactionWriter, AutoCloseable {
  private static final int SCAN_PAGE_KEYS = 1_000;

  private final AsyncTransaction delegate;
  private final Runnable onInterrupt;

  Transaction(AsyncTransaction delegate) {
    this.delegate = delegate;
    this.onInterrupt = () -> delegate.getAttempt().stop(BlockingCalls.INTERRUPTED);
  }

  /**
   * Reads {@code key} under a shared lock, or at the snapshot if read-only. A missing key is null.
   */
  public byte @Nullable [] get(Key key) {
    return awaitResult(() -> delegate.get(key));
  }

  public byte @Nullable [] get(String key) {
    return get(Key.of(key));
  }

  /** Reads {@code key} as {@link #get(Key)} does and decodes it as UTF-8. */
  public @Nullable String getString(String key) {
    byte[] value = get(key);
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  /** Reads {@code key} under an exclusive lock. A missing key is locked too. */
  public byte @Nullable [] getForUpdate(Key key) {
    return awaitResult(() -> delegate.getForUpdate(key));
  }

  public byte @Nullable [] getForUpdate(String key) {
    return getForUpdate(Key.of(key));
  }

  /**
   * Reads a counter. A missing key is 0; a value that is not a decimal int64 is {@code
   * CONDITION_FAILED}.
   */
  public long getLong(Key key) {
    return awaitResult(() -> delegate.getLong(key));
  }

  public long getLong(String key) {
    return getLong(Key.of(key));
  }

  public long getLongForUpdate(Key key) {
    return awaitResult(() -> delegate.getLongForUpdate(key));
  }

  public long getLongForUpdate(String key) {
    return getLongForUpdate(Key.of(key));
  }

  /**
   * Reads {@code keys} in one round trip, as {@link #get(Key)} does. The values are in the same
   * order.
   */
  public List<byte @Nullable []> getAll(List<Key> keys) {
    return awaitResult(() -> delegate.getAll(keys));
  }

  /** Locks {@code keys} exclusively, in parallel, and reads about 3,000 in each round trip. */
  public List<byte @Nullable []> getAllForUpdate(List<Key> keys) {
    return awaitResult(() -> delegate.getAllForUpdate(keys));
  }

  /** Reads one page, as {@link AsyncTransaction#scanPage} does. */
  public ScanPage scanPage(Key prefix, byte[] cursor, int limit) {
    return awaitResult(() -> delegate.scanPage(prefix, cursor, limit));
  }

  /**
   * Passes every key that starts with {@code prefix} to {@code consumer}, in a read-only
   * transaction. Keys with the same hash tag arrive in byte order. The consumer may take any time.
   */
  public void scan(String prefix, Consumer<ScanEntry> consumer) {
    delegate.getAttempt().getReads().beginScan();
    try {
      byte[] cursor = {};
      while (cursor != null) {
        ScanPage page = scanPage(Key.of(prefix), cursor, SCAN_PAGE_KEYS);
        page.entries().forEach(consumer);
        cursor = page.nextCursor();
      }
    } finally {
      delegate.getAttempt().getReads().endScan();
    }
  }

  /**
   * Returns the first {@code limit} keys that start with {@code prefix} and are within {@code
   * bounds}, in a read-only transaction. Bounds need a prefix with a hash tag.
   */
  public List<ScanEntry> scan(String prefix, ScanBounds bounds, int limit) {
    List<ScanEntry> entries = new ArrayList<>();
    byte[] nextCursor = {};
    do {
      byte[] cursor = nextCursor;
      int pageLimit = Math.min(SCAN_PAGE_KEYS, limit - entries.size());
      ScanPage page =
          awaitResult(() -> delegate.scanPage(Key.of(prefix), bounds, cursor, pageLimit));
      entries.addAll(page.entries());
      nextCursor = page.nextCursor();
    } while (nextCursor != null && entries.size() < limit);
    return entries;
  }

  /**
   * Discards the writes, and ends the transaction with {@code CONDITION_FAILED} and {@code reason}
   * once its reads have proved valid. {@code runIdempotent} stores that, and every repeat gets it.
   *
   * @throws ProbeKvException always, to leave the function; catching it does not undo the decline
   */
  public void decline(String reason) {
    delegate.decline(reason);
  }

  @Override
  public void write(Write write) {
    delegate.write(write);
  }

  /** Commits, as {@link AsyncTransaction#commit} does. */
  public void commit() {
    awaitResult(delegate::commit);
  }

  /** See {@link AsyncTransaction#getCommitTimestamp}. */
  public long getCommitTimestamp() {
    return delegate.getCommitTimestamp();
  }

  /** Ends the transaction without its writes, as {@link AsyncTransaction#validateReads} does. */
  public void validateReads() {
    awaitResult(delegate::validateReads);
  }

  /** Discards the writes and releases the locks. Does nothing after {@link #commit()}. */
  public void rollback() {
    BlockingCalls.awaitResult(delegate::rollback);
  }

  /** Starts {@link #rollback()} without waiting for it. */
  @Override
  public void close() {
    delegate.close();
  }

  AsyncTransaction getDelegate() {
    return delegate;
  }

  <T extends @Nullable Object> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    return BlockingCalls.awaitResult(operation, onInterrupt);
  }
}
