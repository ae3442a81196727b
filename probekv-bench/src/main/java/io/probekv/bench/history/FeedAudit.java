package io.probekv.bench.history;

import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a change feed against a history. It must have each committed attempt's writes exactly once
 * and whole, and nothing else. Replayed in timestamp order, it must give each writer the values
 * that it read, and end in the final state.
 */
public final class FeedAudit {
  private FeedAudit() {}

  /**
   * Throws {@link HistoryViolation} for the first anomaly.
   *
   * @param commits the feed from before the first attempt until after {@code finalRead}
   * @param finalTimestamp that of {@code finalRead}. Only an attempt whose outcome no reply or read
   *     has shown may commit later, because its prepare can be delayed.
   * @return the number of those later commits, which only another read can verify
   */
  public static int checkFeed(
      History history, Attempt finalRead, long finalTimestamp, List<FeedCommit> commits) {
    Set<Attempt> committed = CommitInference.findCommitted(history.getAttempts());
    Map<Set<String>, Attempt> attemptsByWrites = new HashMap<>();
    for (Attempt attempt : history.getAttempts()) {
      attemptsByWrites.put(describeWrites(attempt.getWrites().values()), attempt);
    }
    Set<Attempt> delivered = new HashSet<>();
    Map<Key, byte[]> state = new HashMap<>();
    int lateCommitCount = 0;
    for (FeedCommit commit : commits) {
      List<Write> writes =
          commit.writes().stream()
              .filter(write -> write.key().startsWith(history.getKeySpace().getPrefix()))
              .toList();
      if (writes.isEmpty()) {
        continue;
      }
      Attempt attempt = attemptsByWrites.get(describeWrites(writes));
      if (attempt == null || attempt.getWrites().size() != writes.size()) {
        throw new HistoryViolation(
            "partial or unknown commit in the feed", commit.id() + " " + describeWrites(writes));
      }
      Attempt.Outcome outcome = attempt.resolveOutcome();
      if (outcome == Attempt.Outcome.ABORTED || outcome == Attempt.Outcome.DECLINED) {
        throw new HistoryViolation("aborted write in the feed", attempt.describeOperations());
      }
      if (!delivered.add(attempt)) {
        throw new HistoryViolation("duplicate in the feed", attempt.describeOperations());
      }
      if (commit.timestamp() > finalTimestamp) {
        if (committed.contains(attempt)) {
          throw new HistoryViolation("commit after the final read", attempt.describeOperations());
        }
        lateCommitCount++;
      }
      checkReads(attempt, state);
      applyWrites(writes, state);
    }
    for (Attempt attempt : committed) {
      if (attempt.resolveOutcome() != Attempt.Outcome.DECLINED
          && !attempt.getWrites().isEmpty()
          && !delivered.contains(attempt)) {
        throw new HistoryViolation("commit missing from the feed", attempt.describeOperations());
      }
    }
    checkReads(
        finalRead, replayCommits(commits, history.getKeySpace().getPrefix(), finalTimestamp));
    return lateCommitCount;
  }

  /** Returns the keys with {@code prefix} after the commits at or before {@code timestamp}. */
  public static Map<Key, byte[]> replayCommits(
      List<FeedCommit> commits, Key prefix, long timestamp) {
    Map<Key, byte[]> state = new TreeMap<>();
    for (FeedCommit commit : commits) {
      if (commit.timestamp() <= timestamp) {
        applyWrites(
            commit.writes().stream().filter(write -> write.key().startsWith(prefix)).toList(),
            state);
      }
    }
    return state;
  }

  /** Returns a key whose values differ, or null. */
  public static @Nullable Key findDifference(Map<Key, byte[]> expected, Map<Key, byte[]> actual) {
    return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
        .filter(key -> !Arrays.equals(expected.get(key), actual.get(key)))
        .findFirst()
        .orElse(null);
  }

  private static void checkReads(Attempt attempt, Map<Key, byte[]> state) {
    attempt
        .getReads()
        .forEach(
            (key, value) -> {
              if (!Arrays.equals(value, state.get(key))) {
                throw new HistoryViolation(
                    "the feed's replay differs",
                    new Observation(attempt, key, value)
                        + ", but the replay has "
                        + IdLists.formatValue(state.get(key)));
              }
            });
  }

  private static void applyWrites(List<Write> writes, Map<Key, byte[]> state) {
    for (Write write : writes) {
      if (write instanceof Write.Put put) {
        state.put(put.key(), put.value());
      } else if (write instanceof Write.Add add) {
        long counter = Decimals.parseLong(state.get(add.key())).orElseThrow();
        state.put(add.key(), Decimals.formatLong(counter + add.delta()));
      } else {
        state.remove(write.key());
      }
    }
  }

  /** The workload gives no two attempts the same writes. */
  private static Set<String> describeWrites(Collection<Write> writes) {
    Set<String> descriptions = new TreeSet<>();
    for (Write write : writes) {
      descriptions.add(
          write.key()
              + (write instanceof Write.Put put
                  ? " put " + new String(put.value(), StandardCharsets.ISO_8859_1)
                  : write instanceof Write.Add add ? " add " + add.delta() : " delete"));
    }
    return descriptions;
  }
}
