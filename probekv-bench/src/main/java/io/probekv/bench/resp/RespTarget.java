package io.probekv.bench.resp;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.KeyAttempt;
import io.probekv.bench.driver.KeyWriter;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetErrors;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.bench.driver.TargetWriter;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions over RESP, in as many round trips as with the Java client. Those that rarely
 * wait for a lock share connections.
 */
public final class RespTarget implements Target {
  private static final String RETRY_HINT = "; begin again with RETRY ";
  private static final Options READ_OPTIONS =
      new Options("", 0, false, Options.NO_ACCOUNT, failure -> {});

  private final RespPool pool;
  private final Accounts accounts;

  public RespTarget(RespPool pool, Accounts accounts) {
    this.pool = pool;
    this.accounts = accounts;
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    AtomicReference<byte @Nullable []> lastToken = new AtomicReference<>();
    return pool.runWithRetries(
        options,
        getSlot(options.firstAccountId()),
        connection -> new Attempt(connection, options, lastToken, new ArrayList<>()).runBody(body));
  }

  @Override
  public CompletableFuture<?> executeWrites(
      Options options, RecordId recordId, byte[] recordValue, Consumer<TargetWriter> body) {
    RespCommand command =
        new RespCommand("TXN.EXEC")
            .addText(accounts.formatRecordKey(recordId))
            .addText("DIGEST")
            .addBytes(RecordId.encodeDigest(recordId.number()))
            .addText("RESULT")
            .addBytes(recordValue);
    body.accept(new KeyWriter(accounts, command::addOperation));
    return pool.runWithRetries(
        options,
        getSlot(recordId.payerId()),
        connection -> connection.sendCommand(command, ErrorCode.OUTCOME_UNKNOWN));
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    // It is not sent on a shared connection, where later transactions would wait for it.
    RespCommand command = new RespCommand("GET").addKey(accounts.getBalanceKey(accountId));
    return pool.runWithRetries(
            READ_OPTIONS,
            getSlot(accountId),
            connection -> connection.sendCommand(command, ErrorCode.UNAVAILABLE))
        .thenApply(values -> Dataset.parseBalance(values.get(0)));
  }

  @Override
  public void close() {
    pool.close();
  }

  private int getSlot(int accountId) {
    return accountId == Options.NO_ACCOUNT
        ? RespChannels.ANY_SLOT
        : accounts.getBalanceKey(accountId).getSlot();
  }

  /** Its first read begins the transaction. */
  private final class Attempt extends KeyAttempt {
    private final RespConnection connection;
    private final Options options;
    private final AtomicReference<byte @Nullable []> lastToken;
    private final List<Write> writes;
    private byte @Nullable [] token;

    /** {@code lastToken} passes the transaction's age from one attempt to the next. */
    Attempt(
        RespConnection connection,
        Options options,
        AtomicReference<byte @Nullable []> lastToken,
        List<Write> writes) {
      super(RespTarget.this.accounts, writes::add);
      this.connection = connection;
      this.options = options;
      this.lastToken = lastToken;
      this.writes = writes;
    }

    <T> CompletableFuture<T> runBody(Function<TargetTransaction, CompletableFuture<T>> body) {
      return body.apply(this)
          .whenComplete(
              (result, error) -> {
                // An error of the server has already ended the transaction.
                if (error != null && token != null && TargetErrors.findCode(error) == null) {
                  var unused =
                      connection.sendCommand(createCommand("TXN.ROLLBACK"), ErrorCode.UNAVAILABLE);
                }
              })
          .thenCompose(
              result ->
                  connection
                      .sendCommand(
                          createCommand("TXN.COMMIT").addOperations(writes),
                          ErrorCode.OUTCOME_UNKNOWN)
                      .thenApply(values -> result));
    }

    @Override
    protected CompletableFuture<List<byte @Nullable []>> lockKeys(List<Key> keys) {
      if (token != null) {
        return connection.sendCommand(
            createCommand("TXN.GETFORUPDATE").addKeys(keys), ErrorCode.UNAVAILABLE);
      }
      RespCommand begin = RespCommand.createBegin(options.label(), options.lockTimeoutMs());
      byte[] previousToken = lastToken.get();
      if (previousToken != null) {
        begin.addText("RETRY").addBytes(previousToken);
      }
      return connection
          .sendCommand(begin.addText("GETFORUPDATE").addKeys(keys), ErrorCode.UNAVAILABLE)
          .handle(
              (values, error) -> {
                if (error != null) {
                  String message = String.valueOf(error.getMessage());
                  int hintIndex = message.lastIndexOf(RETRY_HINT);
                  if (hintIndex >= 0) {
                    lastToken.set(
                        message
                            .substring(hintIndex + RETRY_HINT.length())
                            .getBytes(StandardCharsets.US_ASCII));
                  }
                  throw TargetErrors.wrapError(error);
                }
                token = values.get(0);
                lastToken.set(token);
                return values.subList(1, values.size());
              });
    }

    private RespCommand createCommand(String name) {
      return new RespCommand(name)
          .addBytes(Objects.requireNonNull(token, "the attempt has not read"));
    }
  }
}
