package io.probekv.server.storage;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.*;
import io.probekv.core.flow.*;
import io.probekv.core.placement.map.*;
import io.probekv.core.replication.*;
import io.probekv.core.runtime.*;
import io.probekv.core.shard.ShardHost;
import io.probekv.core.storage.*;
import io.probekv.core.stripe.StripeSettings;
import io.probekv.core.txn.*;
import io.probekv.core.txn.context.TxnSettings;
import io.probekv.protocol.*;
import io.probekv.protocol.client.*;
import io.probekv.protocol.cluster.*;
import io.probekv.protocol.peer.*;
import io.probekv.protocol.wire.*;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.*;
import java.util.function.*;
import java.util.random.RandomGenerator;

/**
 * Times three leading loops on the payments mix, in one thread and without sockets, Raft or a
 * store. Each loop coordinates, leads one shard and follows another. The codec of clients and of
 * log entries is timed, and that of peers is not. It is in this package for the key filter.
 *
 * <p>Compile it against each commit; one without prefetching needs those calls removed. Run {@code
 * LoopBench$Main} with the libraries on the class path, and one class path for each commit as its
 * arguments. The commits take turns.
 *
 * <p>Properties: starts (payments a turn and loop), customers, delay (turns of a client's round
 * trip), seconds, mix (payments, execute, ttl, get or large).
 */
public final class LoopBench implements Supplier<double[]> {
  static final int START_COUNT = Integer.getInteger("starts", 32);
  static final int CUSTOMER_COUNT = Integer.getInteger("customers", 500_000);
  static final int DELAY_TURNS = Integer.getInteger("delay", 3);
  static final String MIX = System.getProperty("mix", "payments");
  static final int MERCHANT_COUNT = 10_000, FEE_COUNT = 16, BLOCK_PAYMENT_COUNT = 3072;
  static final Codec<PeerMessage> PEER_CODEC = Codec.of(PeerMessage.class);
  static final String[] STAGES = {"requests", "messages", "leader", "follower", "other"};
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final TxnOptions OPTIONS = new TxnOptions(false, 0, 0, "checkout", true, true, 30_000);

  record Timer(long dueMicros, Runnable task) {}

  record Entry(long turn, long index, byte[] bytes) {}

  record Packet(long turn, int senderId, byte[] bytes) {}

  final SplittableRandom random = new SplittableRandom(1);
  final ClusterMap map =
      InitialMap.build(
          1,
          List.of(
              new ServerInfo(1, "a", "a:1"),
              new ServerInfo(2, "b", "b:1"),
              new ServerInfo(3, "c", "c:1")),
          3);
  final BenchLoop[] loops = new BenchLoop[4];
  final Map<Long, Consumer<Reply>> callbacks = new HashMap<>();
  final long[] stageNanos = new long[STAGES.length];
  long nowMicros = 1_000_000_000, turn, nextId, commitCount, failureCount, allocatedBytes;
  long stageStartNanos;

  public static final class Main {
    @SuppressWarnings("unchecked")
    public static void main(String[] classPaths) throws Exception {
      List<Supplier<double[]>> benchmarks = new ArrayList<>();
      List<List<double[]>> costs = new ArrayList<>();
      for (String classPath : classPaths) {
        List<java.net.URL> urls = new ArrayList<>();
        for (String path : classPath.split(":")) {
          urls.add(new java.io.File(path).toURI().toURL());
        }
        var loader = new java.net.URLClassLoader(urls.toArray(java.net.URL[]::new));
        benchmarks.add(
            (Supplier<double[]>)
                loader
                    .loadClass("io.probekv.server.storage.LoopBench")
                    .getConstructor()
                    .newInstance());
        costs.add(new ArrayList<>());
      }
      long endNanos = System.nanoTime() + Integer.getInteger("seconds", 30) * 1_000_000_000L;
      while (System.nanoTime() < endNanos) {
        for (int i = 0; i < classPaths.length; i++) {
          costs.get(i).add(benchmarks.get(i).get());
        }
      }
      // The last third counts. A block with a collection is among the slowest tenth.
      for (int i = 0; i < classPaths.length; i++) {
        int count = costs.get(i).size();
        List<double[]> blocks = new ArrayList<>(costs.get(i).subList(count * 2 / 3, count));
        blocks.sort(Comparator.comparingDouble(cost -> cost[0]));
        double[] mean = new double[blocks.get(0).length];
        List<double[]> kept = blocks.subList(0, blocks.size() * 9 / 10);
        kept.forEach(cost -> Arrays.setAll(mean, j -> mean[j] + cost[j] / kept.size()));
        System.out.printf(
            "%-22s %5.2f us (p10 %5.2f) %5.0f B; requests %.2f messages %.2f leader %.2f follower"
                + " %.2f other %.2f; failed %.4f, %d blocks%n",
            classPaths[i].split(":")[0],
            mean[0],
            blocks.get(blocks.size() / 10)[0],
            mean[1],
            mean[3],
            mean[4],
            mean[5],
            mean[6],
            mean[7],
            mean[2],
            count);
      }
    }
  }

