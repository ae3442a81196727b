package io.probekv.resp.autocommit;

import static io.probekv.resp.attempt.CoordinatorAccess.HANDLE;

import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand;
import io.probekv.resp.command.KeyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at plain commands. It reads all their keys in one request, so they see one state of
 * each, and it reports no result or error before a commit has validated that read. If no command
 * writes, it takes no locks. It ends in exactly one callback.
 */
final class PlainTransaction {
  private static final Reply.Failure CANCELLED =
      Reply.Failure.of(
          ErrorCode.ABORTED, "a client of the shared transaction disconnected or gave up");

  private final CoordinatorAccess coordinator;

  /** Holds the values that were read, until the commit ends. */
  private final MemoryCharge resultCharge;

  private final List<DataCommand> commands;
  private final Consumer<List<RespValue>> onSuccess;
  private final Consumer<Reply.Failure> onFailure;
  private @Nullable WriteBuffer sentBuffer;
  private boolean cancelled;

  PlainTransaction(
      CoordinatorAccess coordinator,
      MemoryBudget memory,
      List<DataCommand> commands,
      Consumer<List<RespValue>> onSuccess,
      Consumer<Reply.Failure> onFailure) {
    this.coordinator = coordinator;
    this.resultCharge = new MemoryCharge(memory);
    this.commands = commands;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void start(TxnOptions options) {
    List<Key> keys = new ArrayList<>();
    boolean hasWrites = false;
    boolean needsValues = false;
    boolean truncatesValues = false;
    for (DataCommand command : commands) {
      keys.addAll(command.readKeys());
      needsValues |= command.needsValues();
      truncatesValues |= !command.needsValues() && !command.readKeys().isEmpty();
      hasWrites |= command.access() != DataCommand.Access.READ;
    }
    if (keys.isEmpty()) {
      evaluateAndCommit(options, new TxnReply.Values(List.of(), 0));
      return;
    }
    if (truncatesValues) {
      coordinator.truncateValues();
    }
    List<Key> requestedKeys =
        !truncatesValues || keys.size() > Limits.MAX_TRANSACTION_KEYS
            ? keys
            : List.copyOf(new LinkedHashSet<>(keys));
    boolean isMixed = truncatesValues && needsValues;
    if (hasWrites) {
      sendRequest(
          new TxnRequest.Read(HANDLE, options, true, requestedKeys),
          reply -> {
            TxnReply.Values stored = repeatValues((TxnReply.Values) reply, keys);
            if (isMixed) {
              completeValues(keys, stored, true, values -> evaluateAndCommit(null, values));
            } else {
              evaluateAndCommit(null, stored);
            }
          });
    } else if (isMixed) {
      TxnOptions readOnly =
          new TxnOptions(true, 0, 0, options.label(), false, false, options.timeoutMs());
      sendRequest(
          new TxnRequest.Read(HANDLE, readOnly, false, requestedKeys),
          reply ->
              completeValues(
                  keys,
                  repeatValues((TxnReply.Values) reply, keys),
                  false,
                  values -> {
                    coordinator.sendRollback();
                    evaluateCommands(values).report().run();
                  }));
    } else {
      sendRequest(
          new TxnRequest.Get(requestedKeys, options.timeoutMs()),
          reply -> evaluateCommands(repeatValues((TxnReply.Values) reply, keys)).report().run());
    }
  }

  /**
   * Reads again the {@code truncated} values of {@code keys} that a command needs whole, at the
   * same snapshot or under the same locks.
   */
  private void completeValues(
      List<Key> keys,
      TxnReply.Values truncated,
      boolean exclusive,
      Consumer<TxnReply.Values> callback) {
    Set<Key> incompleteKeys = new LinkedHashSet<>();
    int index = 0;
    for (DataCommand command : commands) {
      for (Key key : command.readKeys()) {
        byte[] value = truncated.values().get(index++);
        if (command.needsValues()
            && value != null
            && value.length >= Limits.TRUNCATED_VALUE_BYTES) {
          incompleteKeys.add(key);
        }
      }
    }
    if (incompleteKeys.isEmpty()) {
      callback.accept(truncated);
      return;
    }
    coordinator.readWholeValues();
    sendRequest(
        new TxnRequest.Read(HANDLE, null, exclusive, List.copyOf(incompleteKeys)),
        reply -> {
          List<byte @Nullable []> wholeValues = ((TxnReply.Values) reply).values();
          Map<Key, byte @Nullable []> valuesByKey = new HashMap<>();
          incompleteKeys.forEach(key -> valuesByKey.put(key, wholeValues.get(valuesByKey.size())));
          List<byte @Nullable []> values = new ArrayList<>(keys.size());
          for (int i = 0; i < keys.size(); i++) {
            values.add(valuesByKey.getOrDefault(keys.get(i), truncated.values().get(i)));
          }
          callback.accept(
              new TxnReply.Values(
                  values,
                  truncated.leaderId(),
                  false,
                  truncated.kinds(),
                  truncated.ttlsMs(),
                  null));
        });
  }

  /** Returns a value for each of {@code keys}, given one for each distinct key or for all. */
  private static TxnReply.Values repeatValues(TxnReply.Values read, List<Key> keys) {
    if (read.values().size() == keys.size()) {
      return read;
    }
    Map<Key, Integer> indexesByKey = new HashMap<>();
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    byte[] kinds = new byte[keys.size()];
    long[] ttlsMs = new long[keys.size()];
    for (int i = 0; i < keys.size(); i++) {
      int index = indexesByKey.computeIfAbsent(keys.get(i), unused -> indexesByKey.size());
      values.add(read.values().get(index));
      kinds[i] = read.getKind(index).toByte();
      ttlsMs[i] = read.getTtlMs(index);
    }
    return new TxnReply.Values(values, read.leaderId(), false, kinds, ttlsMs, null);
  }

  /** Fails the attempt with {@code ABORTED}, unless its commit can no longer be cancelled. */
  void cancel() {
    cancelled = true;
    coordinator.sendRollback();
  }

  boolean isQueuedForLock() {
    return coordinator.isQueuedForLock();
  }

  long getLockWaitSpanMs() {
    return coordinator.getLockWaitSpanMs();
  }

  /** What to commit, and what to run once that has succeeded. */
  private record Evaluation(WriteBuffer buffer, Runnable report) {}

  private void evaluateAndCommit(@Nullable TxnOptions begin, TxnReply.Values stored) {
    if (cancelled) {
      onFailure.accept(CANCELLED);
      return;
    }
    Evaluation evaluation = evaluateCommands(stored);
    WriteBuffer buffer = evaluation.buffer();
    sentBuffer = buffer;
    // Repeated keys share their arrays.
    resultCharge.setBytes(Math.min(countValueBytes(stored.values()), Limits.MAX_REPLY_BYTES));
    sendRequest(
        new TxnRequest.Commit(HANDLE, begin, buffer.getWrites(), buffer.getConditions()),
        reply -> evaluation.report().run());
  }

  private Evaluation evaluateCommands(TxnReply.Values stored) {
    WriteBuffer buffer = new WriteBuffer();
    List<RespValue> replies = new ArrayList<>(commands.size());
    int offset = 0;
    long copiedBytes = 0;
    BufferedKeyStates keyStates = new BufferedKeyStates(stored);
    try {
      for (DataCommand command : commands) {
        List<KeyState> states = keyStates.listStates(buffer.createView(command.readKeys()), offset);
        // The coordinator bounds stored values, but a reply can repeat them, and buffered ones too.
        for (KeyState state : states) {
          copiedBytes += command.needsValues() && state.value() != null ? state.value().length : 0;
        }
        if (copiedBytes > Limits.MAX_REPLY_BYTES) {
          throw new RequestException(
              ErrorCode.ERR,
              Limits.describeExcess("reply size in bytes", copiedBytes, Limits.MAX_REPLY_BYTES));
        }
        replies.add(command.body().evaluate(states, buffer));
        offset += command.readKeys().size();
      }
    } catch (RequestException e) {
      return new Evaluation(
          new WriteBuffer(), () -> onFailure.accept(Reply.Failure.of(e.getCode(), e.getMessage())));
    }
    return new Evaluation(buffer, () -> onSuccess.accept(replies));
  }

  private static long countValueBytes(List<byte @Nullable []> values) {
    long sizeBytes = 0;
    for (byte[] value : values) {
      sizeBytes += value == null ? 0 : value.length;
    }
    return sizeBytes;
  }

  private void sendRequest(TxnRequest request, Consumer<Reply> callback) {
    coordinator.sendRequest(
        request,
        reply -> {
          resultCharge.setBytes(0);
          if ((sentBuffer == null ? reply : reply.restoreOperation(sentBuffer))
              instanceof Reply.Failure failure) {
            coordinator.sendRollback();
            boolean isUnknown = failure.code() == ErrorCode.OUTCOME_UNKNOWN;
            onFailure.accept(cancelled && !isUnknown ? CANCELLED : failure);
          } else {
            callback.accept(reply);
          }
        });
  }
}
