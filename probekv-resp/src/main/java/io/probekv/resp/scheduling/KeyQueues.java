package io.probekv.resp.scheduling;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.resp.command.Job;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders one connection's unfinished {@code TXN.} commands on each key. A command is blocked while
 * an earlier one uses one of its keys, unless both only add to it without a floor.
 */
final class KeyQueues {
  interface KeyVisitor {
    void visitKey(Key key, boolean commutes);
  }

  /** One command's node in the doubly linked queue of one key. */
  static final class Use {
    private final JobEntry entry;
    private final Key key;
    private final @Nullable Use nextOfEntry;
    private @Nullable Use previous;
    private @Nullable Use next;
    private boolean commutes = true;
    private boolean isBlocked;

    private Use(JobEntry entry, Key key, @Nullable Use previous) {
      this.entry = entry;
      this.key = key;
      this.previous = previous;
      nextOfEntry = entry.firstKeyUse;
    }
  }

  private final Map<Key, Use> lastUseByKey = new HashMap<>();
  private final Consumer<JobEntry> onUnblocked;

  KeyQueues(Consumer<JobEntry> onUnblocked) {
    this.onUnblocked = onUnblocked;
  }

  /** Appends {@code entry} to the queues of its keys, and sets its {@code blockedKeyCount}. */
  void addEntry(JobEntry entry) {
    visitKeys(entry.job, (key, commutes) -> addUse(entry, key, commutes));
  }

  void removeEntry(JobEntry entry) {
    for (Use use = entry.firstKeyUse; use != null; use = use.nextOfEntry) {
      removeUse(use);
    }
    entry.firstKeyUse = null;
  }

  /** Returns a new map of the job's keys, each to whether the job only adds without a floor. */
  static Map<Key, Boolean> listKeyUses(Job job) {
    Map<Key, Boolean> uses = new HashMap<>();
    visitKeys(job, (key, commutes) -> uses.merge(key, commutes, Boolean::logicalAnd));
    return uses;
  }

  /** Also unlinks the commands, so that one that is still running retains no other. */
  void clear() {
    for (Use last : lastUseByKey.values()) {
      for (Use use = last; use != null; use = use.previous) {
        use.entry.firstKeyUse = null;
      }
    }
    lastUseByKey.clear();
  }

  private void addUse(JobEntry entry, Key key, boolean commutes) {
    Use last = lastUseByKey.get(key);
    Use use = last != null && last.entry.equals(entry) ? last : appendUse(entry, key, last);
    use.commutes &= commutes;
    if (!use.isBlocked && hasConflict(use)) {
      use.isBlocked = true;
      entry.blockedKeyCount++;
    }
  }

  private Use appendUse(JobEntry entry, Key key, @Nullable Use last) {
    Use use = new Use(entry, key, last);
    if (last != null) {
      last.next = use;
    }
    entry.firstKeyUse = use;
    lastUseByKey.put(key, use);
    return use;
  }

  private void removeUse(Use use) {
    Use previous = use.previous;
    Use next = use.next;
    if (previous != null) {
      previous.next = next;
    }
    if (next != null) {
      next.previous = previous;
      unblockUses(next);
    } else if (previous != null) {
      lastUseByKey.put(use.key, previous);
    } else {
      lastUseByKey.remove(use.key);
    }
  }

  /** Unblocks {@code first} and its successors, as far as no earlier use conflicts. */
  private void unblockUses(Use first) {
    for (Use use = first; use != null && use.isBlocked && !hasConflict(use); use = use.next) {
      use.isBlocked = false;
      if (--use.entry.blockedKeyCount == 0) {
        onUnblocked.accept(use.entry);
      }
    }
  }

  private static boolean hasConflict(Use use) {
    Use previous = use.previous;
    return previous != null && (previous.isBlocked || !previous.commutes || !use.commutes);
  }

  static void visitKeys(Job job, KeyVisitor visitor) {
    List<Operation> operations = List.of();
    if (job instanceof Job.Begin begin) {
      begin.options().firstRead().keys().forEach(key -> visitor.visitKey(key, false));
      Key idempotencyKey = begin.options().idempotencyKey();
      if (idempotencyKey != null) {
        visitor.visitKey(idempotencyKey, false);
      }
    } else if (job instanceof Job.Step step && step.step() instanceof TokenMessage.Read read) {
      read.keys().forEach(key -> visitor.visitKey(key, false));
    } else if (job instanceof Job.Execute execute) {
      visitor.visitKey(execute.idempotencyKey(), false);
      operations = execute.operations();
    } else if (job instanceof Job.Step step) {
      if (step.recordKey() != null) {
        visitor.visitKey(step.recordKey(), false);
      }
      operations =
          step.step() instanceof TokenMessage.Commit commit ? commit.operations() : operations;
    }
    for (Operation operation : operations) {
      visitor.visitKey(
          operation.key(), operation instanceof Write.Add add && add.floor() == Write.NO_FLOOR);
    }
  }
}