  public LoopBench() {
    for (int serverId = 1; serverId <= 3; serverId++) {
      loops[serverId] = new BenchLoop(serverId);
    }
    for (int first = 0; first < CUSTOMER_COUNT + MERCHANT_COUNT + FEE_COUNT; first += 100) {
      List<Write> writes = new ArrayList<>();
      for (int i = first; i < first + 100; i++) {
        Key key = i < CUSTOMER_COUNT ? getCustomer(i) : getCounter(i - CUSTOMER_COUNT);
        writes.add(new Write.Put(key, Decimals.formatLong(1_000_000_000), 0));
      }
      commit(loops[1], ++nextId, OPTIONS, writes, List.of());
      runTurn(1000);
    }
    while (!callbacks.isEmpty()) {
      runTurn(1000);
    }
    if (failureCount > 0) {
      throw new IllegalStateException(failureCount + " loading commits failed");
    }
  }

  /** Returns for one payment: microseconds, bytes, failures, and each stage's microseconds. */
  @Override
  public double[] get() {
    Arrays.fill(stageNanos, 0);
    allocatedBytes = commitCount = failureCount = 0;
    for (int i = 0; i < BLOCK_PAYMENT_COUNT / START_COUNT / 3; i++) {
      for (int j = 0; j < 3 * START_COUNT; j++) {
        startTransaction();
      }
      runTurn(START_COUNT * 36);
    }
    double[] cost = new double[3 + STAGES.length];
    cost[0] = Arrays.stream(stageNanos).sum() / 1e3 / commitCount;
    cost[1] = 1.0 * allocatedBytes / commitCount;
    cost[2] = 1.0 * failureCount / commitCount;
    for (int i = 0; i < STAGES.length; i++) {
      cost[3 + i] = stageNanos[i] / 1e3 / commitCount;
    }
    return cost;
  }

  void runTurn(long micros) {
    turn++;
    nowMicros += micros;
    for (int serverId = 1; serverId <= 3; serverId++) {
      loops[serverId].runTurn();
    }
  }

