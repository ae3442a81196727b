package io.probekv.client;

import io.netty.channel.EventLoopGroup;
import io.probekv.client.feed.FeedAdmin;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.Conversions;
import io.probekv.client.internal.MergedSubscription;
import io.probekv.client.internal.ShardFeedAdmin;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Outcome;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.transport.ClientRuntime;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.ClusterDiscovery;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.NettyRuntime;
import io.probekv.transport.RequestFailedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster. Create one per process and share it.
 *
 * <pre>{@code
 * try (ProbeKvClient client = ProbeKvClient.connect("db1:7400,db2:7400")) {
 *   client.runTransactionWithoutResult(txn -> {
 *     txn.add("{customer:7}:balance", -500, 0);
 *     txn.add("{merchant:3}:balance", 500);
 *   });
 * }
 * }</pre>
 */
public final class ProbeKvClient implements AutoCloseable {
  private final List<ClientLoop> loops;
  private final Runnable stopThreads;
  private final int maxPendingTransactions;
  private final AtomicInteger pendingTransactionCount = new AtomicInteger();
  private final Runnable releasePendingSlot = pendingTransactionCount::decrementAndGet;

  /** Starts a client with one loop on each of {@code runtimes}. */
  ProbeKvClient(
      List<ClientRuntime> runtimes,
      Runnable stopThreads,
      List<String> seeds,
      ClusterMap map,
      ClientOptions options) {
    RoutingTable routingTable = new RoutingTable(map);
    routingTable.getKnownEpoch().requireNumber(options.minClusterEpoch());
    ConnectionOptions connectionOptions = Conversions.toConnectionOptions(options);
    this.loops =
        runtimes.stream()
            .map(runtime -> new ClientLoop(runtime, connectionOptions, seeds, routingTable))
            .toList();
    this.stopThreads = stopThreads;
    this.maxPendingTransactions = options.maxPendingTransactions();
    loops.forEach(ClientLoop::start);
  }

  public static ProbeKvClient connect(String addresses) {
    return connect(addresses, ClientOptions.DEFAULT);
  }

  /**
   * Connects through any of {@code addresses}, a comma-separated list of {@code HOST:PORT}, and
   * learns the other servers.
   *
   * @throws ProbeKvException if none of them answers, or if they belong to different clusters
   */
  public static ProbeKvClient connect(String addresses, ClientOptions options) {
    List<String> seeds =
        Arrays.stream(addresses.split(",", -1)).map(String::strip).distinct().toList();
    ClusterMap map;
    try {
      map = ClusterDiscovery.fetchMap(seeds, Conversions.toConnectionOptions(options));
    } catch (RequestFailedException e) {
      throw new ProbeKvException(e.getFailure(), null, true);
    }
    EventLoopGroup eventLoops = ClientThreads.createLoops(options.threadCount());
    try {
      List<ClientRuntime> runtimes = new ArrayList<>();
      for (int i = 0; i < options.threadCount(); i++) {
        runtimes.add(new NettyRuntime(eventLoops.next(), options.sslContext()));
      }
      return new ProbeKvClient(
          runtimes, () -> ClientThreads.stopLoops(eventLoops), seeds, map, options);
    } catch (RuntimeException | Error e) {
      ClientThreads.stopLoops(eventLoops);
      throw e;
    }
  }

  public <T extends @Nullable Object> T runTransaction(Function<Transaction, T> function) {
    return runTransaction(TransactionOptions.DEFAULT, function);
  }

  /**
   * Runs {@code function} in a transaction, commits, and returns its result. Retryable aborts run
   * it again, so it must have no other side effects. Any exception from it rolls back, and
   * propagates once the reads have proved valid. {@code OUTCOME_UNKNOWN} is not retried; see {@link
   * #runIdempotent(String, TransactionOptions, Function)}.
   */
  public <T extends @Nullable Object> T runTransaction(
      TransactionOptions options, Function<Transaction, T> function) {
    return Call.runBlocking(
        selectLoop(),
        options,
        transaction ->
            CompletableFuture.completedFuture(function.apply(new Transaction(transaction))));
  }

  public void runTransactionWithoutResult(Consumer<Transaction> function) {
    runTransactionWithoutResult(TransactionOptions.DEFAULT, function);
  }

  /** The form of {@code runTransaction} for a function without a result. */
  public void runTransactionWithoutResult(
      TransactionOptions options, Consumer<Transaction> function) {
    runTransaction(options, addNullResult(function));
  }

