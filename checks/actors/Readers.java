import io.probekv.client.*;
import io.probekv.protocol.*;
import io.probekv.protocol.SnapshotInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Point reads, scans and named snapshots. Each method is one iteration of a thread. */
final class Readers {
  /** The scans that have yet to be compared with the feed. */
  final BlockingQueue<ScanRecord> pendingScans = new LinkedBlockingQueue<>();

  final List<SnapshotInfo> snapshots = new CopyOnWriteArrayList<>();
  private final Actor[] actors;
  private final Map<Long, Long> hashesByTimestamp = new ConcurrentHashMap<>();
  private final Map<Long, int[]> minVersionsByTimestamp = new ConcurrentHashMap<>();
  private int snapshotCount;

  Readers(Actor[] actors) {
    this.actors = actors;
  }

  static int drawInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  static void sleepMs(long durationMs) {
    LockSupport.parkNanos(durationMs * 1_000_000);
  }

  int[] listAcknowledgedVersions() {
    return Arrays.stream(actors).mapToInt(actor -> actor.acknowledgedVersion).toArray();
  }

  void readKeys(ProbeKvClient client) {
    Actor actor = actors[drawInt(actors.length)];
    int minVersion = actor.acknowledgedVersion;
    int keyIndex = drawInt(2) == 0 ? minVersion % Actor.DATA_KEY_COUNT : drawInt(Actor.DATA_KEY_COUNT);
    List<byte[]> values = client.getAll(List.of(actor.sequenceKey, actor.mirrorKey, actor.getDataKey(keyIndex)));
    int version = Integer.parseInt(Actor.decodeText(values.get(0)));
    if (version < minVersion || version > actor.startedVersion) {
      Report.addViolation("CURRENT", "getAll: " + actor.sequenceKey + " is " + version + " after version " + minVersion);
    }
    int writer = Actor.findWriter(keyIndex, version);
    long ttlMs = actor.getTtlMs(writer);
    int actual = actor.parseValue(values.get(2));
    boolean mayHaveExpired = actual == 0 && ttlMs > 0 && ttlMs < 3_600_000;
    if (!Actor.decodeText(values.get(1)).split(" ")[0].equals(String.valueOf(version))
        || actual != (ttlMs == Actor.DELETED ? 0 : writer) && !mayHaveExpired) {
      Report.addViolation("ATOMIC", "getAll at version " + version + ": " + Actor.decodeText(values.get(1)) + ", " + actor.getDataKey(keyIndex) + " of " + actual);
    }
    Report.addCount("point reads", 1);
  }

  /** Scans in one transaction, and sleeps for up to {@code maxPauseMs} after each page. */
  ScanRecord scanKeys(ProbeKvClient client, String description, Actor onlyActor, int pageSize, int maxPauseMs) {
    ScanRecord record = new ScanRecord(description, actors, onlyActor);
    try (Transaction txn = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      for (byte[] cursor = new byte[0]; cursor != null; sleepMs(drawInt(maxPauseMs + 1))) {
        cursor = addPage(record, txn.scanPage(Key.of(onlyActor == null ? "c:" : onlyActor.prefix), cursor, pageSize));
      }
    } catch (ProbeKvException error) {
      if (onlyActor == null && record.timestamp != 0) {
        Report.countError(description + " scan after its first page", error);
      }
      throw error;
    }
    record.endTime = System.currentTimeMillis() * 1000;
    return record;
  }

  private static byte[] addPage(ScanRecord record, ScanPage page) {
    if (record.timestamp != 0 && record.timestamp != page.snapshotTimestamp()) {
      record.addViolation("ONE_SNAPSHOT", "a page is at " + page.snapshotTimestamp());
    }
    record.timestamp = page.snapshotTimestamp();
    page.entries().forEach(record::addEntry);
    return page.nextCursor();
  }

  /** Returns a page size that gives a full scan about 30 pages. */
  int getPageSize() {
    return Math.min(5000, actors.length * Actor.DATA_KEY_COUNT / 40);
  }

  void scanAll(ProbeKvClient client) {
    int[] minVersions = listAcknowledgedVersions();
    ScanRecord record = scanKeys(client, "full", null, getPageSize(), drawInt(2) * drawInt(1000));
    record.checkCurrent(minVersions);
    pendingScans.add(record);
  }

  void scanHashTag(ProbeKvClient client) {
    Actor actor = actors[drawInt(actors.length)];
    if (actor.hasTaggedData()) {
      int[] minVersions = new int[actors.length];
      minVersions[actor.index] = actor.acknowledgedVersion;
      ScanRecord record = scanKeys(client, "tagged", actor, 1 + Actor.DATA_KEY_COUNT / 5, drawInt(3) / 2 * 1000);
      record.checkCurrent(minVersions);
      pendingScans.add(record);
    }
  }

  /** Creates a snapshot, now or at a later time, or deletes a random one. */
  void changeSnapshots(ProbeKvClient client) {
    SnapshotAdmin admin = client.getSnapshotAdmin();
    if (snapshots.size() > 1 + drawInt(6)) {
      SnapshotInfo snapshot = snapshots.get(drawInt(snapshots.size()));
      admin.delete(snapshot.name());
      snapshots.remove(snapshot);
      Report.addCount("deleted snapshots", 1);
      return;
    }
    int[] minVersions = listAcknowledgedVersions();
    Instant time = drawInt(3) == 0 ? Instant.now().plusMillis(1500 + drawInt(2000)) : null;
    SnapshotInfo snapshot = admin.create("s" + snapshotCount++, time, Duration.ofSeconds(drawInt(5) == 0 ? 15 : 900));
    minVersionsByTimestamp.put(snapshot.timestamp(), minVersions);
    snapshots.add(snapshot);
    Report.addCount("created snapshots", 1);
  }

  void scanRandomSnapshot(ProbeKvClient client) {
    SnapshotInfo[] candidates = snapshots.toArray(new SnapshotInfo[0]);
    if (candidates.length > 0) {
      scanSnapshot(client, candidates[drawInt(candidates.length)]);
    }
  }

  /** Reads each page in a new transaction. */
  void scanSnapshot(ProbeKvClient client, SnapshotInfo snapshot) {
    ScanRecord record = new ScanRecord("snapshot " + snapshot.name(), actors, null);
    record.timestamp = snapshot.timestamp();
    TransactionOptions options = TransactionOptions.READ_ONLY.withSnapshot(snapshot.name(), snapshot.timestamp());
    for (byte[] cursor : SlotCursor.divideSlots(1 + drawInt(4))) {
      while (cursor != null) {
        byte[] position = cursor;
        cursor = addPage(record, client.runTransaction(options, txn -> txn.scanPage(Key.of("c:"), position, getPageSize())));
      }
    }
    if (hashesByTimestamp.computeIfAbsent(record.timestamp, unused -> record.contentHash) != record.contentHash) {
      record.addViolation("REPEATABLE", "an earlier scan had other entries");
    }
    record.checkCurrent(minVersionsByTimestamp.get(record.timestamp));
    pendingScans.add(record);
  }
}