  void startTransaction() {
    int payerIndex = random.nextInt(CUSTOMER_COUNT);
    Key payer = getCustomer(payerIndex);
    long handle = ++nextId;
    String tag = "_bench:{customer:" + payerIndex + "}";
    Key record = Key.of(tag + ":p:" + Long.toHexString(0x100000000000L + handle));
    BenchLoop loop = findLeader(payer);
    List<Write> writes = new ArrayList<>();
    writes.add(new Write.Put(record, new byte[128], MIX.equals("ttl") ? 60_000 : 0));
    Key merchant = getCounter(FEE_COUNT - 1 + (int) Math.pow(MERCHANT_COUNT, random.nextDouble()));
    Key fee = getCounter(random.nextInt(FEE_COUNT));
    int draw = random.nextInt(100);
    if (MIX.equals("get")) {
      loop.send(new TxnRequest.Get(List.of(payer), 30_000), reply -> commitCount++);
      return;
    }
    if (MIX.equals("large")) {
      // Each key counts as one payment.
      if (handle % 512 == 0) {
        for (int i = 1; i < 1000; i++) {
          writes.add(new Write.Put(Key.of("row:" + handle + ":" + i), new byte[32], 0));
        }
        loop.send(
            new TxnRequest.Commit(handle, OPTIONS, writes),
            reply -> commitCount += reply instanceof Reply.Ok ? writes.size() : 0);
      }
      return;
    }
    if (draw < 6) {
      loop.send(new TxnRequest.Get(List.of(payer), 30_000), reply -> {});
      return;
    }
    boolean isTransfer = draw < 17, isRefund = !isTransfer && draw < 20;
    Key payee = getCustomer((payerIndex + 1 + random.nextInt(CUSTOMER_COUNT - 1)) % CUSTOMER_COUNT);
    if (!isTransfer) {
      writes.add(new Write.Add(merchant, isRefund ? -1 : 900, isRefund ? 0 : Write.NO_FLOOR));
      writes.add(new Write.Add(fee, isRefund ? -1 : 20, Write.NO_FLOOR));
      Key other = getCounter(FEE_COUNT - 1 + (int) Math.pow(MERCHANT_COUNT, random.nextDouble()));
      if (draw >= 88 && !other.equals(merchant)) {
        writes.add(new Write.Add(other, 900, Write.NO_FLOOR));
      }
    }
    if (MIX.equals("execute")) {
      writes.add(new Write.Add(payer, -5, 0));
      if (isTransfer) {
        writes.add(new Write.Add(payee, 5, Write.NO_FLOOR));
      }
      Key key = Key.of(tag + ":i:" + Long.toHexString(0x100000000000L + handle));
      loop.send(new TxnRequest.Execute(handle, OPTIONS, key, 0, List.copyOf(writes)), this::count);
      return;
    }
    writes.add(0, isRefund ? new Write.Add(payer, 5, Write.NO_FLOOR) : createBalance(payer));
    loop.send(
        new TxnRequest.Read(
            handle, OPTIONS, true, isRefund ? List.of(record) : List.of(payer, record)),
        reply -> {
          if (!(reply instanceof TxnReply.Values values)) {
            count(reply);
          } else if (isTransfer) {
            writes.add(createBalance(payee));
            lockPayee(loop, handle, values.attempt(), payee, writes);
          } else {
            commit(loop, handle, null, writes, List.of());
          }
        });
  }

  void lockPayee(
      BenchLoop loop, long handle, AttemptIdentity attempt, Key payee, List<Write> writes) {
    Runnable viaCoordinator =
        () ->
            loop.send(
                new TxnRequest.Read(handle, null, true, List.of(payee)),
                reply -> {
                  if (reply instanceof TxnReply.Values) {
                    commit(loop, handle, null, writes, List.of());
                  } else {
                    count(reply);
                  }
                });
    BenchLoop leader = findLeader(payee);
    if (leader == loop) {
      viaCoordinator.run();
      return;
    }
    int shardId = leader.serverId;
    leader.send(
        new TxnRequest.TryLock(shardId, attempt, "transfer", 2, true, List.of(payee)),
        reply -> {
          if (reply instanceof TxnReply.Locked locked) {
            var grant = new DirectGrant(shardId, locked.signedLockToken(), true, List.of(payee));
            commit(loop, handle, null, writes, List.of(grant));
          } else {
            viaCoordinator.run();
          }
        });
  }

  Write createBalance(Key key) {
    return new Write.Put(key, Decimals.formatLong(900_000_000 + random.nextInt(1 << 20)), 0);
  }

  void commit(
      BenchLoop loop, long handle, TxnOptions begin, List<Write> writes, List<DirectGrant> grants) {
    loop.send(new TxnRequest.Commit(handle, begin, writes, List.of(), grants), this::count);
  }

  void count(Reply reply) {
    commitCount += reply instanceof Reply.Ok ? 1 : 0;
    failureCount += reply instanceof Reply.Ok ? 0 : 1;
  }

  BenchLoop findLeader(Key key) {
    return loops[map.findShard(key.getSlot()).id()];
  }

