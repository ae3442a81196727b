package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.client.WriteBuffer;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt on the coordinator. Each operation ends in its own callback, or in a rollback and
 * {@code onFailure}.
 */
final class RespTransaction {
  private final CoordinatorAccess coordinator;
  private final TxnOptions options;
  private final Consumer<ProbeKvException> onFailure;
  private final long handle;
  private final WriteBuffer buffer = new WriteBuffer();
  private boolean begun;

  RespTransaction(
      CoordinatorAccess coordinator, TxnOptions options, Consumer<ProbeKvException> onFailure) {
    this.coordinator = coordinator;
    this.options = options;
    this.onFailure = onFailure;
    this.handle = coordinator.allocateHandle();
  }

  long getBufferedBytes() {
    return buffer.estimateHeapBytes();
  }

  /** Reads the keys of all {@code commands} in one request, and then evaluates them in order. */
  void executeCommands(List<DataCommand> commands, Consumer<List<RespValue>> callback) {
    boolean writes = hasWrites(commands);
    List<Key> keys = collectReadKeys(commands);
    if (writes && options.readOnly()) {
      abort(new ProbeKvException(ErrorCode.ERR, "a READONLY transaction cannot write or lock"));
    } else if (keys.isEmpty()) {
      if (begun) {
        coordinator.recordActivity(handle);
      }
      completeStep(() -> evaluateCommands(commands, List.of()), callback);
    } else {
      sendRequest(
          createRead(keys, writes || buffer.createView(keys).hasPendingAdd()),
          reply -> evaluateCommands(commands, getValues(reply)),
          callback);
    }
  }

  /** Runs {@code commands} as the whole transaction. If none writes, it takes no locks. */
  void executeAndCommit(List<DataCommand> commands, Consumer<List<RespValue>> callback) {
    List<Key> snapshotKeys = hasWrites(commands) ? List.of() : collectReadKeys(commands);
    if (snapshotKeys.isEmpty()) {
      executeCommands(commands, replies -> commit(() -> callback.accept(replies)));
    } else {
      sendRequest(
          new TxnRequest.Get(snapshotKeys),
          reply -> evaluateCommands(commands, getValues(reply)),
          callback);
    }
  }

  void scanPage(Key prefix, byte[] cursor, int limit, Consumer<TxnReply.Page> callback) {
    sendRequest(
        new TxnRequest.Scan(handle, takeBeginOptions(), prefix, cursor, limit),
        TxnReply.Page.class::cast,
        callback);
  }

  void commit(Runnable callback) {
    WriteBuffer.View requiredRead = buffer.findRequiredRead();
    if (requiredRead == null) {
      sendCommit(callback);
      return;
    }
    sendRequest(
        createRead(requiredRead.keys(), true),
        reply -> requiredRead.applyWrites(getValues(reply)),
        values -> sendCommit(callback));
  }

  void rollback() {
    if (begun) {
      coordinator.sendRollback(handle);
    }
  }

  private void sendCommit(Runnable callback) {
    List<Write> writes = buffer.getWrites();
    if (writes.isEmpty() && !begun) {
      callback.run();
      return;
    }
    sendRequest(
        new TxnRequest.Commit(handle, takeBeginOptions(), writes),
        reply -> reply,
        reply -> callback.run());
  }

  private List<RespValue> evaluateCommands(
      List<DataCommand> commands, List<byte @Nullable []> storedValues) {
    List<RespValue> replies = new ArrayList<>(commands.size());
    int offset = 0;
    long replyBytes = 0;
    for (DataCommand command : commands) {
      int end = offset + command.readKeys().size();
      List<byte @Nullable []> values =
          buffer.createView(command.readKeys()).applyWrites(storedValues.subList(offset, end));
      offset = end;
      // The coordinator bounds stored values, but a buffered value can be read many times too.
      for (byte[] value : values) {
        replyBytes += value == null ? 0 : value.length;
      }
      if (replyBytes > Limits.MAX_REPLY_BYTES) {
        throw new ProbeKvException(
            ErrorCode.ERR,
            Limits.describeExcess("reply size in bytes", replyBytes, Limits.MAX_REPLY_BYTES));
      }
      replies.add(command.body().evaluate(values, buffer));
    }
    return replies;
  }

  private <T> void sendRequest(
      TxnRequest request, Function<Reply, T> decoder, Consumer<T> callback) {
    coordinator.sendRequest(
        request,
        reply -> {
          if (reply instanceof Reply.Failure failure) {
            abort(new ProbeKvException(failure));
          } else {
            completeStep(() -> decoder.apply(reply), callback);
          }
        });
  }

  private <T> void completeStep(Supplier<T> step, Consumer<T> callback) {
    T result;
    try {
      result = step.get();
    } catch (ProbeKvException e) {
      abort(e);
      return;
    }
    callback.accept(result);
  }

  private void abort(ProbeKvException failure) {
    rollback();
    onFailure.accept(failure);
  }

  private TxnRequest createRead(List<Key> keys, boolean exclusive) {
    return new TxnRequest.Read(handle, takeBeginOptions(), exclusive, keys);
  }

  private @Nullable TxnOptions takeBeginOptions() {
    TxnOptions begin = begun ? null : options;
    begun = true;
    return begin;
  }

  private static List<byte @Nullable []> getValues(Reply reply) {
    return ((TxnReply.Values) reply).values();
  }

  private static boolean hasWrites(List<DataCommand> commands) {
    for (DataCommand command : commands) {
      if (command.access() != DataCommand.Access.READ) {
        return true;
      }
    }
    return false;
  }

  private static List<Key> collectReadKeys(List<DataCommand> commands) {
    List<Key> keys = new ArrayList<>();
    commands.forEach(command -> keys.addAll(command.readKeys()));
    return keys;
  }
}
