package io.probekv.server.resp;

import io.probekv.client.IdempotencyRecord;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnReply;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@code TXN.} commands of one connection.
 *
 * <p>{@code TXN.BEGIN} moves from idle to open. Any error moves from open to failed, where every
 * command gets that error, so the rest of a pipeline cannot commit a part. {@code TXN.COMMIT} and
 * {@code TXN.ROLLBACK} return to idle.
 */
final class TransactionCommands {
  private static final int DEFAULT_SCAN_COUNT = 100;

  /**
   * Starts and ends a scan, as in Redis. Other cursors have an even number of hexadecimal digits.
   */
  private static final String NO_CURSOR = "0";

  private static final byte[] IDEMPOTENCY_RECORD = IdempotencyRecord.encodeResult(null);

  private final CoordinatorAccess coordinator;
  private final Consumer<RespValue> output;
  private final Supplier<String> defaultLabel;
  private @Nullable RespTransaction transaction;
  private @Nullable RespValue error;
  private long inheritedAge;
  private boolean committing;

  TransactionCommands(
      CoordinatorAccess coordinator, Consumer<RespValue> output, Supplier<String> defaultLabel) {
    this.coordinator = coordinator;
    this.output = output;
    this.defaultLabel = defaultLabel;
  }

  boolean isIdle() {
    return transaction == null && error == null;
  }

  boolean hasFailed() {
    return error != null;
  }

  long getBufferedBytes() {
    return transaction == null ? 0 : transaction.getBufferedBytes();
  }

  /** Emits one reply, now or later, or throws {@link ProbeKvException}. */
  void executeCommand(RespCommand command) {
    String name = command.name();
    if (name.equals("TXN.COMMIT") || name.equals("TXN.ROLLBACK")) {
      if (error == null) {
        new ArgumentReader(command).requireEnd();
      }
      if (name.equals("TXN.COMMIT")) {
        commit();
      } else {
        rollback();
        output.accept(RespValue.OK);
      }
    } else if (error != null) {
      output.accept(error);
    } else if (name.equals("TXN.BEGIN")) {
      try {
        begin(new ArgumentReader(command));
      } catch (ProbeKvException e) {
        failTransaction(e);
      }
    } else if (name.equals("TXN.SCAN")) {
      scanPage(requireTransaction(name), new ArgumentReader(command));
    } else if (DataCommandParser.isTransactionCommand(name)) {
      executeDataCommand(requireTransaction(name), DataCommandParser.parseCommand(command));
    } else {
      throw ConnectionCommands.createUnknownCommandError(command);
    }
  }

  /**
   * Rolls back, replies with {@code failure}, and repeats it until the client ends the transaction.
   */
  void failTransaction(ProbeKvException failure) {
    boolean isEnded = committing;
    rollback();
    RespValue reply = new RespValue.SimpleError(failure);
    error = isEnded ? null : reply;
    inheritedAge = failure.isRetryable() ? failure.getAge() : 0;
    output.accept(reply);
  }

  private void begin(ArgumentReader arguments) {
    if (transaction != null) {
      throw arguments.createError("a transaction is already open");
    }
    BeginOptions options = BeginOptions.parseOptions(arguments, inheritedAge, defaultLabel.get());
    inheritedAge = 0;
    transaction = new RespTransaction(coordinator, options.attemptOptions(), this::failTransaction);
    Key key = options.idempotencyKey();
    if (key == null) {
      output.accept(RespValue.OK);
      return;
    }
    executeDataCommand(
        transaction,
        new DataCommand(
            DataCommand.Access.READ_FOR_UPDATE,
            List.of(key),
            (values, buffer) -> {
              if (values.get(0) != null) {
                throw new ProbeKvException(
                    ErrorCode.DUPLICATE, "idempotency key " + key + " has already committed");
              }
              buffer.append(new Write.Put(key, IDEMPOTENCY_RECORD, options.recordTtlMs()));
              return RespValue.OK;
            }));
  }

  private void executeDataCommand(RespTransaction open, DataCommand command) {
    open.executeCommands(List.of(command), replies -> output.accept(replies.get(0)));
  }

  private void commit() {
    if (transaction == null) {
      output.accept(
          error != null
              ? error
              : new RespValue.SimpleError(
                  "OUTCOME_UNKNOWN no transaction is open on this connection; if this is a resend, the commit may have succeeded"));
      error = null;
      return;
    }
    committing = true;
    transaction.commit(
        () -> {
          transaction = null;
          committing = false;
          output.accept(RespValue.OK);
        });
  }

  private void rollback() {
    if (transaction != null) {
      transaction.rollback();
    }
    transaction = null;
    error = null;
    committing = false;
  }

  private void scanPage(RespTransaction open, ArgumentReader arguments) {
    Key prefix = arguments.readKey();
    byte[] cursor = readCursor(arguments);
    int count =
        (int)
            arguments.readTrailingOption("COUNT", DEFAULT_SCAN_COUNT, 1, Limits.MAX_SCAN_PAGE_KEYS);
    arguments.requireEnd();
    open.scanPage(prefix, cursor, count, page -> output.accept(encodePage(page)));
  }

  private static byte[] readCursor(ArgumentReader arguments) {
    String cursor = new String(arguments.readBytes("cursor"), StandardCharsets.US_ASCII);
    try {
      return HexFormat.of().parseHex(cursor.equals(NO_CURSOR) ? "" : cursor);
    } catch (IllegalArgumentException e) {
      throw arguments.createError("cursor is neither 0 nor the cursor of an earlier page");
    }
  }

  private static RespValue encodePage(TxnReply.Page page) {
    List<RespValue> keysAndValues = new ArrayList<>();
    for (ScanEntry entry : page.entries()) {
      keysAndValues.add(new RespValue.BulkString(entry.key().getBytes()));
      keysAndValues.add(new RespValue.BulkString(entry.value()));
    }
    String cursor =
        page.nextCursor() == null ? NO_CURSOR : HexFormat.of().formatHex(page.nextCursor());
    return new RespValue.Aggregate(
        List.of(RespValue.encodeText(cursor), new RespValue.Aggregate(keysAndValues)));
  }

  private RespTransaction requireTransaction(String commandName) {
    if (transaction == null) {
      throw new ProbeKvException(
          ErrorCode.ERR, commandName + " needs an open transaction; send TXN.BEGIN first");
    }
    return transaction;
  }
}
