package io.probekv.server.resp;

import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the jobs of one connection, and reports the reply of each. */
final class JobRunner {
  private final RespService service;
  private final long connectionId;
  private final BiConsumer<ReplySlot, RespValue> onReply;
  private final Consumer<List<ReplySlot>> onBatchFailure;

  /** {@code onBatchFailure} receives the slots that must be started again, one at a time. */
  JobRunner(
      RespService service,
      long connectionId,
      BiConsumer<ReplySlot, RespValue> onReply,
      Consumer<List<ReplySlot>> onBatchFailure) {
    this.service = service;
    this.connectionId = connectionId;
    this.onReply = onReply;
    this.onBatchFailure = onBatchFailure;
  }

  /** Returns the failure of {@code begin} if the coordinator's start queue has no room, or null. */
  Reply.@Nullable Failure tryRefuseStart(Job.Begin begin) {
    return service.attempts.tryRefuseStart(begin.options().attemptOptions().timeoutMs());
  }

  /** Returns the job that answers {@code begin} with {@code failure}, and stores no outcome. */
  static Job createRefusal(Job.Begin begin, Reply.Failure failure) {
    TxnToken token = TxnToken.ofRefusal(begin.options().attemptOptions().age());
    return new Job.Immediate(encodeBeginReply(token, failure));
  }

  /** Runs the plain commands of {@code slots}, which have the same client and access. */
  void startBatch(List<ReplySlot> slots) {
    Iterator<ReplySlot> unanswered = slots.iterator();
    AutocommitExecutor executor =
        new AutocommitExecutor(
            service,
            ((Job.Plain) slots.get(0).job).client(),
            reply -> onReply.accept(unanswered.next(), reply));
    List<DataCommand> commands = new ArrayList<>(slots.size());
    slots.forEach(slot -> commands.add(((Job.Plain) slot.job).command()));
    slots.get(0).attachExecutor(executor);
    slots.get(slots.size() - 1).cancelTask = executor::cancel;
    executor.executeBatch(
        commands,
        () -> {
          slots.forEach(slot -> slot.failedBatch = executor);
          onBatchFailure.accept(slots);
        });
  }

  void startJob(ReplySlot slot) {
    Consumer<Reply> callback = reply -> onReply.accept(slot, RespValue.encodeReply(reply));
    slot.lockWaitCheck = () -> slot.token != null && service.tokenTable.mayWaitForLock(slot.token);
    if (slot.refusal != null) {
      callback.accept(slot.refusal);
    } else if (slot.failedBatch != null) {
      slot.attachExecutor(slot.failedBatch);
      slot.failedBatch.executeAlone(
          ((Job.Plain) slot.job).command(), reply -> onReply.accept(slot, reply));
    } else if (slot.job instanceof Job.Block block) {
      createExecutor(slot, block.client()).executeBlock(block.commands());
    } else if (slot.job instanceof Job.Scan scan) {
      createExecutor(slot, scan.client()).executeScan(scan.scan());
    } else if (slot.job instanceof Job.Begin begin) {
      slot.token =
          service.tokenRouter.beginTransaction(
              connectionId,
              begin.client(),
              begin.options(),
              reply ->
                  onReply.accept(
                      slot, encodeBeginReply(Objects.requireNonNull(slot.token), reply)));
    } else if (slot.job instanceof Job.Execute execute) {
      ExecuteCall call =
          new ExecuteCall(
              service, execute, service.loop.getMonotonicMs() - slot.arrivedAtMs, callback);
      slot.lockWaitCheck = call::isQueuedForLock;
      slot.retries = call.start();
      slot.cancelTask = slot.retries::cancel;
    } else {
      Job.Step step = (Job.Step) slot.job;
      service.tokenRouter.executeStep(
          connectionId,
          step.client().user(),
          step.token(),
          step.step(),
          reply -> callback.accept(step.syntaxError() == null ? reply : step.syntaxError()));
    }
  }

  /** Aborts the transaction of {@code slot}, a step or another started {@code TXN.} command. */
  void abortJob(ReplySlot slot, Reply.Failure cause) {
    if (slot.retries != null) {
      slot.retries.abort(cause);
      return;
    }
    ClientIdentity client =
        slot.job instanceof Job.Begin begin ? begin.client() : ((Job.Step) slot.job).client();
    service.tokenRouter.executeStep(
        connectionId,
        client.user(),
        Objects.requireNonNull(slot.token),
        new TokenMessage.Rollback(cause),
        reply -> {});
  }

  /** Returns whether an open transaction may have sent its latest command on this connection. */
  boolean hasOpenTransactions() {
    return service.tokenRouter.mayHaveTransactions(connectionId);
  }

  /**
   * Aborts this loop's locking transactions whose latest command was on this connection, and
   * returns whether there was one.
   */
  boolean tryAbortLockHolders(Reply.Failure cause) {
    return service.tokenTable.tryAbortLockHolders(connectionId, cause);
  }

  void closeConnection() {
    service.tokenRouter.closeConnection(connectionId);
  }

  private AutocommitExecutor createExecutor(ReplySlot slot, ClientIdentity client) {
    AutocommitExecutor executor =
        new AutocommitExecutor(service, client, reply -> onReply.accept(slot, reply));
    slot.attachExecutor(executor);
    slot.cancelTask = executor::cancel;
    return executor;
  }

  private static RespValue encodeBeginReply(TxnToken token, Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      // The client has no other way to learn the token, which carries the age.
      String hint =
          failure.code().isRetryable() ? "; begin again with RETRY " + token.format() : "";
      return RespValue.encodeReply(Reply.Failure.of(failure.code(), failure.message() + hint));
    }
    List<RespValue> elements = RespValue.encodeValues((TxnReply.Values) reply);
    elements.add(0, RespValue.encodeText(token.format()));
    return new RespValue.Aggregate(elements);
  }
}
