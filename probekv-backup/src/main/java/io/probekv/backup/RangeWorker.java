package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ScanPage;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Processes one server's share of a {@link RangeTask}, for as long as its coordinator asks. */
final class RangeWorker {
  /** Exceeds the time after which the coordinator gives the ranges to other servers. */
  private static final long ABANDON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final ServerAccess server;
  private final RangeTask task;
  private final Thread thread;
  private final BitSet acceptedRanges = new BitSet();
  private final BlockingQueue<Integer> pendingRanges = new LinkedBlockingQueue<>();
  private final List<RangeTask.Result> results = new CopyOnWriteArrayList<>();
  private final AtomicLong keyCount = new AtomicLong();
  private final AtomicReference<String> delay = new AtomicReference<>("");
  private volatile @Nullable String failure;
  private long lastRequestNanos;

  RangeWorker(ServerAccess server, RangeTask task) {
    this.server = server;
    this.task = task;
    thread = ServerAccess.startThread("backup-worker", this::runTask);
  }

  /** Adds those of {@code rangeIndexes} that are new, and reports the progress of all. */
  Reply handleRequest(int[] rangeIndexes) {
    lastRequestNanos = System.nanoTime();
    List<Integer> added =
        IntStream.of(rangeIndexes).filter(index -> !acceptedRanges.get(index)).boxed().toList();
    added.forEach(acceptedRanges::set);
    synchronized (pendingRanges) {
      pendingRanges.addAll(added);
    }
    String message = failure;
    return message != null
        ? Reply.Failure.of(ErrorCode.ERR, message)
        : new ClusterReply.RangeProgress(List.copyOf(results), keyCount.get(), delay.getAndSet(""));
  }

  boolean isAbandoned() {
    return System.nanoTime() - lastRequestNanos > ABANDON_TIMEOUT_NANOS;
  }

  void stop() {
    thread.interrupt();
  }

  private void runTask() {
    try (BackupObjects objects = server.openObjects(task.location(), delay::set);
        ProbeKvClient client = server.connectClient()) {
      ObjectBackup backup = ObjectBackup.openBackup(objects);
      if (backup.getId() != task.backupId()) {
        throw new IOException("another backup has replaced the one at " + task.location());
      }
      while (true) {
        List<Integer> batch = new ArrayList<>(List.of(pendingRanges.take()));
        synchronized (pendingRanges) {
          pendingRanges.drainTo(batch);
        }
        processRanges(client, backup, batch);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure = ServerAccess.describeError(e);
    }
  }

  private void processRanges(ProbeKvClient client, ObjectBackup backup, List<Integer> batch)
      throws IOException, InterruptedException {
    switch (task.action()) {
      case EXPORT -> {
        PageLimiter limiter =
            new PageLimiter(
                getThreadCount(),
                new ServerLoad(server.settings().getQueueingDelayMicros())::checkBusy,
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        processEach(batch, index -> exportRange(client, backup, limiter, index));
      }
      case VERIFY ->
          processEach(
              batch,
              index -> {
                long rangeKeyCount = backup.verifyRange(index);
                keyCount.addAndGet(rangeKeyCount);
                return rangeKeyCount;
              });
      case LOAD -> {
        BackupIndex index = backup.openIndex(false);
        if (index.getState().resolvedTimestamp() < task.timestamp()) {
          throw Objects.requireNonNullElse(
              index.findDamage(),
              new IOException(task.location() + " was changed during the restore"));
        }
        try (RestorePoint point =
            new RestorePoint(
                index,
                task.timestamp(),
                task.prefix(),
                batch,
                ServerAccess.MAX_BUFFERED_BYTES,
                ServerAccess.getTemporaryDirectory())) {
          point.skipSlots(task.skippedSlots());
          RangeLoader loader = new RangeLoader(client, point, task.ownerId(), keyCount::addAndGet);
          ProgressReporter silent =
              new ProgressReporter(new PrintWriter(Writer.nullWriter()), "Restoring", batch.size());
          processEach(
              batch,
              rangeIndex -> loader.loadAndCompareRange(rangeIndex, task.startTimestamp(), silent));
        }
      }
    }
  }

  private void processEach(List<Integer> batch, SlotRanges.CountingTask rangeTask)
      throws IOException, InterruptedException {
    SlotRanges.countKeys(
        batch,
        getThreadCount(),
        index -> server.heap().runWithThreadPermit(() -> rangeTask.processRange(index)),
        results::add);
  }

  private int getThreadCount() {
    return Math.min(task.threadCount(), server.heap().getMaxThreadCount());
  }

  private long exportRange(
      ProbeKvClient client, ObjectBackup backup, PageLimiter limiter, int rangeIndex)
      throws IOException {
    ObjectBackup.RangeWriter writer = backup.new RangeWriter(rangeIndex);
    long rangeKeyCount = 0;
    byte[] cursor = SlotRanges.createCursor(rangeIndex);
    for (int pageIndex = 0; cursor != null; pageIndex++) {
      BackupBlock.Keys block;
      limiter.acquirePermit();
      try {
        ScanPage page = SlotRanges.awaitValue(readPage(client, backup, cursor));
        backup.getHeader().start().requireScope(page);
        cursor = page.nextCursor();
        block = BackupBlock.Keys.ofPage(rangeIndex, pageIndex, page);
      } finally {
        limiter.releasePermit();
      }
      writer.writePage(block);
      rangeKeyCount += block.keyCount();
      keyCount.addAndGet(block.keyCount());
    }
    return rangeKeyCount;
  }

  private static CompletableFuture<ScanPage> readPage(
      ProbeKvClient client, ObjectBackup backup, byte[] cursor) {
    return client.runTransactionAsync(
        backup.getScanOptions(),
        transaction ->
            transaction.scanPage(SnapshotScanner.ALL_KEYS, cursor, Limits.MAX_SCAN_PAGE_KEYS));
  }
}
