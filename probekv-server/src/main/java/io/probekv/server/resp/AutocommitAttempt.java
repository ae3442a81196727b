package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt at commands of one connection that commit together. It ends in exactly one callback,
 * unless it is cancelled.
 */
final class AutocommitAttempt {
  final CoordinatorAccess coordinator;
  final List<DataCommand> commands;
  final TxnOptions options;
  final Consumer<List<RespValue>> onSuccess;
  final Consumer<ProbeKvException> onFailure;

  /** The keys that it locks exclusively, possibly with repeats. */
  final List<Key> exclusiveKeys = new ArrayList<>();

  private int keyCount;
  private long sizeBytes;
  private boolean cancelled;
  private Runnable onEnd = () -> {};

  AutocommitAttempt(
      CoordinatorAccess coordinator,
      List<DataCommand> commands,
      TxnOptions options,
      Consumer<List<RespValue>> onSuccess,
      Consumer<ProbeKvException> onFailure) {
    this.coordinator = coordinator;
    this.commands = commands;
    this.options = options;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    commands.forEach(this::recordKeys);
  }

  int getKeyCount() {
    return keyCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Runs in a transaction of its own. */
  void runAlone() {
    runAlone(() -> {});
  }

  /**
   * Like {@link #runAlone()}. {@code endListener} runs once: before the callback, or on
   * cancellation.
   */
  void runAlone(Runnable endListener) {
    onEnd = endListener;
    new RespTransaction(
            coordinator,
            options,
            failure -> {
              notifyEnd();
              onFailure.accept(failure);
            })
        .executeAndCommit(
            commands,
            replies -> {
              notifyEnd();
              onSuccess.accept(replies);
            });
  }

  /** Records that the connection has closed. */
  void cancel() {
    cancelled = true;
    notifyEnd();
  }

  private void notifyEnd() {
    Runnable listener = onEnd;
    onEnd = () -> {};
    listener.run();
  }

  private void recordKeys(DataCommand command) {
    // A conditional SET lists its key in both.
    keyCount += Math.max(command.readKeys().size(), command.writes().size());
    for (Key key : command.readKeys()) {
      sizeBytes += key.getBytes().length;
      if (command.access() == DataCommand.Access.READ_FOR_UPDATE) {
        exclusiveKeys.add(key);
      }
    }
    for (Write write : command.writes()) {
      sizeBytes += write.getSizeBytes();
      if (write instanceof Write.Put) {
        exclusiveKeys.add(write.key());
      }
    }
  }
}
