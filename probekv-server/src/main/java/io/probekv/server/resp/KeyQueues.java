package io.probekv.server.resp;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.TokenMessage;
import java.util.ArrayDeque;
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
  private interface KeyVisitor {
    void visitKey(Key key, boolean commutes);
  }

  /** One command's entry in the queue of one key. */
  private static final class Use {
    final ReplySlot slot;
    boolean commutes = true;
    boolean isBlocked;

    Use(ReplySlot slot) {
      this.slot = slot;
    }
  }

  private final Map<Key, ArrayDeque<Use>> usesByKey = new HashMap<>();
  private final Consumer<ReplySlot> onUnblocked;

  KeyQueues(Consumer<ReplySlot> onUnblocked) {
    this.onUnblocked = onUnblocked;
  }

  /** Appends {@code slot} to the queues of its keys, and sets its {@code blockedKeyCount}. */
  void addSlot(ReplySlot slot) {
    visitKeys(slot.job, (key, commutes) -> addUse(slot, key, commutes));
  }

  void removeSlot(ReplySlot slot) {
    visitKeys(slot.job, (key, commutes) -> removeUse(slot, key));
  }

  /** Returns a new map of the job's keys, each to whether the job only adds without a floor. */
  static Map<Key, Boolean> listKeyUses(Job job) {
    Map<Key, Boolean> uses = new HashMap<>();
    visitKeys(job, (key, commutes) -> uses.merge(key, commutes, Boolean::logicalAnd));
    return uses;
  }

  void clear() {
    usesByKey.clear();
  }

  private void addUse(ReplySlot slot, Key key, boolean commutes) {
    ArrayDeque<Use> uses = usesByKey.computeIfAbsent(key, unused -> new ArrayDeque<>(1));
    Use use =
        !uses.isEmpty() && uses.getLast().slot.equals(slot) ? uses.removeLast() : new Use(slot);
    use.commutes &= commutes;
    Use last = uses.peekLast();
    if (!use.isBlocked && last != null && (last.isBlocked || !last.commutes || !use.commutes)) {
      use.isBlocked = true;
      slot.blockedKeyCount++;
    }
    uses.add(use);
  }

  private void removeUse(ReplySlot slot, Key key) {
    ArrayDeque<Use> uses = usesByKey.get(key);
    Use removed = uses == null ? null : removeFirstUse(uses, slot);
    if (uses == null || removed == null) {
      return;
    }
    if (uses.isEmpty()) {
      usesByKey.remove(key);
    } else if (uses.getFirst().isBlocked || !removed.commutes) {
      unblockUses(uses);
    }
  }

  private static @Nullable Use removeFirstUse(ArrayDeque<Use> uses, ReplySlot slot) {
    for (var iterator = uses.iterator(); iterator.hasNext(); ) {
      Use use = iterator.next();
      if (use.slot.equals(slot)) {
        iterator.remove();
        return use;
      }
    }
    return null;
  }

  private void unblockUses(ArrayDeque<Use> uses) {
    Use first = uses.getFirst();
    for (Use use : uses) {
      if (!use.equals(first) && !(first.commutes && use.commutes)) {
        return;
      }
      if (use.isBlocked) {
        use.isBlocked = false;
        if (--use.slot.blockedKeyCount == 0) {
          onUnblocked.accept(use.slot);
        }
      }
    }
  }

  private static void visitKeys(Job job, KeyVisitor visitor) {
    List<Operation> operations = List.of();
    if (job instanceof Job.Begin begin) {
      begin.options().firstRead().keys().forEach(key -> visitor.visitKey(key, false));
    } else if (job instanceof Job.Execute execute) {
      visitor.visitKey(execute.idempotencyKey(), false);
      operations = execute.operations();
    } else if (job instanceof Job.Step step && step.step() instanceof TokenMessage.Commit commit) {
      operations = commit.operations();
    }
    for (Operation operation : operations) {
      visitor.visitKey(
          operation.key(), operation instanceof Write.Add add && add.floor() == Write.NO_FLOOR);
    }
  }
}
