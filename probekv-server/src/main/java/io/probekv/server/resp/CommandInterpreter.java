package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.client.WriteBuffer;
import io.probekv.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one connection's commands in order and emits exactly one reply for each. It does no I/O. */
final class CommandInterpreter {
  private static final RespValue QUEUED = new RespValue.SimpleString("QUEUED");

  private final ConnectionCommands connectionCommands;
  private final Consumer<RespValue> output;
  private final TransactionCommands transactionCommands;
  private final AutocommitExecutor autocommit;
  private final ArrayDeque<RespCommand> queue = new ArrayDeque<>();
  private @Nullable MultiBlock multiBlock;
  private long queuedBytes;
  private long runningBytes;
  private int runningCount;
  private boolean quitReceived;

  CommandInterpreter(
      CoordinatorAccess coordinator,
      GroupCommitter groupCommitter,
      ConnectionCommands connectionCommands,
      Consumer<RespValue> output) {
    this.connectionCommands = connectionCommands;
    this.output = output;
    this.transactionCommands =
        new TransactionCommands(coordinator, this::emitReply, connectionCommands::getClientName);
    this.autocommit =
        new AutocommitExecutor(coordinator, groupCommitter, connectionCommands, this::emitReply);
  }

  void enqueueCommand(RespCommand command) {
    queue.add(command);
    queuedBytes += command.sizeBytes();
  }

  boolean canStartCommand() {
    return runningCount == 0 && !queue.isEmpty() && !quitReceived;
  }

  boolean isIdle() {
    return runningCount == 0 && queue.isEmpty();
  }

  boolean hasQuit() {
    return quitReceived;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  long getBufferedBytes() {
    return queuedBytes
        + runningBytes
        + transactionCommands.getBufferedBytes()
        + (multiBlock == null ? 0 : multiBlock.getBufferedBytes());
  }

  /** Abandons the running command, after its connection has closed. */
  void close() {
    autocommit.cancelAttempt();
  }

  void startNextCommand() {
    try {
      dispatchCommand(dequeueCommand());
    } catch (ProbeKvException e) {
      if (multiBlock != null) {
        multiBlock.markFailed();
      }
      if (transactionCommands.isIdle()) {
        emitReply(new RespValue.SimpleError(e));
      } else {
        transactionCommands.failTransaction(e);
      }
    }
  }

  private RespCommand dequeueCommand() {
    RespCommand command = queue.remove();
    queuedBytes -= command.sizeBytes();
    runningBytes += command.sizeBytes();
    runningCount++;
    return command;
  }

  private void emitReply(RespValue reply) {
    if (--runningCount == 0) {
      runningBytes = 0;
    }
    output.accept(reply);
  }

  private void dispatchCommand(RespCommand command) {
    String name = command.name();
    if (name.equals("QUIT")) {
      quitReceived = true;
      emitReply(RespValue.OK);
    } else if (connectionCommands.getRole() == null
        && !name.equals("AUTH")
        && !name.equals("HELLO")) {
      emitReply(ConnectionCommands.NOT_AUTHENTICATED);
    } else if (multiBlock != null) {
      dispatchInMulti(multiBlock, command);
    } else if (name.startsWith("TXN.") || transactionCommands.hasFailed()) {
      transactionCommands.executeCommand(command);
    } else if (DataCommandParser.isPlainCommand(name) || name.equals("MULTI")) {
      startAutocommit(command);
    } else if (name.equals("EXEC") || name.equals("DISCARD")) {
      throw new ProbeKvException(ErrorCode.ERR, name + " without MULTI");
    } else {
      emitReply(connectionCommands.executeCommand(command));
    }
  }

  private void startAutocommit(RespCommand command) {
    if (!transactionCommands.isIdle()) {
      throw new ProbeKvException(
          ErrorCode.ERR, command.name() + " is not allowed after TXN.BEGIN; use the TXN. commands");
    }
    if (command.name().equals("MULTI")) {
      // The block opens even if its arguments are invalid, so the rest of a pipeline cannot
      // autocommit.
      multiBlock = new MultiBlock();
      new ArgumentReader(command).requireEnd();
      emitReply(RespValue.OK);
      return;
    }
    List<DataCommand> batch = AutocommitExecutor.parseBatch(command, queue);
    for (int i = 1; i < batch.size(); i++) {
      dequeueCommand();
    }
    autocommit.executeBatch(batch);
  }

  private void dispatchInMulti(MultiBlock block, RespCommand command) {
    boolean isDiscard = command.name().equals("DISCARD");
    if (!isDiscard && !command.name().equals("EXEC")) {
      block.addCommand(parseQueuedCommand(command), command.sizeBytes());
      emitReply(QUEUED);
      return;
    }
    multiBlock = null;
    new ArgumentReader(command).requireEnd();
    if (isDiscard) {
      emitReply(RespValue.OK);
    } else if (block.hasFailed()) {
      emitReply(
          new RespValue.SimpleError("EXECABORT Transaction discarded because of previous errors."));
    } else {
      runningBytes += block.getBufferedBytes();
      autocommit.executeBlock(block.getCommands());
    }
  }

  private DataCommand parseQueuedCommand(RespCommand command) {
    WriteBuffer.requireWithinLimit(command.violation());
    if (DataCommandParser.isPlainCommand(command.name())) {
      return DataCommandParser.parseCommand(command);
    }
    if (!command.name().equals("PING") && !command.name().equals("ECHO")) {
      throw new ProbeKvException(
          ErrorCode.ERR, "command '" + command.name() + "' is not allowed in MULTI");
    }
    RespValue reply = connectionCommands.executeCommand(command);
    return new DataCommand(DataCommand.Access.READ, List.of(), (values, buffer) -> reply);
  }
}
