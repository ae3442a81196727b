package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Commits conflicting plain writes of one loop's connections in shared transactions.
 *
 * <p>An exclusive lock is held through replication, which limits a key to a few hundred
 * transactions a second. So an attempt that needs a key of a running group joins that group's
 * successor, instead of queueing for the lock. An attempt without a conflict starts at once, as a
 * group of one. See journal/resp-throughput.md.
 */
final class GroupCommitter {
  /** Larger groups of different loops would nearly always conflict with each other. */
  private static final int MAX_GROUP_KEYS = 1024;

  private static final int MAX_GROUP_BYTES = 256 << 10;

  /** A successor starts after this time even if its predecessor is still blocked. */
  private static final long PREDECESSOR_TIMEOUT_MS = 50;

  /**
   * After a contended group, its clients have this long to join the successor with their next
   * commands.
   */
  private static final long LINGER_MS = 1;

  private final Supplier<CoordinatorAccess> sessionFactory;
  private final CoordinatorAccess scheduler;

  /**
   * Groups of commands on one key, whose members would all wait for the same lock if they ran
   * alone.
   */
  private final Map<Key, Group> singleKeyGroups = new HashMap<>();

  /**
   * Groups of pipelined batches, whose short lock timeout bounds the wait for another member's key.
   */
  private final Map<Key, Group> batchGroups = new HashMap<>();

  /** The group whose successor most recently took a batch. */
  private @Nullable Group batchPredecessor;

  /** {@code sessionFactory} opens sessions that may write and belong to no connection. */
  GroupCommitter(Supplier<CoordinatorAccess> sessionFactory) {
    this.sessionFactory = sessionFactory;
    this.scheduler = sessionFactory.get();
  }

  /** Runs one command or {@code MULTI} block. Any failure that it receives is its own. */
  void submitCommand(AutocommitAttempt attempt) {
    if (attempt.getKeyCount() == 1) {
      submitAttempt(singleKeyGroups, attempt, conflicting -> conflicting);
    } else {
      attempt.runAlone();
    }
  }

  /** Runs a pipelined batch, which may receive the abort that another batch's key caused. */
  void submitBatch(AutocommitAttempt attempt) {
    submitAttempt(batchGroups, attempt, this::selectBatchPredecessor);
  }

  boolean isIdle() {
    return singleKeyGroups.isEmpty() && batchGroups.isEmpty();
  }

  /** Waiting batches share one successor, because several would conflict with each other. */
  private Group selectBatchPredecessor(Group conflicting) {
    if (batchPredecessor == null || batchPredecessor.successor == null) {
      batchPredecessor = conflicting;
    }
    return batchPredecessor;
  }

  private void submitAttempt(
      Map<Key, Group> groupsByKey,
      AutocommitAttempt attempt,
      UnaryOperator<Group> predecessorSelector) {
    if (attempt.exclusiveKeys.isEmpty()
        || attempt.getKeyCount() > MAX_GROUP_KEYS / 2
        || attempt.getSizeBytes() > MAX_GROUP_BYTES / 2) {
      attempt.runAlone();
      return;
    }
    for (Key key : attempt.exclusiveKeys) {
      Group running = groupsByKey.get(key);
      if (running != null) {
        predecessorSelector.apply(running).addToSuccessor(attempt);
        return;
      }
    }
    Group group = new Group(groupsByKey);
    group.addMember(attempt);
    group.start();
  }

  /**
   * Attempts of different connections that run as one transaction, in the order of their arrival.
   */
  private final class Group {
    private final Map<Key, Group> groupsByKey;
    private final List<AutocommitAttempt> members = new ArrayList<>(1);
    private @Nullable Group successor;
    private int keyCount;
    private long sizeBytes;

    Group(Map<Key, Group> groupsByKey) {
      this.groupsByKey = groupsByKey;
    }

    void addMember(AutocommitAttempt attempt) {
      members.add(attempt);
      keyCount += attempt.getKeyCount();
      sizeBytes += attempt.getSizeBytes();
    }

    void addToSuccessor(AutocommitAttempt attempt) {
      if (successor != null && !successor.hasCapacityFor(attempt)) {
        startSuccessor();
      }
      if (successor == null) {
        Group created = new Group(groupsByKey);
        successor = created;
        scheduler.schedule(
            PREDECESSOR_TIMEOUT_MS,
            () -> {
              if (created.equals(successor)) {
                startSuccessor();
              }
            });
      }
      successor.addMember(attempt);
    }

    void start() {
      members.removeIf(AutocommitAttempt::isCancelled);
      members.forEach(member -> member.exclusiveKeys.forEach(key -> groupsByKey.put(key, this)));
      if (members.size() == 1) {
        members.get(0).runAlone(this::finish);
      } else if (!members.isEmpty()) {
        List<DataCommand> commands = new ArrayList<>();
        members.forEach(member -> commands.addAll(member.commands));
        new RespTransaction(sessionFactory.get(), members.get(0).options, this::handleFailure)
            .executeAndCommit(commands, this::distributeReplies);
      }
    }

    private boolean hasCapacityFor(AutocommitAttempt attempt) {
      return keyCount + attempt.getKeyCount() <= MAX_GROUP_KEYS
          && sizeBytes + attempt.getSizeBytes() <= MAX_GROUP_BYTES;
    }

    private void distributeReplies(List<RespValue> replies) {
      int offset = 0;
      for (AutocommitAttempt member : members) {
        List<RespValue> memberReplies = replies.subList(offset, offset + member.commands.size());
        offset += memberReplies.size();
        member.coordinator.schedule(0, () -> member.onSuccess.accept(memberReplies));
      }
      finish();
    }

    private void handleFailure(ProbeKvException failure) {

      for (AutocommitAttempt member : members) {
        member.coordinator.schedule(
            0,
            mayBeCausedByOthers(failure, member)
                ? member::runAlone
                : () -> member.onFailure.accept(failure));
      }
      finish();
    }

    private boolean mayBeCausedByOthers(ProbeKvException failure, AutocommitAttempt member) {
      return switch (failure.getCode()) {
        case CONDITION_FAILED, ERR -> true;
        // The group has its first member's label, which the coordinator may be limiting.
        case OVERLOADED -> !member.options.label().equals(members.get(0).options.label());
        default -> false;
      };
    }

    private void finish() {
      if (successor == null && members.size() == 1) {
        releaseKeys();
      } else {
        scheduler.schedule(LINGER_MS, this::releaseKeys);
      }
    }

    private void releaseKeys() {
      members.forEach(member -> member.exclusiveKeys.forEach(key -> groupsByKey.remove(key, this)));
      members.clear();
      startSuccessor();
    }

    private void startSuccessor() {
      Group next = successor;
      successor = null;
      if (next != null) {
        next.start();
      }
    }
  }
}
