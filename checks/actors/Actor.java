import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A sequence of commits, numbered from 1, and its record. The writes of a commit depend only on the
 * actor's index and that version, so a version determines the value of each of the actor's keys.
 */
final class Actor {
  static final int HOT_KEY_COUNT = 4;
  static final int WALLET_COUNT = 16;
  static final int DATA_KEY_COUNT = Integer.getInteger("dataKeyCount", 16);
  static final int MAX_VALUE_BYTES = Integer.getInteger("maxValueBytes", 64);
  static final long DELETED = -1;
  private static final long[] TTLS_MS = {DELETED, DELETED, 0, 0, 0, 0, 900, 3000, 8000, 20_000, 50_000, 86_400_000};

  final int index;
  final String prefix;
  final Key sequenceKey;
  final Key mirrorKey;
  volatile int startedVersion;
  volatile int acknowledgedVersion;

  /** For each data key, the last version that a scan has found expired, and that scan's timestamp. */
  final int[] expiredVersions = new int[DATA_KEY_COUNT];

  final long[] expiryTimestamps = new long[DATA_KEY_COUNT];
  private long[] timestamps = new long[16];
  private int feedVersion;

  Actor(int index) {
    this.index = index;
    prefix = "c:{a" + index + "}:";
    sequenceKey = Key.of(prefix + "sequence:" + index + ":0");
    mirrorKey = Key.of("c:-:mirror:" + index + ":0");
  }

  static Key getSharedKey(String type, int keyIndex) {
    return Key.of("c:-:" + type + ":0:" + keyIndex);
  }

  static byte[] encodeText(Object value) {
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }

  static String decodeText(byte[] bytes) {
    return bytes == null ? "0" : new String(bytes, StandardCharsets.UTF_8);
  }

  boolean usesLockingReads() {
    return index % 4 >= 2;
  }

  boolean hasTaggedData() {
    return index % 3 != 0;
  }

  int getHotKeyIndex() {
    return index / 4 % HOT_KEY_COUNT;
  }

  int getHotDelta() {
    return index == 1 ? -1 : 1;
  }

  /** Returns the wallets that each commit locks and increments, in an order that causes deadlocks. */
  int[] listWallets() {
    int first = index / 64 % WALLET_COUNT;
    return index % 64 == 2 ? new int[] {first, first ^ 1} : index % 64 == 3 ? new int[] {first ^ 1, first} : new int[0];
  }

  Key getDataKey(int keyIndex) {
    return Key.of((hasTaggedData() ? prefix : "c:-:") + "data:" + index + ":" + keyIndex);
  }

  /** Returns the last commit up to {@code version} that wrote the data key, or 0. */
  static int findWriter(int keyIndex, int version) {
    return Math.max(0, version - Math.floorMod(version - keyIndex, DATA_KEY_COUNT));
  }

  /** Returns {@link #DELETED} if the commit deletes its data key, and 0 for a put without a TTL. */
  long getTtlMs(int version) {
    return version == 0 ? DELETED : TTLS_MS[new SplittableRandom((long) index << 32 | version).nextInt(TTLS_MS.length)];
  }

  byte[] createValue(int version) {
    SplittableRandom random = new SplittableRandom(~((long) index << 32 | version));
    byte[] value = new byte[4 + random.nextInt(MAX_VALUE_BYTES)];
    random.nextBytes(value);
    return ByteBuffer.wrap(value).putInt(version).array();
  }

  /** Returns the version that wrote {@code value}, 0 for null, or -1 if no version wrote it. */
  int parseValue(byte[] value) {
    if (value == null) {
      return 0;
    }
    int version = value.length < 4 ? -1 : ByteBuffer.wrap(value).getInt();
    return Arrays.equals(value, createValue(version)) ? version : -1;
  }

  /** Returns the writes to the mirror, the hot key and the data key. */
  List<Write> createWrites(int version, long attemptId) {
    List<Write> writes = new ArrayList<>();
    Key dataKey = getDataKey(version % DATA_KEY_COUNT);
    long ttlMs = getTtlMs(version);
    writes.add(new Write.Put(mirrorKey, encodeText(version + " " + attemptId), 0));
    long floor = getHotDelta() < 0 ? -1_000_000_000 : Long.MIN_VALUE;
    writes.add(new Write.Add(getSharedKey("hot", getHotKeyIndex()), getHotDelta(), floor));
    writes.add(ttlMs == DELETED ? new Write.Delete(dataKey) : new Write.Put(dataKey, createValue(version), ttlMs));
    return writes;
  }

  /** Records the timestamp of {@code version} from a reply or the feed. Returns false if it had another. */
  synchronized boolean recordTimestamp(int version, long timestamp) {
    if (version >= timestamps.length) {
      timestamps = Arrays.copyOf(timestamps, 2 * version);
    }
    long previous = timestamps[version];
    timestamps[version] = timestamp;
    return previous == 0 || previous == timestamp;
  }

  synchronized long getTimestamp(int version) {
    return version <= feedVersion ? timestamps[version] : Long.MAX_VALUE;
  }

  synchronized int getFeedVersion() {
    return feedVersion;
  }

  synchronized void setFeedVersion(int version) {
    feedVersion = version;
  }

  /** Returns the last version that the feed has at or before {@code timestamp}. */
  synchronized int findVersionAt(long timestamp) {
    int position = Arrays.binarySearch(timestamps, 0, feedVersion + 1, timestamp);
    return position >= 0 ? position : -position - 2;
  }
}
