package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.TxnOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs plain commands and {@code MULTI} blocks, each atomically.
 *
 * <p>Pipelined commands with the same access share one transaction, because one commit per command
 * would limit a connection to one command per replication round. If the shared transaction aborts,
 * its commands run one at a time, so that each gets its own result.
 */
final class AutocommitExecutor {
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** Short, so that one locked key does not delay the commands before it. */
  private static final int BATCH_LOCK_TIMEOUT_MS = 100;

  private static final long RETRY_TIMEOUT_MS = 3_000;
  private static final long FAILOVER_RETRY_DELAY_MS = 50;

  private final CoordinatorAccess coordinator;
  private final Consumer<RespValue> output;
  private final Supplier<String> label;
  private final ArrayDeque<DataCommand> unbatchedCommands = new ArrayDeque<>();

  AutocommitExecutor(
      CoordinatorAccess coordinator, Consumer<RespValue> output, Supplier<String> label) {
    this.coordinator = coordinator;
    this.output = output;
    this.label = label;
  }

  /**
   * Parses {@code first}, and as many of the {@code following} commands as can share its
   * transaction.
   */
  static List<DataCommand> parseBatch(RespCommand first, Iterable<RespCommand> following) {
    List<DataCommand> batch = new ArrayList<>();
    batch.add(DataCommandParser.parseCommand(first));
    long sizeBytes = first.sizeBytes();
    for (RespCommand command : following) {
      sizeBytes += command.sizeBytes();
      DataCommand next = sizeBytes <= MAX_BATCH_BYTES ? parseIfValid(command) : null;
      if (next == null || next.access() != batch.get(0).access()) {
        break;
      }
      batch.add(next);
    }
    return batch;
  }

  private static @Nullable DataCommand parseIfValid(RespCommand command) {
    try {
      return DataCommandParser.isPlainCommand(command.name())
          ? DataCommandParser.parseCommand(command)
          : null;
    } catch (ProbeKvException reportedWhenItIsFirst) {
      return null;
    }
  }

  /** Emits one reply per command. */
  void executeBatch(List<DataCommand> batch) {
    if (batch.size() == 1) {
      executeSeparately(batch);
      return;
    }
    new RespTransaction(
            coordinator,
            new TxnOptions(false, 0, BATCH_LOCK_TIMEOUT_MS, label.get()),
            failure -> {
              if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                batch.forEach(command -> output.accept(new RespValue.SimpleError(failure)));
              } else {
                executeSeparately(batch);
              }
            })
        .executeAndCommit(batch, replies -> replies.forEach(output));
  }

  /** Emits one reply: the array of results, or the error that aborted all of {@code commands}. */
  void executeBlock(List<DataCommand> commands) {
    new RetriedTransaction(commands, RespValue.Aggregate::new, output).runAttempt(0);
  }

  private void executeSeparately(List<DataCommand> commands) {
    unbatchedCommands.addAll(commands);
    executeNextCommand();
  }

  private void executeNextCommand() {
    DataCommand command = unbatchedCommands.poll();
    if (command != null) {
      new RetriedTransaction(
              List.of(command),
              replies -> replies.get(0),
              reply -> {
                output.accept(reply);
                executeNextCommand();
              })
          .runAttempt(0);
    }
  }

  /**
   * Stock clients do not expect a plain command to abort, so deadlocks and leader changes are
   * retried here.
   */
  private final class RetriedTransaction {
    private final List<DataCommand> commands;
    private final Function<List<RespValue>, RespValue> combiner;
    private final Consumer<RespValue> callback;
    private final long deadlineMs = coordinator.getMonotonicMs() + RETRY_TIMEOUT_MS;

    RetriedTransaction(
        List<DataCommand> commands,
        Function<List<RespValue>, RespValue> combiner,
        Consumer<RespValue> callback) {
      this.commands = commands;
      this.combiner = combiner;
      this.callback = callback;
    }

    void runAttempt(long age) {
      new RespTransaction(
              coordinator, new TxnOptions(false, age, 0, label.get()), this::handleFailure)
          .executeAndCommit(commands, replies -> callback.accept(combiner.apply(replies)));
    }

    private void handleFailure(ProbeKvException failure) {
      boolean isDeadlock = failure.getCode() == ErrorCode.DEADLOCK;
      if ((isDeadlock || failure.getCode() == ErrorCode.UNAVAILABLE)
          && coordinator.getMonotonicMs() < deadlineMs) {
        coordinator.schedule(
            isDeadlock ? 0 : FAILOVER_RETRY_DELAY_MS, () -> runAttempt(failure.getAge()));
      } else {
        callback.accept(new RespValue.SimpleError(failure));
      }
    }
  }
}
