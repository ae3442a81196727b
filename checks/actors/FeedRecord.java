import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.*;
import io.probekv.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;

/** Checks that the feed has each actor's commits once, whole and in order, and records their timestamps. */
final class FeedRecord {
  final BitSet committedAttemptIds = new BitSet();
  volatile long resolvedTimestamp;
  private final Actor[] actors;
  private final ProbeKvClient client;
  private final long[] wallets = new long[Actor.WALLET_COUNT];
  private String cursor;

  FeedRecord(Actor[] actors, ProbeKvClient client) {
    this.actors = actors;
    this.client = client;
    try (Subscription subscription = client.subscribe()) {
      cursor = subscription.getStartCursor().toString();
    }
  }

  /** Reads a random number of batches through a new subscription. */
  void readBatches() {
    try (Subscription subscription = client.subscribe(FeedOptions.DEFAULT.withCursor(cursor))) {
      for (int remaining = ThreadLocalRandom.current().nextInt(400); remaining >= 0; remaining--) {
        FeedBatch batch = subscription.poll(Duration.ofSeconds(1));
        long minTimestamp = resolvedTimestamp + 1;
        for (FeedCommit commit : batch.listCommits()) {
          if (commit.timestamp() < minTimestamp || commit.timestamp() > batch.getResolvedTimestamp()) {
            Report.addViolation("FEED_ORDER", commit.timestamp() + " follows " + minTimestamp);
          }
          minTimestamp = commit.timestamp();
          checkCommit(commit);
        }
        cursor = batch.getCursor();
        resolvedTimestamp = batch.getResolvedTimestamp();
      }
    }
  }

  private void checkCommit(FeedCommit commit) {
    Map<Key, Write> writes = new HashMap<>();
    Actor actor = null;
    for (Write write : commit.writes()) {
      writes.put(write.key(), write);
      String key = Actor.decodeText(write.key().getBytes());
      if (key.startsWith("c:-:mirror:")) {
        actor = actors[Integer.parseInt(key, 11, key.length() - 2, 10)];
      }
    }
    if (actor == null) {
      if (writes.keySet().stream().anyMatch(key -> key.startsWith(Key.of("c:")))) {
        Report.addViolation("FEED_WHOLE", "no mirror in " + commit);
      }
      return;
    }
    String[] fields = Actor.decodeText(((Write.Put) writes.get(actor.mirrorKey)).value()).split(" ");
    int version = Integer.parseInt(fields[0]);
    int previous = actor.getFeedVersion();
    if (version != previous + 1 || commit.timestamp() <= actor.getTimestamp(previous)) {
      Report.addViolation("FEED_ONCE", actor.mirrorKey + " has version " + version + " after " + previous);
    }
    if (!actor.recordTimestamp(version, commit.timestamp())) {
      Report.addViolation("COMMIT_TIMESTAMP", actor.mirrorKey + " version " + version + " in the feed");
    }
    actor.setFeedVersion(version);
    committedAttemptIds.set(Integer.parseInt(fields[1]));
    List<Write> expected = actor.createWrites(version, Long.parseLong(fields[1]));
    expected.add(actor.usesLockingReads()
        ? new Write.Put(actor.sequenceKey, Actor.encodeText(version), 0)
        : new Write.Add(actor.sequenceKey, 1, Long.MIN_VALUE));
    for (int wallet : actor.listWallets()) {
      expected.add(new Write.Put(Actor.getSharedKey("wallet", wallet), Actor.encodeText(++wallets[wallet]), 0));
    }
    int recordCount = fields[1].equals("0") ? 1 : 0;
    if (commit.writes().size() != expected.size() + recordCount
        || !expected.stream().allMatch(write -> isSameWrite(write, writes.get(write.key())))) {
      Report.addViolation("FEED_WHOLE", "expected " + expected + ", got " + commit);
    }
    Report.addCount("feed commits", 1);
  }

  private static boolean isSameWrite(Write expected, Write actual) {
    if (expected instanceof Write.Put put) {
      return actual instanceof Write.Put other && Arrays.equals(put.value(), other.value())
          && (put.ttlMs() == 0) == (other.ttlMs() == 0) && other.ttlMs() <= put.ttlMs();
    }
    if (expected instanceof Write.Add add) {
      return actual instanceof Write.Add other && add.delta() == other.delta();
    }
    return actual instanceof Write.Delete;
  }
}
