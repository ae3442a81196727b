import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.MemoryBudget;
import io.probekv.core.placement.map.InitialMap;
import io.probekv.core.replication.ForkIncarnations;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.runtime.*;
import io.probekv.core.shard.ShardHost;
import io.probekv.core.storage.*;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.protocol.*;
import io.probekv.protocol.cluster.*;
import io.probekv.protocol.peer.*;
import io.probekv.protocol.stripe.*;
import io.probekv.protocol.wire.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.*;
import java.util.*;
import java.util.function.*;
import java.util.random.RandomGenerator;

/**
 * Times one shard leader on checkouts, without sockets, replication or a store. It compiles against
 * several commits, so it fills records by component name.
 *
 * <p>Compile it into each commit's directory of classes. Run {@code LeaderBench$Main} with only
 * that class and the libraries on the class path, and those directories as its arguments.
 *
 * <p>Properties: starts (checkouts per turn), evictKb (memory that other work touches per turn),
 * oneShot, blocks, hotKeys (customers, so few that checkouts queue), chunk (messages per prefetch).
 */
public final class LeaderBench implements Loop, Supplier<double[]> {
  static final int START_COUNT = Integer.getInteger("starts", 64);
  static final int CHUNK_SIZE = Integer.getInteger("chunk", 32);
  static final boolean IS_ONE_SHOT = Boolean.getBoolean("oneShot");
  static final int EVICTED_LINE_COUNT = Integer.getInteger("evictKb", 0) * 16;
  static final int CUSTOMER_COUNT = 200_000;
  static final int BLOCK_PAYMENT_COUNT = 2048;
  static final int HOT_KEY_COUNT = Integer.getInteger("hotKeys", 0);
  static final int DELAY_TURNS = 4;
  static final Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  record Timer(long dueMicros, Runnable task) {}

  record Entry(long turn, long index, byte[] bytes) {}

  record Delayed(long turn, byte[] bytes) {}

