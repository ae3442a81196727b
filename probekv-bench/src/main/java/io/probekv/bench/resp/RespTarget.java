package io.probekv.bench.resp;

import static io.probekv.bench.resp.RespConnection.encodeWord;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.bench.resp.RespConnection.Pipeline;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions over RESP, pipelined so that each takes as many round trips as with the Java
 * client.
 */
public final class RespTarget implements Target {
  private static final byte[] BEGIN = encodeWord("TXN.BEGIN");
  private static final byte[] GET_FOR_UPDATE = encodeWord("TXN.MGETFORUPDATE");
  private static final byte[] LOCK_TIMEOUT = encodeWord("LOCKTIMEOUT");
  private static final byte[] SET = encodeWord("TXN.SET");
  private static final byte[] ADD = encodeWord("TXN.ADD");
  private static final byte[] MIN = encodeWord("MIN");
  private static final byte[] COMMIT = encodeWord("TXN.COMMIT");
  private static final byte[] ROLLBACK = encodeWord("TXN.ROLLBACK");
  private static final byte[] GET = encodeWord("GET");
  private static final Options READ_OPTIONS = new Options("", 0, failure -> {});
  private final RespPool pool;
  private final Accounts accounts;

  public RespTarget(RespPool pool, Accounts accounts) {
    this.pool = pool;
    this.accounts = accounts;
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    return Retries.retryTransaction(
        options,
        () ->
            pool.useConnection(
                connection -> {
                  Attempt attempt = new Attempt(connection, options.lockTimeoutMs());
                  return body.apply(attempt)
                      .whenComplete(
                          (result, error) -> {
                            if (error != null) {
                              var unused =
                                  connection.sendPipeline(
                                      new Pipeline().addCommand(ROLLBACK), ErrorCode.UNAVAILABLE);
                            }
                          })
                      .thenCompose(
                          result ->
                              connection
                                  .sendCommit(attempt.unsent.addCommand(COMMIT))
                                  .thenApply(values -> result));
                }));
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    return Retries.retryTransaction(
            READ_OPTIONS,
            () ->
                pool.useConnection(
                    connection ->
                        connection.sendPipeline(
                            new Pipeline().addCommand(GET, encodeKey(accountId)),
                            ErrorCode.UNAVAILABLE)))
        .thenApply(values -> Dataset.parseBalance(values.get(0)));
  }

  @Override
  public void close() {
    pool.close();
  }

  private byte[] encodeKey(int accountId) {
    return accounts.getBalanceKey(accountId).getBytes();
  }

  private final class Attempt implements TargetTransaction {
    private final RespPool.Lease connection;
    private Pipeline unsent = new Pipeline();

    Attempt(RespPool.Lease connection, int lockTimeoutMs) {
      this.connection = connection;
      if (lockTimeoutMs == 0) {
        unsent.addCommand(BEGIN);
      } else {
        unsent.addCommand(BEGIN, LOCK_TIMEOUT, Decimals.formatLong(lockTimeoutMs));
      }
    }

    @Override
    public CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId) {
      return sendCommand(
              GET_FOR_UPDATE, encodeKey(accountId), accounts.getRecordKey(recordId).getBytes())
          .thenApply(values -> new FirstRead(Dataset.parseBalance(values.get(0)), values.get(1)));
    }

    @Override
    public CompletableFuture<FirstRead> lockRecord(RecordId recordId) {
      return sendCommand(GET_FOR_UPDATE, accounts.getRecordKey(recordId).getBytes())
          .thenApply(values -> new FirstRead(0, values.get(0)));
    }

    @Override
    public CompletableFuture<Long> lockBalance(int accountId) {
      return sendCommand(GET_FOR_UPDATE, encodeKey(accountId))
          .thenApply(values -> Dataset.parseBalance(values.get(0)));
    }

    @Override
    public void putBalance(int accountId, long balance) {
      unsent.addCommand(SET, encodeKey(accountId), Decimals.formatLong(balance));
    }

    @Override
    public void addToBalance(int accountId, long delta, long floor) {
      if (floor == Write.NO_FLOOR) {
        unsent.addCommand(ADD, encodeKey(accountId), Decimals.formatLong(delta));
      } else {
        unsent.addCommand(
            ADD, encodeKey(accountId), Decimals.formatLong(delta), MIN, Decimals.formatLong(floor));
      }
    }

    @Override
    public void insertRecord(RecordId recordId, byte[] value) {
      unsent.addCommand(SET, accounts.getRecordKey(recordId).getBytes(), value);
    }

    private CompletableFuture<List<byte @Nullable []>> sendCommand(byte[]... arguments) {
      Pipeline pipeline = unsent.addCommand(arguments);
      unsent = new Pipeline();
      return connection.sendPipeline(pipeline, ErrorCode.UNAVAILABLE);
    }
  }
}
