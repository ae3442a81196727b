package io.probekv.resp;

import io.probekv.core.auth.Role;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.attempt.CoordinatorAccess;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An in-memory store. It takes no locks, and answers a request only when told to. */
final class FakeCoordinator implements CoordinatorAccess.Factory {
  private record Call(Attempt attempt, TxnRequest request, Consumer<Reply> callback) {}

  /** Null while the start queue has room. */
  Reply.Failure startRefusal;

  private final FakeLoop loop;
  private final Map<Key, byte[]> values = new HashMap<>();
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private int commitCount;

  FakeCoordinator(FakeLoop loop) {
    this.loop = loop;
  }

  @Override
  public long allocateAge() {
    return 1;
  }

  @Override
  public Reply.Failure tryRefuseStart(int timeoutMs) {
    return startRefusal;
  }

  @Override
  public CoordinatorAccess createAttempt(ClientIdentity client) {
    return new Attempt(client.role());
  }

  int getPendingRequestCount() {
    return calls.size();
  }

  int getCommitCount() {
    return commitCount;
  }

  /** Answers the pending requests, and those that follow from them without a delay. */
  void answerRequests() {
    while (!calls.isEmpty()) {
      Call call = calls.element();
      String error =
          call.attempt().rolledBack
              ? "the transaction was rolled back"
              : call.attempt().role.checkRequest(call.request());
      answerNextRequest(
          error == null ? executeRequest(call.request()) : Reply.Failure.of(ErrorCode.ERR, error));
    }
  }

  void answerNextRequest(Reply reply) {
    calls.remove().callback().accept(reply);
    loop.advanceClock(0);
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

  private final class Attempt extends FakeAttempt {
    private final Role role;
    private boolean rolledBack;

    Attempt(Role role) {
      this.role = role;
    }

    @Override
    public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
      calls.add(new Call(this, request, callback));
    }

    @Override
    public void sendRollback() {
      rolledBack = true;
    }

    @Override
    public boolean hasBlockedOthers() {
      return false;
    }

    @Override
    public boolean isQueuedForLock() {
      return false;
    }

    @Override
    public boolean isOpen() {
      return !rolledBack;
    }
  }
}