  final SplittableRandom random = new SplittableRandom(1);
  final MeterRegistry meters = new SimpleMeterRegistry();
  final MemoryBudget memory = MemoryBudget.createViews(1L << 30, 1).get(0);
  final LongTurnMonitor longTurns = new LongTurnMonitor(this, () -> {});
  final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMicros));
  final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
  final ArrayDeque<Entry> entries = new ArrayDeque<>();
  final ArrayDeque<Delayed> input = new ArrayDeque<>();
  final List<PeerMessage> output = new ArrayList<>();
  final Map<TxnId, List<Key>> readKeys = new HashMap<>();
  final Map<TxnId, Long> startTimestamps = new HashMap<>();
  final long[] otherMemory = new long[8 << 20];
  final HybridClock clock = new HybridClock(this::getWallClockMicros);
  long nowMicros = 1_000_000_000,
      turn,
      logIndex,
      sequence,
      commitCount,
      failureCount,
      turnStartNanos;
  int otherOffset;
  ShardHost host;
  StateMachine shard;

  /**
   * Each argument is a directory with one commit's classes, and this class compiled against them.
   */
  public static final class Main {
    @SuppressWarnings("unchecked")
    public static void main(String[] directories) throws Exception {
      List<Supplier<double[]>> benchmarks = new ArrayList<>();
      for (String directory : directories) {
        var loader =
            new java.net.URLClassLoader(
                new java.net.URL[] {new java.io.File(directory).toURI().toURL()});
        benchmarks.add(
            (Supplier<double[]>) loader.loadClass("LeaderBench").getConstructor().newInstance());
      }
      int blockCount = Integer.getInteger("blocks", 300);
      double[][] micros = new double[directories.length][blockCount / 2],
          bytes = new double[directories.length][blockCount / 2];
      // The commits take turns, so that all see the same load on the machine. The first half warms
      // up.
      for (int block = -blockCount / 2; block < blockCount / 2; block++) {
        for (int i = 0; i < directories.length; i++) {
          double[] cost = benchmarks.get(i).get();
          micros[i][Math.max(0, block)] = cost[0];
          bytes[i][Math.max(0, block)] = cost[1];
        }
      }
      for (int i = 0; i < directories.length; i++) {
        Arrays.sort(micros[i]);
        Arrays.sort(bytes[i]);
        System.out.printf(
            "%s: median %.2f us, p10 %.2f us, %.0f bytes%n",
            directories[i],
            micros[i][blockCount / 4],
            micros[i][blockCount / 20],
            bytes[i][blockCount / 4]);
      }
    }
  }

  public LeaderBench() {
    openShard();
    for (int first = 0; first < CUSTOMER_COUNT; first += 500) {
      List<Write> writes = new ArrayList<>();
      for (int i = first; i < first + 500; i++) {
        writes.add(new Write.Put(getCustomer(i), Decimals.formatLong(1_000_000_000), 0));
        if (i < 10_000) {
          Key key = getCounter(i);
          writes.add(
              key.isStripe()
                  ? new StripeValue(0, false, EpochSums.of(1, 0, 0)).toWrite(key)
                  : new Write.Put(key, Decimals.formatLong(0), 0));
        }
      }
      sendPrepare(createTxnId(), 0, false, writes, List.of());
      runTurn();
    }
  }

  /** Runs one block, and returns the microseconds and the allocated bytes per checkout. */
  @Override
  public double[] get() {
    long nanos = 0, bytes = 0;
    for (int i = 0; i < BLOCK_PAYMENT_COUNT / START_COUNT; i++) {
      for (int j = 0; j < START_COUNT; j++) {
        startCheckout();
      }
      long[] cost = runTurn();
      nanos += cost[0];
      bytes += cost[1];
    }
    if (failureCount > 0) {
      throw new IllegalStateException(failureCount + " calls failed");
    }
    return new double[] {nanos / 1e3 / BLOCK_PAYMENT_COUNT, 1.0 * bytes / BLOCK_PAYMENT_COUNT};
  }

  /** Returns the nanoseconds and the allocated bytes of the leader's part. */
  long[] runTurn() {
    turn++;
    nowMicros += START_COUNT * 40;
    for (int i = 0; i < EVICTED_LINE_COUNT; i++) {
      otherMemory[otherOffset = (otherOffset + 8) % otherMemory.length]++;
    }
    List<PeerMessage> messages = new ArrayList<>();
    while (!input.isEmpty() && input.peek().turn() <= turn) {
      messages.add(CODEC.decode(input.remove().bytes()));
    }
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    turnStartNanos = System.nanoTime();
    runLeader(messages);
    long[] cost = {
      System.nanoTime() - turnStartNanos, THREADS.getCurrentThreadAllocatedBytes() - startBytes
    };
    output.forEach(this::handleResponse);
    output.clear();
    if (turn % Math.max(1, 10_000 / START_COUNT) == 0 || commitCount < 600) {
      shard.takeCheckpoint();
      shard.onCheckpointWritten();
    }
    return cost;
  }

  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  void runLeader(List<PeerMessage> messages) {
    while (timers.peek().dueMicros() <= nowMicros) {
      timers.remove().task().run();
    }
    while (!entries.isEmpty() && entries.peek().turn() <= turn) {
      Entry entry = entries.remove();
      shard.applyCommand(entry.index(), entry.bytes());
    }
    for (int start = 0; start < messages.size(); start += CHUNK_SIZE) {
      int end = Math.min(messages.size(), start + CHUNK_SIZE);
      host.prefetchKeys(messages.subList(start, end));
      for (int i = start; i < end; i++) {
        host.handleMessage(1, (ShardMessage) messages.get(i));
      }
    }
    while (!turnEndTasks.isEmpty()) {
      turnEndTasks.remove().run();
    }
    longTurns.endTurn();
  }

  void startCheckout() {
    TxnId txnId = createTxnId();
    int customer =
        HOT_KEY_COUNT > 0
            ? random.nextInt(HOT_KEY_COUNT)
            : (int) (sequence * 7919 % CUSTOMER_COUNT);
    List<Key> keys =
        List.of(
            getCustomer(customer),
            Key.of("payment:{customer:" + customer + "}:a1b2c3d4:" + sequence));
    if (IS_ONE_SHOT) {
      sendCheckout(txnId, keys, 0);
      return;
    }
    readKeys.put(txnId, keys);
    sendLater(
        createRecord(
            ShardMessage.Acquire.class,
            Map.of(
                "shardId",
                1,
                "txnId",
                txnId,
                "waitId",
                1,
                "options",
                createOptions(true),
                "mode",
                LockMode.EXCLUSIVE,
                "readsUncommitted",
                true,
                "keys",
                keys)));
  }

  /** Three in ten checkouts have a second shard, whose part this leader also serves. */
  void sendCheckout(TxnId txnId, List<Key> keys, long lockToken) {
    boolean hasSecondShard = random.nextInt(10) < 3;
    Write merchant =
        new Write.Add(
            getCounter(15 + (int) Math.pow(9984, random.nextDouble())),
            random.nextInt(1, 10_000),
            Write.NO_FLOOR);
    List<Write> writes = new ArrayList<>();
    writes.add(
        IS_ONE_SHOT
            ? new Write.Add(keys.get(0), -5, 0)
            : new Write.Put(keys.get(0), Decimals.formatLong(999_999_999), 0));
    writes.add(new Write.Put(keys.get(1), new byte[128], 0));
    writes.add(
        new Write.Add(getCounter(random.nextInt(16)), random.nextInt(1, 100), Write.NO_FLOOR));
    if (hasSecondShard) {
      sendPrepare(createTxnId(), 0, true, List.of(merchant), List.of());
    } else {
      writes.add(merchant);
    }
    sendPrepare(
        txnId,
        lockToken,
        hasSecondShard,
        writes,
        IS_ONE_SHOT ? List.of(new Condition.Absent(keys.get(1))) : List.of());
  }

  void sendPrepare(
      TxnId txnId,
      long lockToken,
      boolean hasSecondShard,
      List<Write> writes,
      List<Condition> conditions) {
    long startTimestamp = clock.nextTimestamp();
    startTimestamps.put(txnId, startTimestamp);
    Map<String, Object> values =
        new HashMap<>(
            Map.of(
                "shardId",
                1,
                "txnId",
                txnId,
                "waitId",
                2,
                "options",
                createOptions(false),
                "startTimestamp",
                startTimestamp,
                "lockToken",
                lockToken));
    values.putAll(
        Map.of(
            "participants",
            hasSecondShard ? new int[] {1, 2} : new int[] {1},
            "writes",
            writes,
            "conditions",
            conditions,
            "logicalWrites",
            LogicalWrites.UNCHANGED,
            "maxAddWaitMs",
            30));
    sendLater(createRecord(ShardMessage.Prepare.class, values));
  }

  void handleResponse(PeerMessage message) {
    if (message instanceof CoordinatorMessage.Granted granted) {
      sendCheckout(granted.txnId(), readKeys.remove(granted.txnId()), granted.lockToken());
    } else if (message instanceof CoordinatorMessage.Voted voted) {
      long startTimestamp = startTimestamps.remove(voted.txnId());
      if (voted.vote() instanceof Vote.Prepared prepared) {
        sendLater(new ShardMessage.Decide(1, voted.txnId(), startTimestamp, prepared.timestamp()));
      }
      boolean isCommitted =
          voted.vote() instanceof Vote.Prepared || voted.vote() instanceof Vote.Committed;
      commitCount += isCommitted ? 1 : 0;
      failureCount += isCommitted ? 0 : 1;
    } else if (message instanceof CoordinatorMessage.Rejected) {
      failureCount++;
    }
  }

  void sendLater(PeerMessage message) {
    input.add(new Delayed(turn + DELAY_TURNS / 2, CODEC.encode(message)));
  }

  TxnId createTxnId() {
    return new TxnId(1, 0, 0x5f3a9c1e7b2d4068L, ++sequence);
  }

  ShardMessage.LockOptions createOptions(boolean isFirst) {
    return createRecord(
        ShardMessage.LockOptions.class,
        Map.of(
            "age",
            getWallClockMicros(),
            "label",
            "checkout",
            "timeoutMs",
            10_000,
            "first",
            isFirst));
  }

  static Key getCustomer(int index) {
    return Key.of("account:{customer:" + index + "}");
  }

  static Key getCounter(int index) {
    return Key.of("account:{merchant:" + index + "}").getStripe(index < 150 ? 1 : 0);
  }

  static final Map<Class<?>, RecordComponent[]> COMPONENTS = new HashMap<>();
  static final Map<Class<?>, Constructor<?>> CONSTRUCTORS = new HashMap<>();

  static <T> T createRecord(Class<T> type, Map<String, Object> values) {
    try {
      RecordComponent[] components = COMPONENTS.computeIfAbsent(type, Class::getRecordComponents);
      if (!CONSTRUCTORS.containsKey(type)) {
        CONSTRUCTORS.put(
            type,
            type.getConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new)));
      }
      Object[] arguments = new Object[components.length];
      for (int i = 0; i < arguments.length; i++) {
        Class<?> componentType = components[i].getType();
        Object value = values.get(components[i].getName());
        if (value instanceof List && componentType != List.class) {
          value = componentType.getMethod("copyOf", List.class).invoke(null, value);
        }
        arguments[i] = value != null ? value : Array.get(Array.newInstance(componentType, 1), 0);
      }
      return type.cast(CONSTRUCTORS.get(type).newInstance(arguments));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("unchecked")
  static <T> T createProxy(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return (T)
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> handler.apply(method.getName(), arguments));
  }

  void openShard() {
    ClusterMap map =
        InitialMap.build(
            1,
            List.of(
                new ServerInfo(1, "a", "a:1"),
                new ServerInfo(2, "b", "b:1"),
                new ServerInfo(3, "c", "c:1")),
            3);
    Map<String, byte[]> metadata = new HashMap<>();
    ShardHost.createInitialState(1, 0, Key.SLOT_COUNT)
        .writeTo(
            createProxy(
                StoreWriter.class,
                (name, arguments) ->
                    metadata.put(Arrays.toString((byte[]) arguments[0]), (byte[]) arguments[1])));
    StoreView view = createProxy(StoreView.class, (name, arguments) -> null);
    Store store =
        new Store() {
          public byte[] get(byte[] key) {
            return metadata.get(Arrays.toString(key));
          }

          public boolean mayContain(byte[] key) {
            return false;
          }

          public <T> void read(Supplier<T> task, Consumer<T> onRead) {
            runAtTurnEnd(() -> onRead.accept(task.get()));
          }

          public void write(StoreBatch batch, Runnable onWritten) {
            runAtTurnEnd(onWritten);
          }

          public void flush(Runnable onDurable) {
            runAtTurnEnd(onDurable);
          }

          public void awaitDurable(Runnable onDurable) {
            runAtTurnEnd(onDurable);
          }

          public StoreView openView() {
            return view;
          }
        };
    ShardRouter router =
        new ShardRouter() {
          public ClusterMap getClusterMap() {
            return map;
          }

          public int getLeader(int shardId) {
            return 1;
          }

          public void recordLeader(int shardId, int serverId) {}

          public void refreshShard(int shardId, int serverId) {}
        };
    host =
        new ShardHost(
            this,
            router,
            clock,
            store,
            () -> false,
            () -> 3,
            256 << 20,
            StripeSettings.DEFAULT,
            FlowSettings.DEFAULT,
            new HashMap<>());
    shard =
        host.openShard(
            1,
            new ReplicatedLog() {
              public int getLeaderId() {
                return 1;
              }

              public long getTerm() {
                return 1;
              }

              public boolean isTransferring() {
                return false;
              }

              public long propose(byte[] command) {
                entries.add(new Entry(turn + DELAY_TURNS, ++logIndex, command));
                return logIndex;
              }

              public void confirmLeadership(Runnable onConfirmed) {
                runAtTurnEnd(onConfirmed);
              }

              public long getAppliedTerm() {
                return 1;
              }

              public long getLastCommandAppendMicros() {
                return nowMicros;
              }

              public long getUnappliedBytes() {
                return 0;
              }

              public void requestCheckpoint(Runnable onWritten) {}

              public void discardState(String reason) {
                throw new IllegalStateException(reason);
              }

              public void forkGroup(
                  int childGroupId, StoreBatch childState, ForkIncarnations incarnations) {}

              public ForkIncarnations getForkIncarnations() {
                return null;
              }

              public long getIndexOnAllMembers() {
                return 0;
              }

              public boolean areAllVotersStreaming() {
                return true;
              }
            });
    shard.onLeadershipGained();
  }

  public int getServerId() {
    return 1;
  }

  public int getLoopIndex() {
    return 0;
  }

  public int getLoopCount() {
    return 1;
  }

  public long getMonotonicMicros() {
    return nowMicros;
  }

  public long readMonotonicMicros() {
    return nowMicros + (System.nanoTime() - turnStartNanos) / 1_000_000;
  }

  public long getWallClockMicros() {
    return 1_800_000_000_000_000L + nowMicros;
  }

  public MemoryBudget getMemory() {
    return memory;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public MeterRegistry getMeters() {
    return meters;
  }

  public void send(int serverId, PeerMessage message) {
    output.add(message);
  }

  public void recordKeyWork(int keyCount) {
    longTurns.recordKeyWork(keyCount);
  }

  public void schedule(long delayMs, Runnable task) {
    timers.add(new Timer(nowMicros + delayMs * 1000, task));
  }

  public void runAtTurnEnd(Runnable task) {
    turnEndTasks.add(task);
  }

  public void runOnLoop(int loopIndex, Runnable task) {
    turnEndTasks.add(task);
  }
}
