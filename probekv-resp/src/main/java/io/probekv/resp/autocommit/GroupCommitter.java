package io.probekv.resp.autocommit;

import io.probekv.core.auth.Role;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Commits conflicting plain writes of one loop's connections in shared transactions.
 *
 * <p>An exclusive lock is held through replication, which limits a key to a few hundred
 * transactions a second. So an attempt that needs a key of a running group joins that group's
 * successor, instead of queueing for the lock. An attempt without a conflict starts at once, as a
 * group of one. See journal/decisions/resp-throughput.md.
 */
public final class GroupCommitter {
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

  private final Loop loop;
  private final Function<ClientIdentity, CoordinatorAccess> attempts;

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

  GroupCommitter(Loop loop, Function<ClientIdentity, CoordinatorAccess> attempts) {
    this.loop = loop;
    this.attempts = attempts;
  }

  /** Runs one command or {@code MULTI} block. Any failure that it receives is its own. */
  void submitCommand(AutocommitAttempt attempt) {
    if (attempt.getKeyCount() == 1) {
      submitAttempt(singleKeyGroups, attempt, conflicting -> conflicting);
    } else {
      runAlone(attempt);
    }
  }

  /** Runs a pipelined batch, which may receive the abort that another batch's key caused. */
  void submitBatch(AutocommitAttempt attempt) {
    attempt.isBatch = true;
    submitAttempt(batchGroups, attempt, this::selectBatchPredecessor);
  }

  public boolean isIdle() {
    return singleKeyGroups.isEmpty() && batchGroups.isEmpty();
  }

  private void runAlone(AutocommitAttempt attempt) {
    runTransaction(List.of(attempt), () -> {});
  }

  /**
   * Runs {@code members} as one transaction, and {@code onEnd} before their callbacks. If one is
   * cancelled, the transaction is, and the others get {@code ABORTED}.
   */
  private void runTransaction(List<AutocommitAttempt> members, Runnable onEnd) {
    List<DataCommand> commands = new ArrayList<>();
    int timeoutMs = Integer.MAX_VALUE;
    AutocommitAttempt first = members.get(0);
    for (AutocommitAttempt member : members) {
      commands.addAll(member.commands);
      timeoutMs = Math.min(timeoutMs, member.policy.getRemainingMs(loop.getMonotonicMicros()));
    }
    CoordinatorAccess access = attempts.apply(first.client);
    if (members.size() > 1 || first.isBatch) {
      access.omitDenialEvent();
    }
    PlainTransaction transaction =
        new PlainTransaction(
            access,
            loop.getMemory(),
            commands,
            replies -> {
              onEnd.run();
              distributeReplies(members, replies);
            },
            failure -> {
              onEnd.run();
              members.forEach(member -> reportFailure(members, member, failure));
            });

    transaction.start(
        new TxnOptions(
            false,
            first.policy.getAge(),
            first.lockTimeoutMs,
            first.client.name(),
            false,
            false,
            timeoutMs));
    members.forEach(member -> member.attachTransaction(transaction));
  }

  private static void distributeReplies(List<AutocommitAttempt> members, List<RespValue> replies) {
    int offset = 0;
    for (AutocommitAttempt member : members) {
      int end = offset + member.commands.size();
      member.policy.recordCommit();
      member.onSuccess.accept(replies.subList(offset, end));
      offset = end;
    }
  }

  private void reportFailure(
      List<AutocommitAttempt> members, AutocommitAttempt member, Reply.Failure failure) {
    if (member.isCancelled()) {
      return;
    }
    boolean mayBeCausedByOthers =
        switch (failure.code()) {
          case CONDITION_FAILED, ERR -> true;
          // The group has its first member's label, which the coordinator may be limiting.
          case OVERLOADED -> !member.client.name().equals(members.get(0).client.name());
          case TXN_TIMEOUT -> !member.policy.isPastDeadline(loop.getMonotonicMicros());
          default -> false;
        };
    if (members.size() > 1 && mayBeCausedByOthers) {
      runAlone(member);
    } else {
      member.onFailure.accept(failure);
    }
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
    // A group has the permissions of its first member.
    if (attempt.exclusiveKeys.isEmpty()
        || attempt.client.role().compareTo(Role.READ_WRITE) < 0
        || attempt.getKeyCount() > MAX_GROUP_KEYS / 2
        || attempt.getSizeBytes() > MAX_GROUP_BYTES / 2) {
      runAlone(attempt);
      return;
    }
    for (Key key : attempt.exclusiveKeys) {
      Group running = groupsByKey.get(key);
      if (running != null) {
        Group predecessor = predecessorSelector.apply(running);
        if (attempt.client.maySharePermissions(predecessor.client)) {
          predecessor.addToSuccessor(attempt);
        } else {
          runAlone(attempt);
        }
        return;
      }
    }
    Group group = new Group(groupsByKey, attempt.client);
    group.addMember(attempt);
    group.start();
  }

  /**
   * Attempts of different connections that run as one transaction, in the order of their arrival.
   */
  private final class Group {
    private final Map<Key, Group> groupsByKey;

    /** All members, and those of its successors, may share permissions with it. */
    private final ClientIdentity client;

    private final List<AutocommitAttempt> members = new ArrayList<>(1);
    private @Nullable Group successor;
    private int keyCount;
    private long sizeBytes;

    Group(Map<Key, Group> groupsByKey, ClientIdentity client) {
      this.client = client;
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
        Group created = new Group(groupsByKey, client);
        successor = created;
        loop.schedule(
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
      if (!members.isEmpty()) {
        runTransaction(List.copyOf(members), this::finish);
      }
    }

    private boolean hasCapacityFor(AutocommitAttempt attempt) {
      return keyCount + attempt.getKeyCount() <= MAX_GROUP_KEYS
          && sizeBytes + attempt.getSizeBytes() <= MAX_GROUP_BYTES;
    }

    private void finish() {
      if (successor == null && members.size() == 1) {
        releaseKeys();
      } else {
        loop.schedule(LINGER_MS, this::releaseKeys);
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
