import io.probekv.client.*;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Runs the workload on the cluster at arguments[0], and answers each line of stdin with "DONE" and the counts. */
public final class ActorLoad {
  private final Actor[] actors = IntStream.range(0, Integer.getInteger("actorCount", 512)).mapToObj(Actor::new).toArray(Actor[]::new);
  private final Writers writers = new Writers();
  private final Readers readers = new Readers(actors);
  private final ReentrantLock checkLock = new ReentrantLock(true);
  private final ProbeKvClient client;
  private final FeedRecord feed;
  private volatile boolean isReading = true;
  private int[] standbyVersions = new int[actors.length];

  private ActorLoad(String addresses) {
    client = writers.client = ProbeKvClient.connect(addresses);
    client.getFeedAdmin().setRetention(Duration.ofHours(1));
    feed = new FeedRecord(actors, client);
    startThread("feed", 0, () -> true, feed::readBatches);
    startThread("check", 50, () -> true, this::checkPendingScans);
    int scanIntervalMs = Integer.getInteger("scanIntervalMs", 3000);
    for (int index = 0; index < 2; index++) {
      startThread("read", 2, () -> isReading, () -> readers.readKeys(client));
      startThread("tagged scan", 20, () -> isReading, () -> readers.scanHashTag(client));
    }
    for (int index = 0; index < Integer.getInteger("scannerCount", 1); index++) {
      startThread("full scan", scanIntervalMs, () -> isReading, () -> readers.scanAll(client));
      startThread("snapshot scan", scanIntervalMs, () -> isReading, () -> readers.scanRandomSnapshot(client));
    }
    int snapshotIntervalMs = Integer.getInteger("snapshotIntervalMs", 5000);
    startThread("snapshot change", snapshotIntervalMs, () -> isReading && snapshotIntervalMs > 0, () -> readers.changeSnapshots(client));
    for (Actor actor : actors) {
      writers.startActor(actor);
    }
  }

  public static void main(String[] arguments) throws Exception {
    try {
      ActorLoad load = new ActorLoad(arguments[0]);
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = input.readLine()) != null; ) {
        load.runCommand(line.split(" "));
        System.out.println("DONE resolved=" + load.feed.resolvedTimestamp + " " + Report.formatCounts());
      }
    } catch (RuntimeException error) {
      error.printStackTrace();
    }
    System.exit(0);
  }

  private static void startThread(String name, int meanIntervalMs, BooleanSupplier isEnabled, Runnable iteration) {
    new Thread(() -> {
      while (isEnabled.getAsBoolean()) {
        try {
          iteration.run();
        } catch (RuntimeException error) {
          Report.countError(name, error);
          Readers.sleepMs(200);
        }
        Readers.sleepMs(Readers.drawInt(2 * meanIntervalMs + 1));
      }
    }, name).start();
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    for (long deadline = System.nanoTime() + 120_000_000_000L; !condition.getAsBoolean(); Readers.sleepMs(20)) {
      if (System.nanoTime() > deadline) {
        Report.addViolation("PROGRESS", "timeout of 120 s while waiting for " + description);
        return;
      }
    }
  }

  private void checkPendingScans() {
    checkLock.lock();
    try {
      for (ScanRecord record; (record = readers.pendingScans.peek()) != null && record.isCovered(feed); ) {
        readers.pendingScans.remove().checkState(true);
      }
    } finally {
      checkLock.unlock();
    }
  }

  private void runCommand(String[] words) {
    switch (words[0]) {
      case "count" -> {}
      case "follow" -> {
        ProbeKvClient standby = ProbeKvClient.connect(words[1]);
        startThread("standby scan", 500, () -> isReading, () -> scanStandby(standby));
      }
      case "stop-reads" -> isReading = false;
      case "stop" -> stopLoad();
      case "finish" -> checkFinalState();
      case "scan" -> readers.scanAll(client);
      case "compare", "compare-restore" -> {
        try (ProbeKvClient other = ProbeKvClient.connect(words[1])) {
          ScanRecord record = scanCopy(other, "copy");
          record.timestamp = Long.parseLong(words[2]);
          if (words[0].equals("compare-restore")) {
            record.endTime += record.timestamp - Long.parseLong(words[3]);
          }
          readers.pendingScans.add(record);
        }
      }
      case "check-scans" -> {
        waitUntil("the feed to cover all scans", readers.pendingScans::isEmpty);
        checkPendingScans();
      }
      case "fail-over" -> checkFailover(ProbeKvClient.connect(words[1]));
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    }
  }

  private ScanRecord scanCopy(ProbeKvClient other, String description) {
    ScanRecord record = readers.scanKeys(other, description, null, readers.getPageSize(), 0);
    record.isOfPrimary = false;
    record.timestamp = 0;
    return record;
  }

  private void scanStandby(ProbeKvClient standby) {
    ScanRecord record = scanCopy(standby, "standby");
    record.checkCurrent(standbyVersions);
    standbyVersions = record.sequences;
    readers.pendingScans.add(record);
  }

  private void stopLoad() {
    isReading = false;
    writers.isStopping = true;
    waitUntil("the outcome of every commit", () -> writers.runningCount.get() == 0);
  }

  private void checkFinalState() {
    stopLoad();
    readers.scanAll(client);
    for (var snapshot : client.getSnapshotAdmin().list()) {
      boolean isLasting = snapshot.expiryTimestamp() - snapshot.timestamp() > 60_000_000;
      readers.snapshots.stream().filter(known -> isLasting && known.timestamp() == snapshot.timestamp()).forEach(known -> {
        try {
          readers.scanSnapshot(client, known);
        } catch (ProbeKvException error) {
          Report.countError("final snapshot scan", error);
        }
      });
    }
    runCommand(new String[] {"check-scans"});
    for (long attemptId : writers.failedAttemptIds) {
      if (feed.committedAttemptIds.get((int) attemptId)) {
        Report.addViolation("NOT_COMMITTED", "attempt " + attemptId + " failed, and is in the feed");
      }
    }
  }

  /** Repeats the pending commits on a promoted standby, which must have every acknowledged one. */
  private void checkFailover(ProbeKvClient promoted) {
    int[] minVersions = readers.listAcknowledgedVersions();
    ScanRecord record = scanCopy(promoted, "promoted");
    record.checkCurrent(minVersions);
    readers.pendingScans.add(record);
    runCommand(new String[] {"check-scans"});
    writers.client = promoted;
    Readers.sleepMs(8000);
    stopLoad();
    record = scanCopy(promoted, "promoted");
    record.checkCurrent(readers.listAcknowledgedVersions());
    record.checkState(false);
  }
}
