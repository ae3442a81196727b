package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.server.security.Role;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs plain commands and {@code MULTI} blocks, each atomically.
 *
 * <p>Pipelined commands with the same access share one transaction, because one commit per command
 * would limit a connection to one command per replication round. The shared transaction is retried
 * after a deadlock. After any other abort its commands run one at a time, so that each gets its own
 * result.
 */
final class AutocommitExecutor {
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** Short, so that one locked key does not delay the commands before it. */
  private static final int BATCH_LOCK_TIMEOUT_MS = 100;

  /** Batches lock their shards in parallel, so two with common hot keys often deadlock. */
  private static final int MAX_BATCH_ATTEMPTS = 8;

  private static final long RETRY_TIMEOUT_MS = 3_000;
  private static final long FAILOVER_RETRY_DELAY_MS = 50;

  private final CoordinatorAccess coordinator;
  private final Consumer<RespValue> output;
  private final GroupCommitter groupCommitter;
  private final ConnectionCommands connection;
  private final ArrayDeque<DataCommand> unbatchedCommands = new ArrayDeque<>();
  private @Nullable AutocommitAttempt pendingAttempt;

  AutocommitExecutor(
      CoordinatorAccess coordinator,
      GroupCommitter groupCommitter,
      ConnectionCommands connection,
      Consumer<RespValue> output) {
    this.coordinator = coordinator;
    this.output = output;
    this.groupCommitter = groupCommitter;
    this.connection = connection;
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
    } else {
      runBatchAttempt(batch, 0, 1);
    }
  }

  /** Emits one reply: the array of results, or the error that aborted all of {@code commands}. */
  void executeBlock(List<DataCommand> commands) {
    new RetriedTransaction(commands, RespValue.Aggregate::new, output).runAttempt(0);
  }

  void cancelAttempt() {
    if (pendingAttempt != null) {
      pendingAttempt.cancel();
    }
  }

  private void runBatchAttempt(List<DataCommand> batch, long age, int attemptNumber) {
    submitAttempt(
        groupCommitter::submitBatch,
        batch,
        new TxnOptions(false, age, BATCH_LOCK_TIMEOUT_MS, connection.getClientName()),
        replies -> replies.forEach(output),
        failure -> {
          if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
            batch.forEach(command -> output.accept(new RespValue.SimpleError(failure)));
          } else if (failure.getCode() == ErrorCode.DEADLOCK
              && attemptNumber < MAX_BATCH_ATTEMPTS) {
            runBatchAttempt(batch, failure.getAge(), attemptNumber + 1);
          } else {
            executeSeparately(batch);
          }
        });
  }

  private void submitAttempt(
      Consumer<AutocommitAttempt> committer,
      List<DataCommand> commands,
      TxnOptions options,
      Consumer<List<RespValue>> onSuccess,
      Consumer<ProbeKvException> onFailure) {
    AutocommitAttempt attempt =
        new AutocommitAttempt(
            coordinator,
            commands,
            options,
            replies -> {
              pendingAttempt = null;
              onSuccess.accept(replies);
            },
            failure -> {
              pendingAttempt = null;
              onFailure.accept(failure);
            });
    pendingAttempt = attempt;
    Role role = connection.getRole();
    // A group's session may write, so only a connection with that permission can join one.
    if (role != null && role.compareTo(Role.READ_WRITE) >= 0) {
      committer.accept(attempt);
    } else {
      attempt.runAlone();
    }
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
      submitAttempt(
          groupCommitter::submitCommand,
          commands,
          new TxnOptions(false, age, 0, connection.getClientName()),
          replies -> callback.accept(combiner.apply(replies)),
          this::handleFailure);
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