  static Key getCustomer(int index) {
    return Key.of("_bench:{customer:" + index + "}:b");
  }

  static Key getCounter(int index) {
    return Key.of("_bench:{" + (index < FEE_COUNT ? "fee:" : "merchant:") + index + "}:b");
  }

  void endStage(int stage) {
    long nowNanos = System.nanoTime();
    stageNanos[stage] += nowNanos - stageStartNanos;
    stageStartNanos = nowNanos;
  }

  /** Server N leads shard N, and follows the next one. */
  final class BenchLoop implements Loop {
    final int serverId;
    final MeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final MemoryBudget memory = MemoryBudget.createViews(1L << 30, 1).get(0);
    final LongTurnMonitor longTurns = new LongTurnMonitor(this, () -> {});
    final PeerMonitor peerMonitor = new PeerMonitor(this, PeerMonitor.DEFAULT_SETTINGS);
    final PriorityQueue<Timer> timers =
        new PriorityQueue<>(Comparator.comparingLong(Timer::dueMicros));
    final ArrayDeque<Runnable> turnEndTasks = new ArrayDeque<>();
    final ArrayDeque<Entry> ownEntries = new ArrayDeque<>(), followedEntries = new ArrayDeque<>();
    final ArrayDeque<Packet> peerInput = new ArrayDeque<>(), clientInput = new ArrayDeque<>();
    final List<PeerMessage> messages = new ArrayList<>(), output = new ArrayList<>();
    final it.unimi.dsi.fastutil.ints.IntArrayList senderIds =
        new it.unimi.dsi.fastutil.ints.IntArrayList();
    final it.unimi.dsi.fastutil.ints.IntArrayList targetIds =
        new it.unimi.dsi.fastutil.ints.IntArrayList();
    final WireWriter requests = new WireWriter(1 << 16), replies = new WireWriter(1 << 16);
    final KeyFilter filter = new KeyFilter(64 << 20);
    final KeyFilter.Adder adder = filter.new Adder();
    final Map<String, byte[]> metadata = new HashMap<>();
    final long[] requestIds = new long[32];
    final Coordinator coordinator;
    final ShardHost host;
    final ClientSession session;
    final StateMachine leader, follower;
    long logIndex, nextCheckpointMicros;

    BenchLoop(int serverId) {
      this.serverId = serverId;
      for (int i = 0; i < KeyFilter.SECTION_COUNT; i++) {
        filter.completeRebuild(i);
      }
      ShardRouter router = new MapRouter(this, new IndexedMap(map), () -> {});
      host =
          new ShardHost(
              this,
              router,
              new HybridClock(this::getWallClockMicros),
              createStore(),
              () -> false,
              () -> 3,
              Long.getLong("cacheMb", 128) << 20,
              StripeSettings.DEFAULT,
              FlowSettings.DEFAULT,
              new HashMap<>());
      coordinator =
          new Coordinator(
              this,
              router,
              new HybridClock(this::getWallClockMicros),
              TxnSettings.DEFAULT,
              FlowSettings.DEFAULT,
              () -> 3,
              host::tryLock);
      session =
          coordinator.openSession(
              (requestId, reply) -> {
                replies.writeVarLong(requestId);
                Reply.CODEC.write(replies, reply);
              });
      leader = openShard(serverId);
      follower = openShard(serverId % 3 + 1);
      leader.onLeadershipGained();
    }

    void send(TxnRequest request, Consumer<Reply> callback) {
      callbacks.put(++nextId, callback);
      requests.writeVarLong(nextId);
      Request.CODEC.write(requests, request);
    }

