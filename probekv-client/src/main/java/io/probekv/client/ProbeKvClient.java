package io.probekv.client;

import io.netty.channel.EventLoopGroup;
import io.probekv.client.transport.Addresses;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ClusterMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster. Create one per process and share it.
 *
 * <pre>{@code
 * try (ProbeKvClient client = ProbeKvClient.connect("db1:7400,db2:7400")) {
 *   client.runTransaction(txn -> {
 *     txn.add("{customer:7}:balance", -500, 0);
 *     txn.add("{merchant:3}:balance", 500);
 *     return null;
 *   });
 * }
 * }</pre>
 */
public final class ProbeKvClient implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final int maxPendingTransactions;
  private final AtomicInteger pendingTransactionCount = new AtomicInteger();

  private ProbeKvClient(EventLoopGroup eventLoops, List<String> seeds, ClientOptions options) {
    this.eventLoops = eventLoops;
    this.maxPendingTransactions = options.maxPendingTransactions();
    RoutingTable routingTable =
        new RoutingTable(
            ClientThreads.awaitResult(
                new ClusterDiscovery(eventLoops.next(), seeds, options)::fetchMap));

    for (int i = 0; i < options.threadCount(); i++) {
      loops.add(
          new ClientLoop(
              new NettyRuntime(eventLoops.next(), options.sslContext()),
              options,
              seeds,
              routingTable));
    }
    loops.forEach(ClientLoop::start);
  }

  public static ProbeKvClient connect(String addresses) {
    return connect(addresses, ClientOptions.DEFAULT);
  }

  /**
   * Connects through any of {@code addresses}, a comma-separated list of {@code HOST:PORT}, and
   * learns the other servers.
   *
   * @throws ProbeKvException if none of them answers
   */
  public static ProbeKvClient connect(String addresses, ClientOptions options) {
    List<String> seeds =
        Arrays.stream(addresses.split(",", -1)).map(String::strip).distinct().toList();
    seeds.forEach(Addresses::parseAddress);
    EventLoopGroup eventLoops = ClientThreads.createLoops(options.threadCount());
    try {
      return new ProbeKvClient(eventLoops, seeds, options);
    } catch (RuntimeException e) {
      ClientThreads.stopLoops(eventLoops);
      throw e;
    }
  }

  public <T extends @Nullable Object> T runTransaction(Function<Transaction, T> function) {
    return runTransaction(TransactionOptions.DEFAULT, function);
  }

  /**
   * Runs {@code function} in a transaction, commits, and returns its result. Retryable aborts run
   * it again, so it must have no other side effects. Any other exception rolls back and propagates.
   * {@code OUTCOME_UNKNOWN} is not retried; see {@link #runIdempotent(String, TransactionOptions,
   * Function)}.
   */
  public <T extends @Nullable Object> T runTransaction(
      TransactionOptions options, Function<Transaction, T> function) {
    return BlockingRunner.run(selectLoop(), options, function);
  }

  public <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      Function<AsyncTransaction, CompletableFuture<T>> function) {
    return runTransactionAsync(TransactionOptions.DEFAULT, function);
  }

  /**
   * The asynchronous form of {@code runTransaction}. The function runs on the client's event loop
   * and must not block. Cancelling the returned future does not stop the transaction.
   */
  public <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      TransactionOptions options, Function<AsyncTransaction, CompletableFuture<T>> function) {
    if (pendingTransactionCount.incrementAndGet() > maxPendingTransactions) {
      pendingTransactionCount.decrementAndGet();
      return CompletableFuture.failedFuture(
          new ProbeKvException(
              ErrorCode.OVERLOADED,
              "the client has reached maxPendingTransactions " + maxPendingTransactions));
    }
    return new AsyncRunner<>(selectLoop(), options, function)
        .start()
        .whenComplete((value, failure) -> pendingTransactionCount.decrementAndGet());
  }

  public <T extends @Nullable Object> T runIdempotent(
      String key, Function<Transaction, T> function) {
    return runIdempotent(key, TransactionOptions.DEFAULT, function);
  }

  /**
   * Commits {@code function} at most once per {@code key}, and retries through {@code
   * OUTCOME_UNKNOWN}. The result is stored under {@code key} in the same transaction, and later
   * calls return it without running the function. It must be null, or a {@code byte[]}, {@code
   * String}, {@code Long}, {@code Integer} or {@code Boolean}.
   */
  public <T extends @Nullable Object> T runIdempotent(
      String key, TransactionOptions options, Function<Transaction, T> function) {
    Key recordKey = Key.of(key);
    return runTransaction(
        options.withIdempotent(true),
        transaction -> {
          byte[] stored = transaction.getForUpdate(recordKey);
          return stored != null
              ? IdempotencyRecord.<T>decodeResult(recordKey, stored)
              : IdempotencyRecord.storeResult(
                  transaction, recordKey, options, function.apply(transaction));
        });
  }

  public <T extends @Nullable Object> CompletableFuture<T> runIdempotentAsync(
      String key, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return runIdempotentAsync(key, TransactionOptions.DEFAULT, function);
  }

  /** The asynchronous form of {@code runIdempotent}. */
  public <T extends @Nullable Object> CompletableFuture<T> runIdempotentAsync(
      String key,
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function) {
    Key recordKey = Key.of(key);
    return runTransactionAsync(
        options.withIdempotent(true),
        transaction ->
            transaction
                .getForUpdate(recordKey)
                .thenCompose(
                    stored -> {
                      if (stored != null) {
                        return CompletableFuture.completedFuture(
                            IdempotencyRecord.<T>decodeResult(recordKey, stored));
                      }
                      return function
                          .apply(transaction)
                          .thenApply(
                              result ->
                                  IdempotencyRecord.storeResult(
                                      transaction, recordKey, options, result));
                    }));
  }

  public void execute(String key, Operations operations) {
    execute(key, TransactionOptions.DEFAULT, operations);
  }

  /**
   * Commits {@code operations} in one request, at most once per {@code key}, and retries through
   * {@code OUTCOME_UNKNOWN}. The outcome is stored under {@code key}, and a repeat gets it again.
   *
   * @throws ProbeKvException {@code CONDITION_FAILED} if a condition is false or an add cannot
   *     apply, and {@code IDEMPOTENCY_MISMATCH} if {@code key} was used for anything else
   */
  public void execute(String key, TransactionOptions options, Operations operations) {
    ClientThreads.awaitResult(() -> executeAsync(key, options, operations));
  }

  public CompletableFuture<@Nullable Void> executeAsync(String key, Operations operations) {
    return executeAsync(key, TransactionOptions.DEFAULT, operations);
  }

  /** The asynchronous form of {@code execute}. */
  public CompletableFuture<@Nullable Void> executeAsync(
      String key, TransactionOptions options, Operations operations) {
    Key recordKey = Key.of(key);
    List<Operation> list = operations.toList();
    return runTransactionAsync(
        options.withIdempotent(true),
        transaction -> transaction.execute(recordKey, options.recordTtl().toMillis(), list));
  }

  public Transaction beginTransaction() {
    return beginTransaction(TransactionOptions.DEFAULT);
  }

  /** Starts one attempt without retries. The caller commits or closes it. */
  public Transaction beginTransaction(TransactionOptions options) {
    return new Transaction(beginAsyncTransaction(options));
  }

  public AsyncTransaction beginAsyncTransaction() {
    return beginAsyncTransaction(TransactionOptions.DEFAULT);
  }

  /** Starts one asynchronous attempt without retries. The caller commits or closes it. */
  public AsyncTransaction beginAsyncTransaction(TransactionOptions options) {
    return new AsyncTransaction(
        selectLoop(),
        options.toAttemptOptions(options.age(), /* readsUncommitted= */ false),
        options.idempotent());
  }

  /** Returns the latest committed value of {@code key}, or null. It takes no lock. */
  public byte @Nullable [] get(String key) {
    return getAll(List.of(Key.of(key))).get(0);
  }

  /** Returns the latest committed value of a counter. A missing key is 0. */
  public long getLong(String key) {
    return WriteBuffer.parseCounter(Key.of(key), get(key));
  }

  /**
   * Reads {@code keys} without locks at one snapshot that includes every acknowledged commit to
   * them.
   */
  public List<byte @Nullable []> getAll(List<Key> keys) {
    return ClientThreads.awaitResult(() -> getAllAsync(keys));
  }

  public CompletableFuture<List<byte @Nullable []>> getAllAsync(List<Key> keys) {
    return getAllAsync(TransactionOptions.READ_ONLY, keys);
  }

  /** Reads as {@link #getAll} does, with the retry settings of {@code options}. */
  public CompletableFuture<List<byte @Nullable []>> getAllAsync(
      TransactionOptions options, List<Key> keys) {
    List<Key> copiedKeys = List.copyOf(keys);
    return runTransactionAsync(options, transaction -> transaction.getCommitted(copiedKeys));
  }

  /** Commits {@code writes} as one transaction, in one round trip. */
  public void write(List<? extends Write> writes) {
    runTransaction(
        transaction -> {
          writes.forEach(transaction::write);
          return writes;
        });
  }

  public CompletableFuture<@Nullable Void> writeAsync(List<? extends Write> writes) {
    List<Write> copiedWrites = List.copyOf(writes);
    return runTransactionAsync(
        transaction -> {
          copiedWrites.forEach(transaction::write);
          return CompletableFuture.completedFuture(null);
        });
  }

  /** Returns the newest map that the client has seen, which may be stale. */
  public ClusterMap getClusterMap() {
    return loops.stream()
        .map(loop -> loop.getRoutingTable().getMap())
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElseThrow();
  }

  /**
   * Closes every connection. Open transactions roll back, and pending commits get {@code
   * OUTCOME_UNKNOWN}.
   */
  @Override
  public void close() {
    loops.forEach(loop -> loop.execute(loop::close, new CompletableFuture<>()));
    ClientThreads.stopLoops(eventLoops);
  }

  private ClientLoop selectLoop() {
    return loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
  }
}