  public <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      Function<AsyncTransaction, CompletableFuture<T>> function) {
    return runTransactionAsync(TransactionOptions.DEFAULT, function);
  }

  /**
   * The asynchronous form of {@code runTransaction}. The function runs on the client's event loop
   * and must not block. Cancelling or completing the returned future ends the call; a commit that
   * was already sent may still succeed.
   */
  public <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      TransactionOptions options, Function<AsyncTransaction, CompletableFuture<T>> function) {
    return startCall(options, function, null);
  }

  private <T extends @Nullable Object> CompletableFuture<T> startCall(
      TransactionOptions options,
      Function<AsyncTransaction, CompletableFuture<T>> function,
      @Nullable IdempotencyKey recordKey) {
    if (pendingTransactionCount.incrementAndGet() > maxPendingTransactions) {
      pendingTransactionCount.decrementAndGet();
      return Call.createRefusal(
          options,
          Reply.Failure.of(
              ErrorCode.OVERLOADED,
              "the client has reached maxPendingTransactions " + maxPendingTransactions));
    }
    return Call.startAsync(selectLoop(), options, function, recordKey, releasePendingSlot);
  }

  public <T extends @Nullable Object> T runIdempotent(
      String key, Function<Transaction, T> function) {
    return runIdempotent(key, TransactionOptions.DEFAULT, function);
  }

  /**
   * Commits {@code function} at most once per {@code key}, and retries through {@code
   * OUTCOME_UNKNOWN}. The result is stored under {@code key} in the same transaction, and later
   * calls return it without running the function. It must be null, or a {@code byte[]}, {@code
   * String}, {@code Long}, {@code Integer} or {@code Boolean}. The function must not write {@code
   * key}.
   *
   * @throws ProbeKvException {@code CONDITION_FAILED} once a crossed floor or a {@link
   *     Transaction#decline} is stored under {@code key}, so that every repeat gets it too; and
   *     {@code IDEMPOTENCY_MISMATCH} if {@code key} holds anything but a record with the same
   *     {@link TransactionOptions#withRequestDigest digest}
   */
  public <T extends @Nullable Object> T runIdempotent(
      String key, TransactionOptions options, Function<Transaction, T> function) {
    IdempotencyKey recordKey = new IdempotencyKey(Key.of(key), options);
    return Call.runBlocking(
        selectLoop(),
        options.withIdempotent(true),
        transaction -> recordKey.runOnce(new Transaction(transaction), function),
        recordKey);
  }

  public void runIdempotentWithoutResult(String key, Consumer<Transaction> function) {
    runIdempotentWithoutResult(key, TransactionOptions.DEFAULT, function);
  }

  /** The form of {@code runIdempotent} for a function without a result. */
  public void runIdempotentWithoutResult(
      String key, TransactionOptions options, Consumer<Transaction> function) {
    runIdempotent(key, options, addNullResult(function));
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
    IdempotencyKey recordKey = new IdempotencyKey(Key.of(key), options);
    return startCall(
        options.withIdempotent(true),
        transaction -> recordKey.runOnceAsync(transaction, function),
        recordKey);
  }

  public void execute(String key, Operations operations) {
    execute(key, TransactionOptions.DEFAULT, operations);
  }

  /**
   * Commits {@code operations} in one request, at most once per {@code key}, and retries through
   * {@code OUTCOME_UNKNOWN}. The outcome is stored under {@code key}, and a repeat gets it again.
   *
   * @throws ProbeKvException {@code CONDITION_FAILED} if a condition is false or an add cannot
   *     apply, and {@code IDEMPOTENCY_MISMATCH} if {@code key} was used for anything else. Any
   *     other failure of a valid request is {@code OUTCOME_UNKNOWN}.
   */
  public void execute(String key, TransactionOptions options, Operations operations) {
    Call.runBlocking(selectLoop(), options.withIdempotent(true), createExecution(key, operations));
  }

  public CompletableFuture<@Nullable Void> executeAsync(String key, Operations operations) {
    return executeAsync(key, TransactionOptions.DEFAULT, operations);
  }

  /** The asynchronous form of {@code execute}. */
  public CompletableFuture<@Nullable Void> executeAsync(
      String key, TransactionOptions options, Operations operations) {
    return runTransactionAsync(options.withIdempotent(true), createExecution(key, operations));
  }

  /**
   * Like {@link #execute(String, TransactionOptions, Operations)}, and stores {@code result}, of up
   * to 64 KiB, with the commit.
   *
   * @return the result of the first call that committed under {@code key}, or null if it had none
   */
  public byte @Nullable [] execute(
      String key, TransactionOptions options, Operations operations, byte[] result) {
    return Call.runBlocking(
        selectLoop(), options.withIdempotent(true), createExecution(key, operations, result));
  }

  /** The asynchronous form of {@code execute} with a result. */
  public CompletableFuture<byte @Nullable []> executeAsync(
      String key, TransactionOptions options, Operations operations, byte[] result) {
    return runTransactionAsync(
        options.withIdempotent(true), createExecution(key, operations, result));
  }

  /**
   * Returns the outcome that is stored under the idempotency key {@code key}, and executes nothing.
   * It is null if there is no record, although a call that is running, or that ended with {@code
   * OUTCOME_UNKNOWN}, may yet commit.
   *
   * @throws ProbeKvException {@code IDEMPOTENCY_MISMATCH} if {@code key} holds a plain value
   */
  public @Nullable Outcome getOutcome(String key) {
    return Call.runBlocking(selectLoop(), TransactionOptions.READ_ONLY, createGetOutcome(key));
  }

  /** The asynchronous form of {@link #getOutcome}. */
  public CompletableFuture<@Nullable Outcome> getOutcomeAsync(String key) {
    return runTransactionAsync(TransactionOptions.READ_ONLY, createGetOutcome(key));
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
    return AsyncTransaction.beginExplicit(selectLoop(), options);
  }

  /** Returns the latest committed value of {@code key}, or null. It takes no lock. */
  public byte @Nullable [] get(String key) {
    return getAll(List.of(Key.of(key))).get(0);
  }

  /** Returns the latest committed value of a counter. A missing key is 0. */
  public long getLong(String key) {
    try {
      return AsyncTransaction.parseCounter(Key.of(key), get(key));
    } catch (RequestException e) {
      throw new ProbeKvException(Reply.Failure.of(e.getCode(), e.getMessage()), null, true);
    }
  }

  /**
   * Reads {@code keys} without locks at one snapshot that includes every acknowledged commit to
   * them.
   */
  public List<byte @Nullable []> getAll(List<Key> keys) {
    return Call.runBlocking(selectLoop(), TransactionOptions.READ_ONLY, createGet(keys));
  }

  public CompletableFuture<List<byte @Nullable []>> getAllAsync(List<Key> keys) {
    return getAllAsync(TransactionOptions.READ_ONLY, keys);
  }

  /** Reads as {@link #getAll} does, with the retry settings of {@code options}. */
  public CompletableFuture<List<byte @Nullable []>> getAllAsync(
      TransactionOptions options, List<Key> keys) {
    return runTransactionAsync(options, createGet(keys));
  }

  /** Commits {@code writes} as one transaction, in one round trip. */
  public void write(List<? extends Write> writes) {
    Call.runBlocking(selectLoop(), TransactionOptions.DEFAULT, createWrite(writes));
  }

  public CompletableFuture<@Nullable Void> writeAsync(List<? extends Write> writes) {
    return runTransactionAsync(createWrite(writes));
  }

  /** Subscribes to every transaction that begins from now on. */
  public Subscription subscribe() {
    return subscribe(FeedOptions.DEFAULT);
  }

  /**
   * Subscribes to the change feed.
   *
   * @throws ProbeKvException {@code ERR} if the feed is off. With a cursor, the first poll reports
   *     that.
   */
  public Subscription subscribe(FeedOptions options) {
    return BlockingCalls.awaitResult(() -> subscribeAsync(options));
  }

  public CompletableFuture<Subscription> subscribeAsync(FeedOptions options) {
    return MergedSubscription.open(new LoopFeedTransport(selectLoop()), options, null);
  }

  public SnapshotAdmin getSnapshotAdmin() {
    return new SnapshotAdmin(new ClusterCalls(selectLoop()));
  }

  public FeedAdmin getFeedAdmin() {
    return new ShardFeedAdmin(new LoopFeedTransport(selectLoop()));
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
    loops.forEach(loop -> loop.execute(loop::close));
    stopThreads.run();
  }

  ClientLoop selectLoop() {
    return loops.get(ThreadLocalRandom.current().nextInt(loops.size()));
  }

  private static Function<Transaction, @Nullable Object> addNullResult(
      Consumer<Transaction> function) {
    return transaction -> {
      function.accept(transaction);
      return null;
    };
  }

  private static Function<AsyncTransaction, CompletableFuture<List<byte @Nullable []>>> createGet(
      List<Key> keys) {
    List<Key> copiedKeys = List.copyOf(keys);
    return transaction ->
        copiedKeys.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : transaction.getCommitted(copiedKeys, TxnReply.Values::values);
  }

  private static Function<AsyncTransaction, CompletableFuture<@Nullable Outcome>> createGetOutcome(
      String key) {
    Key recordKey = Key.of(key);
    return transaction ->
        transaction.getCommitted(
            List.of(recordKey),
            values ->
                IdempotencyRecord.decodeOutcome(
                    recordKey, values.values().get(0), values.getKind(0)));
  }

  private static Function<AsyncTransaction, CompletableFuture<@Nullable Void>> createWrite(
      List<? extends Write> writes) {
    List<Write> copiedWrites = List.copyOf(writes);
    return transaction -> {
      copiedWrites.forEach(transaction::write);
      return CompletableFuture.completedFuture(null);
    };
  }

  private static Function<AsyncTransaction, CompletableFuture<@Nullable Void>> createExecution(
      String key, Operations operations) {
    Key recordKey = Key.of(key);
    List<Operation> copiedOperations = operations.toList();
    return transaction -> {
      transaction.prepareExecution(recordKey, copiedOperations, null);
      return CompletableFuture.completedFuture(null);
    };
  }

  private static Function<AsyncTransaction, CompletableFuture<byte @Nullable []>> createExecution(
      String key, Operations operations, byte[] result) {
    Arguments.requireRange("result length", result.length, 0, IdempotencyRecord.MAX_RESULT_BYTES);
    Key recordKey = Key.of(key);
    List<Operation> copiedOperations = operations.toList();
    byte[] copiedResult = result.clone();
    return transaction -> {
      transaction.prepareExecution(recordKey, copiedOperations, copiedResult);
      return CompletableFuture.completedFuture(copiedResult);
    };
  }
}
