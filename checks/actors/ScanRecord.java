import io.probekv.protocol.ScanEntry;
import java.util.*;

/** The entries that one scan has returned, and the rules that compare them with the actors' records. */
final class ScanRecord {
  /** The clock difference between two shards, and between the client and a cluster. */
  private static final long CLOCK_TOLERANCE_MICROS = 300_000;

  final String description;

  /** The timestamp of the primary whose state is expected, or 0 for any. */
  long timestamp;

  /** Whether the scan ran on the primary, so that its timestamp also determines which keys have expired. */
  boolean isOfPrimary = true;

  /** The client's wall clock after the last page, in microseconds. */
  long endTime;

  /** Does not depend on the order of the entries. */
  long contentHash;

  final int[] sequences;
  private final Actor[] actors;
  private final Actor onlyActor;
  private final int[] mirrors;
  private final int[][] dataVersions;
  private final Map<String, Long> sharedValues = new TreeMap<>();

  /** {@code onlyActor} is null unless the scan covers only that actor's hash tag. */
  ScanRecord(String description, Actor[] actors, Actor onlyActor) {
    this.description = description;
    this.actors = actors;
    this.onlyActor = onlyActor;
    sequences = new int[actors.length];
    mirrors = new int[actors.length];
    dataVersions = new int[actors.length][];
  }

  void addEntry(ScanEntry entry) {
    String key = Actor.decodeText(entry.key().getBytes());
    String[] fields = key.split(":");
    Actor actor = actors[Integer.parseInt(fields[3])];
    contentHash += new SplittableRandom((long) key.hashCode() << 32 ^ Arrays.hashCode(entry.value())).nextLong();
    boolean isRepeated;
    if (fields[2].equals("data")) {
      int version = actor.parseValue(entry.value());
      int keyIndex = Integer.parseInt(fields[4]);
      isRepeated = getDataVersions(actor)[keyIndex] != 0;
      getDataVersions(actor)[keyIndex] = version;
      if (version > 0 && (actor.getTtlMs(version) > 0) != (entry.ttlMs() > 0)) {
        addViolation("SCAN_TTL", key + " has ttlMs " + entry.ttlMs() + ", put with " + actor.getTtlMs(version));
      }
    } else if (fields[2].equals("sequence") || fields[2].equals("mirror")) {
      int[] versions = fields[2].equals("mirror") ? mirrors : sequences;
      isRepeated = versions[actor.index] != 0;
      versions[actor.index] = Integer.parseInt(Actor.decodeText(entry.value()).split(" ")[0]);
    } else {
      isRepeated = sharedValues.put(fields[2] + fields[4], Long.parseLong(Actor.decodeText(entry.value()))) != null;
    }
    if (isRepeated) {
      addViolation("SCAN_ONCE", key);
    }
  }

  private int[] getDataVersions(Actor actor) {
    if (dataVersions[actor.index] == null) {
      dataVersions[actor.index] = new int[Actor.DATA_KEY_COUNT];
    }
    return dataVersions[actor.index];
  }

  void addViolation(String rule, String detail) {
    Report.addViolation(rule, description + " at " + timestamp + ": " + detail);
  }

  /** Requires each actor's version to be at least its element of {@code minVersions}. */
  void checkCurrent(int[] minVersions) {
    for (Actor actor : actors) {
      if (sequences[actor.index] < minVersions[actor.index] || sequences[actor.index] > actor.startedVersion) {
        addViolation("CURRENT", actor.sequenceKey + " is " + sequences[actor.index] + ", expected at least " + minVersions[actor.index]);
      }
    }
  }

  /** Whether the feed has delivered every commit that {@link #checkState} needs. */
  boolean isCovered(FeedRecord feed) {
    return timestamp > 0
        ? feed.resolvedTimestamp >= timestamp
        : Arrays.stream(actors).allMatch(actor -> actor.getFeedVersion() >= sequences[actor.index]);
  }

  /** Without {@code usesFeed}, only requires that the keys agree with each other. */
  void checkState(boolean usesFeed) {
    Map<String, Long> expectedShared = new TreeMap<>();
    long lastIncluded = 0;
    long firstExcluded = Long.MAX_VALUE;
    for (Actor actor : onlyActor == null ? actors : new Actor[] {onlyActor}) {
      int version = sequences[actor.index];
      if (onlyActor == null && mirrors[actor.index] != version) {
        addViolation("ATOMIC", actor.sequenceKey + " is " + version + ", its mirror " + mirrors[actor.index]);
      }
      if (usesFeed && timestamp > 0 && actor.findVersionAt(timestamp) != version) {
        addViolation("EXACT", actor.sequenceKey + " is " + version + ", in the feed " + actor.findVersionAt(timestamp));
      }
      lastIncluded = Math.max(lastIncluded, actor.getTimestamp(version));
      firstExcluded = Math.min(firstExcluded, actor.getTimestamp(version + 1));
      expectedShared.merge("hot" + actor.getHotKeyIndex(), (long) version * actor.getHotDelta(), Long::sum);
      for (int wallet : actor.listWallets()) {
        expectedShared.merge("wallet" + wallet, (long) version, Long::sum);
      }
      for (int keyIndex = 0; keyIndex < Actor.DATA_KEY_COUNT; keyIndex++) {
        checkDataKey(actor, keyIndex, Actor.findWriter(keyIndex, version), usesFeed);
      }
      Report.addCount("scanned keys", 2 + Math.min(version, Actor.DATA_KEY_COUNT));
    }
    if (usesFeed && lastIncluded >= firstExcluded) {
      addViolation("PREFIX", "has a commit at " + lastIncluded + " but not one at " + firstExcluded);
    }
    expectedShared.values().removeIf(value -> value == 0);
    sharedValues.values().removeIf(value -> value == 0);
    if (onlyActor == null && !expectedShared.equals(sharedValues)) {
      addViolation("SUMS", "expected " + expectedShared + ", got " + sharedValues);
    }
    Report.addCount(description.split(" ")[0] + " scans", 1);
  }

  private void checkDataKey(Actor actor, int keyIndex, int writer, boolean usesFeed) {
    int actual = getDataVersions(actor)[keyIndex];
    long ttlMs = actor.getTtlMs(writer);
    int expected = ttlMs == Actor.DELETED ? 0 : writer;
    if (ttlMs > 0 && actual == 0) {
      // The previous commit precedes the start of this one, from which the TTL counts.
      long minExpiry = actor.getTimestamp(writer - 1) + ttlMs * 1000 - CLOCK_TOLERANCE_MICROS;
      if (usesFeed ? (isOfPrimary ? timestamp : endTime) < minExpiry : ttlMs > 3_600_000) {
        addViolation("NOT_EXPIRED", actor.getDataKey(keyIndex) + " of version " + writer + " with ttlMs " + ttlMs + " is missing before " + minExpiry);
      } else if (isOfPrimary && actor.expiredVersions[keyIndex] < writer) {
        actor.expiredVersions[keyIndex] = writer;
        actor.expiryTimestamps[keyIndex] = timestamp;
        Report.addCount("expired keys", 1);
      }
    } else if (actual != expected) {
      addViolation("VALUE", actor.getDataKey(keyIndex) + " has version " + actual + ", expected " + expected + " with ttlMs " + ttlMs);
    } else if (isOfPrimary && actual > 0 && actor.expiredVersions[keyIndex] == actual && actor.expiryTimestamps[keyIndex] <= timestamp) {
      addViolation("STAYS_EXPIRED", actor.getDataKey(keyIndex) + " of version " + actual + " was missing at " + actor.expiryTimestamps[keyIndex]);
    }
  }
}
