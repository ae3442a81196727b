import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.probekv.core.flow.*;
import io.probekv.core.runtime.*;
import io.probekv.core.txn.*;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.*;
import io.probekv.protocol.client.*;
import io.probekv.protocol.cluster.*;
import io.probekv.protocol.peer.*;
import io.probekv.protocol.wire.*;
import java.lang.invoke.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.random.RandomGenerator;

/**
 * Measures one coordinator with the codec of its clients' requests and replies. Its shards answer
 * at once. Usage: java -cp 'LIB/*' CoordinatorCost.java checkout|execute|get BATCH_SIZE SECONDS
 */
public final class CoordinatorCost implements Loop, ShardRouter {
  private static final int SHARD_COUNT = 6;
  private static final int STRIPED_MERCHANT_COUNT = 500;
  private static final List<byte[]> VALUES = Arrays.asList(new byte[] {'1', '0', '0'}, null);
  private static final MethodHandle NEW_GRANTED = findGrantedConstructor();

  private final MeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MemoryBudget memory = MemoryBudget.createViews(1L << 30, 1).get(0);
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<PeerMessage> sentMessages = new ArrayList<>();
  private final WireWriter output = new WireWriter(1 << 20);
  private final ClusterMap map = createMap();
  private final Coordinator coordinator =
      new Coordinator(
          this,
          this,
          new HybridClock(this::getWallClockMicros),
          TxnSettings.DEFAULT,
          FlowSettings.DEFAULT,
          () -> 3,
          (request, onReply) -> {});
  private final ClientSession session = coordinator.openSession(this::writeReply);
  private long nowMicros = 1_000_000_000;
  private long replyCount;