    void runTurn() {
      clientInput.add(new Packet(turn + DELAY_TURNS, 0, requests.toByteArray()));
      requests.truncate(0);
      while (!peerInput.isEmpty() && peerInput.peek().turn() <= turn) {
        senderIds.add(peerInput.peek().senderId());
        messages.add(PEER_CODEC.decode(peerInput.remove().bytes()));
      }
      byte[] frame =
          clientInput.peek().turn() <= turn ? clientInput.remove().bytes().clone() : new byte[0];

      List<Entry> followed = new ArrayList<>();
      while (!followedEntries.isEmpty() && followedEntries.peek().turn() <= turn) {
        Entry entry = followedEntries.remove();
        followed.add(new Entry(turn, entry.index(), entry.bytes().clone()));
      }
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      runTimedTurn(frame, followed);
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      for (int i = 0; i < output.size(); i++) {
        loops[targetIds.getInt(i)].peerInput.add(
            new Packet(turn + 1, serverId, PEER_CODEC.encode(output.get(i))));
      }
      output.clear();
      targetIds.clear();
      WireReader input = new WireReader(replies.toByteArray());
      replies.truncate(0);
      while (input.hasRemaining()) {
        callbacks.remove(input.readVarLong()).accept(Reply.CODEC.read(input));
      }
      if (nowMicros >= nextCheckpointMicros) {
        nextCheckpointMicros = nowMicros + 1_000_000;
        for (StateMachine shard : List.of(leader, follower)) {
          shard.takeCheckpoint().writeTo(createWriter());
          adder.flushKeys();
          shard.onCheckpointWritten();
        }
      }
    }

    void runTimedTurn(byte[] frame, List<Entry> followed) {
      stageStartNanos = System.nanoTime();
      handleRequests(new WireReader(frame));
      endStage(0);
      while (timers.peek().dueMicros() <= nowMicros) {
        timers.remove().task().run();
      }
      endStage(4);
      while (!ownEntries.isEmpty() && ownEntries.peek().turn() <= turn) {
        leader.applyCommand(ownEntries.peek().index(), ownEntries.remove().bytes());
      }
      endStage(2);
      for (Entry entry : followed) {
        follower.startLoading(entry.bytes(), () -> {});
        follower.applyCommand(entry.index(), entry.bytes());
      }
      endStage(3);
      while (!messages.isEmpty() || !turnEndTasks.isEmpty()) {
        if (!messages.isEmpty()) {
          deliverMessages();
        } else {
          for (int count = turnEndTasks.size(); count > 0; count--) {
            turnEndTasks.remove().run();
          }
        }
      }
      longTurns.endTurn();
      endStage(1);
    }

    void handleRequests(WireReader input) {
      while (input.hasRemaining()) {
        List<TxnRequest> group = new ArrayList<>(32);
        while (input.hasRemaining() && group.size() < 32) {
          requestIds[group.size()] = input.readVarLong();
          group.add((TxnRequest) Request.CODEC.read(input));
        }
        session.prefetchRequests(group);
        for (int i = 0; i < group.size(); i++) {
          session.handleRequest(requestIds[i], group.get(i));
        }
      }
    }

    void deliverMessages() {
      int count = messages.size();
      for (int i = 0; i < count; i++) {
        if (i % 32 == 0) {
          List<PeerMessage> group = messages.subList(i, Math.min(count, i + 32));
          host.prefetchMessages(group);
          coordinator.prefetchMessages(group);
        }
        PeerMessage message = messages.get(i);
        if (message instanceof CoordinatorMessage.Voted voted) {
          coordinator.handleMessage(senderIds.getInt(i), voted);
        } else if (message instanceof CoordinatorMessage.Granted granted) {
          coordinator.handleMessage(senderIds.getInt(i), granted);
        } else if (message instanceof ShardMessage.Prepare prepare) {
          host.handleMessage(senderIds.getInt(i), prepare);
        } else if (message instanceof ShardMessage.Acquire acquire) {
          host.handleMessage(senderIds.getInt(i), acquire);
        } else if (message instanceof ShardMessage.Decide decide) {
          host.handleMessage(senderIds.getInt(i), decide);
        } else if (message instanceof ShardMessage toShard) {
          host.handleMessage(senderIds.getInt(i), toShard);
        } else if (message instanceof CoordinatorMessage toCoordinator) {
          coordinator.handleMessage(senderIds.getInt(i), toCoordinator);
        } else if (message instanceof DetectorMessage.ToShard toShard) {
          host.handleDetectorMessage(senderIds.getInt(i), toShard);
        } else if (message instanceof DetectorMessage.ToCoordinator toCoordinator) {
          coordinator.getDetector().handleMessage(senderIds.getInt(i), toCoordinator);
        }
      }
      messages.subList(0, count).clear();
      senderIds.removeElements(0, count);
    }

