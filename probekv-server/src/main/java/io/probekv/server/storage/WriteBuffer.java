package io.probekv.server.storage;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store as its readers see it: a snapshot of RocksDB, overlaid with the batches that RocksDB
 * does not have yet. Thread-safe. See journal/decisions/sorted-runs.md.
 *
 * <p>Batches are numbered from 1, and leave the buffer in that order. An open view holds none of
 * them back: they leave in groups that end where a view does, and the view then moves to a
 * snapshot.
 */
final class WriteBuffer implements AutoCloseable {
  /** A scan that steps over this many buffered deletions leaves them to {@link EmptyRanges}. */
  private static final int MAX_SKIPPED_DELETIONS = 500;

  /** A snapshot of RocksDB with the first {@code batchCount} batches. */
  private static final class Base {
    final StoreView snapshot;
    final long batchCount;

    /** Reads of this base may use the ring from here on. */
    final long firstPosition;

    int viewCount;
    int readCount;

    /** Those of the reads that use the ring. */
    int overlayReadCount;

    Base(StoreView snapshot, long batchCount, long firstPosition) {
      this.snapshot = snapshot;
      this.batchCount = batchCount;
      this.firstPosition = firstPosition;
    }
  }

  /** {@code batches} follow {@code base}, from the oldest to the newest. */
  private record Version(Base base, List<BufferedBatch> batches) {
    long getBatchCount() {
      return base.batchCount + batches.size();
    }

    Version rebase(Base newBase) {
      int firstIndex = (int) (newBase.batchCount - base.batchCount);
      return new Version(newBase, List.copyOf(batches.subList(firstIndex, batches.size())));
    }
  }

  private final Supplier<StoreView> openSnapshot;

  /** The bases whose snapshots are open, from the oldest to the current one. */
  private final ArrayDeque<Base> bases = new ArrayDeque<>();

  /** The open views that still have batches. */
  private final Set<View> overlaidViews = new HashSet<>();

  private volatile Runnable onDrainRequested = () -> {};
  private Version current;

  /** The batches up to this number should leave without delay. */
  private volatile long requestedBatchCount;

  private boolean isStopped;

  WriteBuffer(Supplier<StoreView> openSnapshot) {
    this.openSnapshot = openSnapshot;
    current = new Version(new Base(openSnapshot.get(), 0, 0), List.of());
    bases.add(current.base);
  }

  void setDrainListener(Runnable listener) {
    onDrainRequested = listener;
  }

  synchronized void addBatch(BufferedBatch batch) {
    current =
        new Version(
            current.base, Stream.concat(current.batches.stream(), Stream.of(batch)).toList());
  }

  synchronized List<BufferedBatch> listBatches() {
    return current.batches;
  }

  synchronized long getUsedBytes() {
    List<BufferedBatch> batches = current.batches;
    return batches.isEmpty()
        ? 0
        : batches.get(batches.size() - 1).endPosition() - current.base.firstPosition;
  }

  /** Returns the number of the newest batch. */
  synchronized long getAddedBatchCount() {
    return current.getBatchCount();
  }

  synchronized long getDrainedBatchCount() {
    return current.base.batchCount;
  }

  /** Asks for all batches so far to leave without delay. */
  void requestDrain() {
    synchronized (this) {
      requestedBatchCount = current.getBatchCount();
    }
    onDrainRequested.run();
  }

  boolean isDrainRequested() {
    return requestedBatchCount > getDrainedBatchCount();
  }

  /** Returns the oldest batches, up to the first one after which a view was opened. */
  synchronized List<BufferedBatch> listNextGroup() {
    int count = current.batches.size();
    for (View view : overlaidViews) {
      count = Math.min(count, view.version.batches.size());
    }
    return current.batches.subList(0, count);
  }

  /**
   * Removes the oldest {@code count} batches, which RocksDB must have, without any later one. They
   * must be within a result of {@link #listNextGroup}. With a {@code count} of 0, it shows readers
   * a write that bypassed the empty buffer.
   */
  void removeBatches(int count) {
    StoreView snapshot = openSnapshot.get();
    synchronized (this) {
      Base base =
          new Base(
              snapshot,
              current.base.batchCount + count,
              count == 0
                  ? current.base.firstPosition
                  : current.batches.get(count - 1).endPosition());
      bases.add(base);
      current = current.rebase(base);
      for (View view : overlaidViews) {
        view.version.base.viewCount--;
        view.version = view.version.rebase(base);
        base.viewCount++;
      }
      overlaidViews.removeIf(view -> view.version.batches.isEmpty());
      notifyAll();
    }
    closeUnusedSnapshots();
  }