  public static void main(String[] arguments) throws Throwable {
    new CoordinatorCost()
        .run(arguments[0], Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
  }

  private void run(String kind, int batchSize, int seconds) throws Throwable {
    List<byte[]> frames = new ArrayList<>();
    int transactionCount = 8192 / batchSize * batchSize;
    for (int handle = 0; handle < transactionCount; handle += batchSize) {
      WireWriter reads = new WireWriter(64);
      WireWriter commits = new WireWriter(64);
      for (int i = handle; i < handle + batchSize; i++) {
        encodeTransaction(kind, i, reads, commits);
      }
      frames.addAll(List.of(reads.toByteArray(), commits.toByteArray()));
    }
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Long> roundNanos = new ArrayList<>();
    long roundBytes = 0;
    for (long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
        System.nanoTime() < endNanos; ) {
      sendHints();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      long startNanos = threads.getCurrentThreadCpuTime();
      for (byte[] frame : frames) {
        handleFrame(frame);
      }
      roundNanos.add(threads.getCurrentThreadCpuTime() - startNanos);
      roundBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
    if (replyCount
        != (long) roundNanos.size() * transactionCount * (kind.equals("checkout") ? 2 : 1)) {
      throw new IllegalStateException("some requests got no reply");
    }
    List<Long> sorted = roundNanos.stream().skip(roundNanos.size() / 2).sorted().toList();
    System.out.printf(
        "%s: least %d ns, median %d ns, %d bytes%n",
        kind,
        sorted.get(0) / transactionCount,
        sorted.get(sorted.size() / 2) / transactionCount,
        roundBytes / transactionCount);
  }

  private void encodeTransaction(String kind, int handle, WireWriter reads, WireWriter commits) {
    String tag;
    do {
      tag = "_bench:{customer:" + random.nextInt(1_000_000) + "}";
    } while (map.findShard(Key.of(tag).getSlot()).id() != 1);
    Key balance = Key.of(tag + ":b");
    Key record = Key.of(tag + ":p:" + Long.toHexString(random.nextLong()));
    TxnOptions options = new TxnOptions(false, 0, 0, "checkout", true, true);
    List<Write> writes =
        List.of(
            kind.equals("execute")
                ? new Write.Add(balance, -5, 0)
                : new Write.Put(balance, VALUES.get(0), 0),
            new Write.Add(
                getMerchant((int) Math.pow(10_000, random.nextDouble())), 4, Write.NO_FLOOR),
            new Write.Add(getMerchant(-random.nextInt(16)), 1, Write.NO_FLOOR),
            new Write.Put(record, new byte[128], 0));
    if (kind.equals("checkout")) {
      Request.CODEC.write(
          reads, new TxnRequest.Read(handle, options, true, List.of(balance, record)));
      Request.CODEC.write(commits, new TxnRequest.Commit(handle, null, writes));
    } else if (kind.equals("execute")) {
      Key key = Key.of(tag + ":i:" + Long.toHexString(random.nextLong()));
      Request.CODEC.write(
          commits, new TxnRequest.Execute(handle, options, key, 0, List.copyOf(writes)));
    } else {
      Request.CODEC.write(reads, new TxnRequest.Get(List.of(balance, record)));
    }
  }

  private static Key getMerchant(int index) {
    return Key.of("_bench:{merchant:" + index + "}:b");
  }

  private void sendHints() {
    coordinator.handleMessage(
        1, new CoordinatorMessage.ShardLocation(0, 1, CoordinatorMessage.Location.LEADER, 1, 0));
    for (int index = -15; index < STRIPED_MERCHANT_COUNT; index++) {
      coordinator.handleMessage(
          1,
          new StripeMessage.StripeHint(
              0, getMerchant(index), 7, StripeMessage.StripeHint.Cause.NOTICE));
    }
  }

  private void handleFrame(byte[] frame) throws Throwable {
    output.truncate(0);
    for (WireReader input = new WireReader(frame); input.hasRemaining(); nowMicros += 10) {
      session.handleRequest(1, (TxnRequest) Request.CODEC.read(input));
    }
    for (int i = 0; i < sentMessages.size(); i++) {
      if (sentMessages.get(i) instanceof ShardMessage.Call call) {
        coordinator.handleMessage(1, createResponse(call));
      }
    }
    sentMessages.clear();
  }

  private CoordinatorMessage createResponse(ShardMessage.Call call) throws Throwable {
    if (call instanceof ShardMessage.Prepare prepare) {
      Vote vote =
          prepare.participants().length == 1
              ? new Vote.Committed(nowMicros)
              : new Vote.Prepared(nowMicros);
      return new CoordinatorMessage.Voted(call.txnId(), call.waitId(), vote, false, 0);
    }
    return call instanceof ShardMessage.Acquire
        ? (CoordinatorMessage.Granted)
            NEW_GRANTED.invokeExact(
                call.txnId(),
                call.waitId(),
                7L,
                nowMicros,
                false,
                false,
                0,
                VALUES,
                ValueKind.ALL_PLAIN,
                TxnReply.Values.NO_TTLS)
        : new CoordinatorMessage.Completed(
            call.txnId(),
            call.waitId(),
            nowMicros,
            VALUES,
            ValueKind.ALL_PLAIN,
            TxnReply.Values.NO_TTLS);
  }

  /** Later builds have further boolean components. */
  private static MethodHandle findGrantedConstructor() {
    try {
      MethodHandle constructor =
          MethodHandles.lookup()
              .unreflectConstructor(CoordinatorMessage.Granted.class.getConstructors()[0]);
      while (constructor.type().parameterCount() > 10) {
        constructor = MethodHandles.insertArguments(constructor, 10, false);
      }
      return constructor;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private void writeReply(long requestId, Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      throw new IllegalStateException(failure.toString());
    }
    replyCount++;
    Reply.CODEC.write(output, reply);
  }

  private static ClusterMap createMap() {
    List<ShardInfo> shards = new ArrayList<>();
    for (int i = 0; i < SHARD_COUNT; i++) {
      shards.add(
          new ShardInfo(
              i + 1,
              i * Key.SLOT_COUNT / SHARD_COUNT,
              (i + 1) * Key.SLOT_COUNT / SHARD_COUNT,
              List.of(1),
              1));
    }
    return new ClusterMap(1, 1, List.of(), shards, List.of(1));
  }

  @Override
  public ClusterMap getClusterMap() {
    return map;
  }

  @Override
  public int getLeader(int shardId) {
    return 1;
  }

  @Override
  public void recordLeader(int shardId, int serverId) {}

  @Override
  public void refreshShard(int shardId, int serverId) {}

  @Override
  public int getServerId() {
    return 1;
  }

  @Override
  public int getLoopIndex() {
    return 0;
  }

  @Override
  public int getLoopCount() {
    return 1;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public long getWallClockMicros() {
    return nowMicros;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public MeterRegistry getMeters() {
    return meters;
  }

  @Override
  public void send(int serverId, PeerMessage message) {
    sentMessages.add(message);
  }

  @Override
  public void schedule(long delayMs, Runnable task) {}

  @Override
  public void runAtTurnEnd(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void runOnLoop(int loopIndex, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
