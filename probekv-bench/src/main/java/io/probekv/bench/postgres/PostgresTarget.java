package io.probekv.bench.postgres;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Retries;
import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetTransaction;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Runs transactions on a fixed pool of connections, one thread each. Time in the pool's queue,
 * which the generator's in-flight limit bounds, counts as latency.
 */
public final class PostgresTarget implements Target {
  private final Settings settings;
  private final PostgresSchema schema;
  private final ExecutorService executor;
  private final Map<Thread, PostgresSession> sessions = new ConcurrentHashMap<>();

  /**
   * The connection and its tuning.
   *
   * @param deadlockTimeoutMs PostgreSQL's {@code deadlock_timeout}, or 0 for the server's setting
   * @param locksFeeFirst applies increments so that the top merchant is locked last
   */
  public record Settings(
      String url, int connectionCount, int deadlockTimeoutMs, boolean locksFeeFirst) {}

  public PostgresTarget(Settings settings, Accounts accounts) {
    this.settings = settings;
    schema = new PostgresSchema(accounts);
    executor = Executors.newFixedThreadPool(settings.connectionCount());
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    return Retries.retryTransaction(
        options,
        () ->
            submitTask(
                session -> {
                  PostgresAttempt attempt =
                      new PostgresAttempt(session, schema, options.lockTimeoutMs());
                  try {
                    T result = body.apply(attempt).join();
                    attempt.commitWrites(settings.locksFeeFirst());
                    return result;
                  } catch (RuntimeException e) {
                    session.rollbackTransaction();
                    throw e;
                  }
                }));
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    return submitTask(
        session ->
            session.executeQuery(
                PostgresAttempt::readBalance,
                "SELECT balance FROM " + schema.getTable(accountId) + " WHERE id = ?",
                schema.getRowId(accountId)));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    sessions.values().forEach(PostgresSession::close);
  }

  private <T> CompletableFuture<T> submitTask(Function<PostgresSession, T> task) {
    long queuedNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(
        () -> {
          Retries.checkPoolTimeout(queuedNanos);
          return task.apply(
              sessions.computeIfAbsent(
                  Thread.currentThread(),
                  thread -> new PostgresSession(settings.url(), settings.deadlockTimeoutMs())));
        },
        executor);
  }
}
