package io.probekv.resp;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.RequestException;
import io.probekv.resp.command.DataCommand;
import java.util.ArrayList;
import java.util.List;

/** The commands queued between {@code MULTI} and {@code EXEC}. */
final class MultiBlock {
  /** Allows for per-argument overhead above {@link Limits#MAX_TRANSACTION_BYTES}. */
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private final List<DataCommand> commands = new ArrayList<>();
  private long bufferedBytes;
  private boolean failed;

  void addCommand(DataCommand command, int sizeBytes) {
    if (failed) {
      return;
    }
    commands.add(command);
    bufferedBytes += sizeBytes;
    if (commands.size() > Limits.MAX_TRANSACTION_KEYS) {
      throw new RequestException(
          ErrorCode.ERR,
          Limits.describeExcess(
              "MULTI command count", commands.size(), Limits.MAX_TRANSACTION_KEYS));
    }
    if (bufferedBytes > MAX_QUEUED_BYTES) {
      throw new RequestException(
          ErrorCode.ERR,
          Limits.describeExcess("MULTI size in bytes", bufferedBytes, MAX_QUEUED_BYTES));
    }
  }

  /** Drops the commands, so that {@code EXEC} runs none of them. */
  void markFailed() {
    failed = true;
    commands.clear();
    bufferedBytes = 0;
  }

  boolean hasFailed() {
    return failed;
  }

  List<DataCommand> getCommands() {
    return commands;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }
}
