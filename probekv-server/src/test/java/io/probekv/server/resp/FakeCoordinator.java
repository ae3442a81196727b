package io.probekv.server.resp;

import io.probekv.client.WriteBuffer;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.server.security.Role;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * An in-memory store with a virtual clock. It takes no locks, and answers a request only when told
 * to.
 */
final class FakeCoordinator {
  private record Call(Session session, TxnRequest request, Consumer<Reply> callback) {}

  private record Timer(long deadlineMs, Runnable task) {}

  private final Map<Key, byte[]> values = new HashMap<>();
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineMs));
  private long nowMs;
  private int commitCount;

  int getPendingRequestCount() {
    return calls.size();
  }

  int getCommitCount() {
    return commitCount;
  }

  void advanceClock(long durationMs) {
    nowMs += durationMs;
    while (!timers.isEmpty() && timers.element().deadlineMs() <= nowMs) {
      timers.remove().task().run();
    }
  }

  /** Answers the pending requests, and those that follow from them without a delay. */
  void answerRequests() {
    while (!calls.isEmpty()) {
      Call call = calls.element();
      String denial = call.session().role.checkRequest(call.request());
      answerNextRequest(
          denial == null
              ? executeRequest(call.request())
              : Reply.Failure.of(ErrorCode.ERR, denial));
    }
  }

  void answerNextRequest(Reply reply) {
    Call call = calls.remove();
    call.session().schedule(0, () -> call.callback().accept(reply));
    advanceClock(0);
  }

  private Reply executeRequest(TxnRequest request) {
    if (request instanceof TxnRequest.Read read) {
      return new TxnReply.Values(readValues(read.keys()), 1);
    }
    for (Write write : ((TxnRequest.Commit) request).writes()) {
      List<Key> keys = List.of(write.key());
      values.put(
          write.key(),
          new WriteBuffer.View(keys, List.of(write)).applyWrites(readValues(keys)).get(0));
    }
    commitCount++;
    return new Reply.Ok();
  }

  private List<byte[]> readValues(List<Key> keys) {
    return keys.stream().map(values::get).toList();
  }

  final class Session implements CoordinatorAccess {
    private final Role role;
    private boolean closed;

    Session(Role role) {
      this.role = role;
    }

    void close() {
      closed = true;
      calls.removeIf(call -> call.session().equals(this));
    }

    @Override
    public long allocateHandle() {
      return 1;
    }

    @Override
    public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
      calls.add(new Call(this, request, callback));
    }

    @Override
    public void sendRollback(long handle) {}

    @Override
    public void recordActivity(long handle) {}

    @Override
    public void schedule(long delayMs, Runnable task) {
      timers.add(
          new Timer(
              nowMs + delayMs,
              () -> {
                if (!closed) {
                  task.run();
                }
              }));
    }

    @Override
    public long getMonotonicMs() {
      return nowMs;
    }
  }
}
