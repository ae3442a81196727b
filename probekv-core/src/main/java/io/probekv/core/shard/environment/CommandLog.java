package io.probekv.core.shard.environment;

import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects a leader's commands into one log entry per loop turn, and keeps them until they are
 * applied.
 */
public final class CommandLog {
  public static final Runnable NO_CALLBACK = () -> {};

  /** An entry is proposed before the turn ends once its commands reach this size. */
  private static final int TARGET_ENTRY_BYTES = 1 << 20;

  /**
   * A larger entry is divided, so that each fits in a frame. The limits of a transaction bound a
   * single command.
   */
  private static final int MAX_SHARED_ENTRY_BYTES = Limits.MAX_FRAME_BYTES / 2;

  private static final int MAX_INITIAL_COMMAND_COUNT = 256;
  private static final int INITIAL_BUFFER_BYTES = 1 << 10;
  private static final int MAX_RETAINED_BUFFER_BYTES = 256 << 10;

  /** Commands in log order, each with the callback that follows its application. */
  public static final class Proposal {
    private final List<ShardCommand> commands;
    private final List<Runnable> callbacks;
    private long index;
    private long proposedAtMicros;
    private int payloadBytes;
    private boolean hasWaitedOneTick;

    private Proposal(int capacity) {
      commands = new ArrayList<>(capacity);
      callbacks = new ArrayList<>(capacity);
    }

    public List<ShardCommand> getCommands() {
      return commands;
    }

    private Proposal copyRange(int startIndex, int endIndex) {
      Proposal part = new Proposal(endIndex - startIndex);
      part.commands.addAll(commands.subList(startIndex, endIndex));
      part.callbacks.addAll(callbacks.subList(startIndex, endIndex));
      return part;
    }

    public void runCallback(int commandIndex) {
      callbacks.get(commandIndex).run();
    }
  }

  private final Loop loop;
  private final ReplicatedLog replica;
  private final DelayedProposals delayedProposals;
  private final Supplier<@Nullable ShardCommand> createFirstCommand;
  private final ArrayDeque<Proposal> unapplied = new ArrayDeque<>();
  private Proposal open = new Proposal(0);
  private WireWriter output = new WireWriter(INITIAL_BUFFER_BYTES);
  private long lastProposedIndex;
  private int proposedCommandCount;
  private boolean flushScheduled;
  private boolean closed;

  /** {@code createFirstCommand} may supply a command to start each entry. */
  public CommandLog(
      Loop loop,
      ReplicatedLog replica,
      DelayedProposals delayedProposals,
      Supplier<@Nullable ShardCommand> createFirstCommand) {
    this.createFirstCommand = createFirstCommand;
    this.delayedProposals = delayedProposals;
    this.loop = loop;
    this.replica = replica;
  }

  /**
   * Proposes {@code command} in this turn. {@code onApplied} runs only if this leader applies it.
   */
  public void appendCommand(ShardCommand command, Runnable onApplied) {
    appendCommand(command, 0, false, onApplied);
  }

  /**
   * Likewise, for a command that has {@code payloadBytes} of keys and values, and that may wait for
   * another entry of this loop if {@code canWait}.
   */
  public void appendCommand(
      ShardCommand command, int payloadBytes, boolean canWait, Runnable onApplied) {
    open.commands.add(command);
    open.callbacks.add(onApplied);
    open.payloadBytes += payloadBytes;
    if (open.payloadBytes >= TARGET_ENTRY_BYTES) {
      flushCommands();
    } else if (!flushScheduled && !(canWait && delayedProposals.tryDelayFlush(this))) {
      flushScheduled = true;
      loop.runAtTurnEnd(
          () -> {
            flushScheduled = false;
            flushCommands();
            delayedProposals.onUndelayedEntry();
          });
    }
  }

  /**
   * Appends {@code command} in order, but proposes it only with the next entry, or after a whole
   * tick.
   */
  public void appendLazily(ShardCommand command) {
    open.commands.add(command);
    open.callbacks.add(NO_CALLBACK);
  }

  /** Proposes the lazy commands that no entry has carried since the previous call. */
  public void flushIdleCommands() {
    if (open.hasWaitedOneTick) {
      flushCommands();
    } else {
      open.hasWaitedOneTick = !open.commands.isEmpty();
    }
  }

  public void flushCommands() {
    if (closed || open.commands.isEmpty()) {
      return;
    }
    Proposal proposal = open;
    open = new Proposal(Math.min(MAX_INITIAL_COMMAND_COUNT, proposal.commands.size() * 3 / 2));
    ShardCommand firstCommand = createFirstCommand.get();
    if (firstCommand != null) {
      proposal.commands.add(0, firstCommand);
      proposal.callbacks.add(0, NO_CALLBACK);
    }
    proposeCommands(proposal);
  }

  private void proposeCommands(Proposal proposal) {
    ShardCommand.Batch.CODEC.write(output, new ShardCommand.Batch(proposal.commands));
    int commandCount = proposal.commands.size();
    if (output.size() > MAX_SHARED_ENTRY_BYTES && commandCount > 1) {
      output.truncate(0);
      proposeCommands(proposal.copyRange(0, commandCount / 2));
      proposeCommands(proposal.copyRange(commandCount / 2, commandCount));
      return;
    }
    byte[] entry = output.toByteArray();
    if (output.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      output = new WireWriter(INITIAL_BUFFER_BYTES);
    } else {
      output.truncate(0);
    }
    proposal.index = replica.propose(entry);
    lastProposedIndex = proposal.index;
    proposal.proposedAtMicros = loop.getMonotonicMicros();
    unapplied.add(proposal);
    proposedCommandCount += commandCount;
  }

  /**
   * Returns the proposal at {@code index}, which saves decoding it. A leader applies only its own
   * entries.
   */
  public Proposal takeProposal(long index) {
    Proposal proposal = unapplied.poll();
    if (proposal == null || proposal.index != index) {
      throw new IllegalStateException("the leader did not propose the entry at index " + index);
    }
    proposedCommandCount -= proposal.commands.size();
    delayedProposals.recordLatency(loop.getMonotonicMicros() - proposal.proposedAtMicros);
    return proposal;
  }

  public int getUnappliedCommandCount() {
    return proposedCommandCount + open.commands.size();
  }

  /** Returns how long the oldest unapplied entry has waited, or 0 without one. */
  public long getOldestProposalAgeMs() {
    return unapplied.isEmpty()
        ? 0
        : (loop.getMonotonicMicros() - unapplied.element().proposedAtMicros) / 1000;
  }

  public boolean isClosed() {
    return closed;
  }

  public long getLastProposedIndex() {
    return lastProposedIndex;
  }

  public void close() {
    closed = true;
  }
}