    StoreWriter createWriter() {
      return new StoreWriter() {
        public void put(
            byte[] key, int offset, int length, byte[] value, int valueOffset, int valueLength) {
          if (key[offset] != StoreKeys.METADATA_PREFIX) {
            adder.addKey(key, offset, length, valueLength);
          } else if (leader == null || follower == null) {
            metadata.put(Arrays.toString(key), value);
          }
        }

        public void delete(byte[] key) {}

        public void deleteRange(KeyRange range) {}
      };
    }

    Store createStore() {
      StoreView view =
          (StoreView)
              Proxy.newProxyInstance(
                  StoreView.class.getClassLoader(),
                  new Class<?>[] {StoreView.class},
                  (proxy, method, arguments) -> null);
      return new Store() {
        public byte[] get(byte[] key) {
          return key[0] == StoreKeys.METADATA_PREFIX ? metadata.get(Arrays.toString(key)) : null;
        }

        public boolean mayContain(byte[] key) {
          return filter.mayContain(key, 0, key.length);
        }

        public void prefetchKeys(List<byte[]> keys) {
          filter.prefetchKeys(keys);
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
    }

    StateMachine openShard(int shardId) {
      ShardInfo shard = map.shards().get(shardId - 1);
      ShardHost.createInitialState(shardId, shard.firstSlot(), shard.endSlot())
          .writeTo(createWriter());
      return host.openShard(
          shardId,
          new ReplicatedLog() {
            public int getLeaderId() {
              return shardId;
            }

            public long getTerm() {
              return 1;
            }

            public boolean isTransferring() {
              return false;
            }

            public long propose(byte[] command) {
              ownEntries.add(new Entry(turn + DELAY_TURNS, ++logIndex, command));
              loops[(serverId + 1) % 3 + 1].followedEntries.add(
                  new Entry(turn + DELAY_TURNS + 1, logIndex, command));
              return logIndex;
            }

            public void confirmLeadership(Runnable onConfirmed) {
              schedule(2, onConfirmed);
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

            public void requestCheckpoint(Runnable onWritten) {
              nextCheckpointMicros = 0;
            }

            public void discardState(String reason) {
              throw new IllegalStateException(reason);
            }

            public void forkGroup(
                int childGroupId, StoreBatch childState, ForkIncarnations incarnations) {}

            public ForkIncarnations getForkIncarnations() {
              return null;
            }

            public long getIndexOnAllMembers() {
              return logIndex;
            }

            public boolean areAllVotersStreaming() {
              return true;
            }
          });
    }

    public int getServerId() {
      return serverId;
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
      return nowMicros + (System.nanoTime() - stageStartNanos) / 1_000_000_000;
    }

    public long getWallClockMicros() {
      return 1_800_000_000_000_000L + nowMicros;
    }

    public MemoryBudget getMemory() {
      return memory;
    }

    public PeerMonitor getPeerMonitor() {
      return peerMonitor;
    }

    public RandomGenerator getRandom() {
      return random;
    }

    public MeterRegistry getMeters() {
      return meters;
    }

    public void send(int targetId, PeerMessage message) {
      if (RepairBudget.isRepair(message)) {
        chargeRepair(targetId);
      }
      if (message instanceof LivenessProbe) {
        return;
      }
      (targetId == serverId ? messages : output).add(message);
      (targetId == serverId ? senderIds : targetIds).add(targetId);
    }

    public void recordKeyWork(int keyCount) {
      longTurns.recordKeyWork(keyCount);
    }

    public void schedule(long delayMs, Runnable task) {
      timers.add(new Timer(nowMicros + Math.max(1, delayMs * 1000), task));
    }

    public void runAtTurnEnd(Runnable task) {
      turnEndTasks.add(task);
    }

    public void runOnLoop(int loopIndex, Runnable task) {
      turnEndTasks.add(task);
    }
  }
}