  /** Readers leave this to another thread, because it takes RocksDB's mutex. */
  void closeUnusedSnapshots() {
    List<Base> unusedBases = new ArrayList<>();
    synchronized (this) {
      bases.removeIf(
          base ->
              !base.equals(current.base)
                  && base.viewCount + base.readCount == 0
                  && unusedBases.add(base));
    }
    unusedBases.forEach(base -> base.snapshot.close());
  }

  /**
   * Waits until no batch or read uses the ring at {@code position}, and returns the first position
   * in use.
   *
   * @throws CancellationException if it would have to wait after {@link #stopWaiting}
   */
  long awaitFirstUsedPositionAbove(long position) {
    awaitDrain(() -> computeFirstUsedPosition() > position);
    return computeFirstUsedPosition();
  }

  /** Waits until fewer than {@code count} batches are buffered, and throws like the above. */
  void awaitBatchCountBelow(int count) {
    awaitDrain(() -> current.batches.size() < count);
  }

  private synchronized void awaitDrain(BooleanSupplier isSufficient) {
    while (!isSufficient.getAsBoolean()) {
      if (isStopped) {
        throw new CancellationException("the store is closing and its write buffer is full");
      }
      requestDrain();
      try {
        wait();
      } catch (InterruptedException e) {
        throw new IllegalStateException("interrupted while the write buffer was full", e);
      }
    }
  }

  /** Tells a writer that no more space will become free. */
  synchronized void stopWaiting() {
    isStopped = true;
    notifyAll();
  }

  private synchronized long computeFirstUsedPosition() {
    long position = current.base.firstPosition;
    for (Base base : bases) {
      if (base.overlayReadCount > 0) {
        position = Math.min(position, base.firstPosition);
      }
    }
    return position;
  }

  /** Reads the newest value of {@code key}. */
  byte @Nullable [] get(byte[] key) {
    return runRead(() -> current, reader -> reader.get(key));
  }

  /** Visits the buffered keys in {@code range}, and possibly some that were deleted since. */
  void visitBufferedKeys(KeyRange range, Consumer<byte[]> visitor) {
    runRead(() -> current, reader -> reader.visitBufferedKeys(range, visitor));
  }

  synchronized StoreView openView() {
    View view = new View(current);
    current.base.viewCount++;
    if (!current.batches.isEmpty()) {
      overlaidViews.add(view);
    }
    return view;
  }

  /** No read may be in progress. */
  @Override
  public synchronized void close() {
    bases.forEach(base -> base.snapshot.close());
    bases.clear();
  }

  private <T extends @Nullable Object> T runRead(
      Supplier<Version> source, Function<OverlayReader, T> read) {
    Version version;
    int overlayCount;
    synchronized (this) {
      version = source.get();
      overlayCount = version.batches.isEmpty() ? 0 : 1;
      version.base.readCount++;
      version.base.overlayReadCount += overlayCount;
    }
    OverlayReader reader = new OverlayReader(version.base.snapshot, version.batches);
    try {
      return read.apply(reader);
    } finally {
      synchronized (this) {
        version.base.readCount--;
        version.base.overlayReadCount -= overlayCount;
        if (overlayCount > 0 && !version.base.equals(current.base)) {
          notifyAll();
        }
      }
      if (reader.getSkippedDeletionCount() > MAX_SKIPPED_DELETIONS) {
        requestDrain();
      }
    }
  }

  private final class View implements StoreView {
    private Version version;
    private boolean isClosed;

    View(Version version) {
      this.version = version;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return runRead(this::getOpenVersion, reader -> reader.get(key));
    }

    @Override
    public void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
      runRead(this::getOpenVersion, reader -> reader.scan(range, isReverse, visitor));
    }

    @Override
    public void close() {
      synchronized (WriteBuffer.this) {
        if (!isClosed) {
          isClosed = true;
          overlaidViews.remove(this);
          version.base.viewCount--;
        }
      }
    }

    private Version getOpenVersion() {
      if (isClosed) {
        throw new IllegalStateException("the store view is closed");
      }
      return version;
    }
  }
}
