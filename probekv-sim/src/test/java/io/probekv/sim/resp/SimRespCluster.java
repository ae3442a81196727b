package io.probekv.sim.resp;

import io.probekv.cli.locks.SlowTransaction;
import io.probekv.core.auth.AuditLog;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.PasswordVerifier;
import io.probekv.core.auth.Role;
import io.probekv.core.node.Node;
import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.resp.CommandInterpreter;
import io.probekv.resp.attempt.SessionAccess;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.ConnectionCommands;
import io.probekv.resp.scheduling.JobScheduler;
import io.probekv.resp.scheduling.RespService;
import io.probekv.sim.SimLoop;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated cluster of three servers with two loops each, which serve RESP without sockets. */
final class SimRespCluster {
  static final int SERVER_COUNT = 3;
  static final int LOOP_COUNT = 2;

  final SimCluster cluster;
  final Simulator simulator;

  /** The servers whose RESP services have no node yet, as during a start. */
  final Set<Integer> startingServerIds = new HashSet<>();

  /** Applies to later connections. */
  AuditLog auditLog = AuditLog.NONE;

  private final Map<Integer, List<RespService>> servicesByServerId = new HashMap<>();
  private final List<Client> clients = new ArrayList<>();

  private final class AuditedVerifier implements PasswordVerifier {
    @Override
    public Grant authenticate(String user, byte[] password) {
      return PasswordVerifier.ACCEPT_ALL.authenticate(user, password);
    }

    @Override
    public AuditLog getAuditLog() {
      return auditLog;
    }
  }

  SimRespCluster(long seed) {
    this(seed, ClusterVersions.getNewestSupported());
  }

  SimRespCluster(long seed, int clusterVersion) {
    cluster =
        SimCluster.startCluster(
            seed,
            new SimCluster.Settings(SERVER_COUNT, 4, LOOP_COUNT, NodeSettings.DEFAULT),
            clusterVersion);
    simulator = cluster.getSimulator();
    cluster.getServers().forEach(this::attachServices);
  }

  Client connect(int serverId, int loopIndex) {
    return connect(serverId, loopIndex, Role.READ_WRITE);
  }

  Client connect(int serverId, int loopIndex, Role role) {
    return connect(serverId, loopIndex, new Grant("default", role, ""));
  }

  Client connect(int serverId, int loopIndex, Grant grant) {
    Client client = new Client(cluster.getServer(serverId).getProcess(), loopIndex, grant);
    clients.add(client);
    return client;
  }

  void killServer(int serverId) {
    cluster.getServer(serverId).kill();
    List.copyOf(clients).stream()
        .filter(client -> !client.process.isRunning())
        .forEach(Client::close);
  }

  void startServer(int serverId) {
    cluster.getServer(serverId).start();
    attachServices(cluster.getServer(serverId));
  }

  /** Cuts off the leader of {@code key}'s shard, and returns its server id. */
  int isolateLeader(String key) {
    int leaderId = cluster.getLeaderId(cluster.getMap().findShard(Key.of(key).getSlot()).id());
    cluster.getNetwork().isolateServer(leaderId);
    return leaderId;
  }

  /** Returns the option that makes a record expire {@code delayMs} from now. */
  String formatExpiry(long delayMs) {
    long nowMs = cluster.getServer(1).getProcess().getLoop(0).getWallClockMicros() / 1000;
    return "PXAT " + (nowMs + delayMs);
  }

  /** Returns what {@code probekv slow-log} shows for {@code traceId}. */
  List<SlowTransaction> listSlowTransactions(String traceId) {
    List<Node> nodes =
        cluster.getServers().stream()
            .flatMap(server -> IntStream.range(0, LOOP_COUNT).mapToObj(server::getNode))
            .toList();
    return nodes.stream()
        .flatMap(node -> node.getCoordinator().listSlowAttempts().stream())
        .filter(attempt -> attempt.traceId().equals(traceId))
        .map(
            attempt ->
                SlowTransaction.of(
                    attempt,
                    nodes.stream()
                        .flatMap(
                            node ->
                                node.getShardHost().listLockWaits(Set.of(attempt.txnId())).stream())
                        .toList()))
        .toList();
  }

  int getOpenTokenCount() {
    return servicesByServerId.values().stream()
        .flatMap(List::stream)
        .mapToInt(service -> service.getTokenTable().getOpenCount())
        .sum();
  }

  String awaitReply(CompletableFuture<String> reply) {
    simulator.runUntil("a reply", 60_000, reply::isDone);
    return reply.join();
  }

  /** Returns the token in the reply of {@code TXN.BEGIN}. */
  static String parseToken(String reply) {
    return reply.split("[\\[,\\]]", -1)[1];
  }

  private void attachServices(SimServer server) {
    List<RespService> services = new ArrayList<>();
    BooleanSupplier isStarted = () -> !startingServerIds.contains(server.getId());
    for (SimLoop loop : server.getProcess().getLoops()) {
      Node node = server.getNode(loop.getLoopIndex());
      RespService service =
          new RespService(
              loop,
              new SessionAccess.SessionFactory(
                  loop, () -> isStarted.getAsBoolean() ? node.getCoordinator() : null),
              serverId ->
                  isStarted.getAsBoolean()
                      && node.getRouter().getClusterMap().findServer(serverId) != null,
              simulator.getRandom().split());
      service.setRouter(node.getRouter());
      loop.setMessageHandler(
          (senderId, message) -> {
            if (message instanceof TokenMessage tokenMessage) {
              service.getTokenRouter().handleMessage(senderId, tokenMessage);
            } else {
              node.handleMessage(senderId, message);
            }
          });
      services.add(service);
    }
    servicesByServerId.put(server.getId(), services);
  }

  private static RespCommand parseCommand(String text) {
    List<String> words = List.of(text.strip().split(" ", -1));
    List<byte[]> arguments =
        words.stream().skip(1).map(word -> word.getBytes(StandardCharsets.UTF_8)).toList();
    return new RespCommand(words.get(0), arguments, null, text.length() + 48 * (words.size() + 4));
  }

  private static String formatReply(RespValue reply) {
    if (reply instanceof RespValue.Aggregate array) {
      return array.elements().stream()
          .map(SimRespCluster::formatReply)
          .collect(Collectors.joining(", ", "[", "]"));
    }
    if (reply instanceof RespValue.BulkString bulk) {
      return bulk.bytes() == null ? "nil" : new String(bulk.bytes(), StandardCharsets.UTF_8);
    }
    if (reply instanceof RespValue.SimpleError error) {
      return "-" + error.message();
    }
    return reply instanceof RespValue.Int64 number
        ? ":" + number.value()
        : "+" + ((RespValue.SimpleString) reply).text();
  }

  /** A connection. Its unanswered commands get {@link #CLOSED} when it closes. */
  final class Client implements JobScheduler.Output {
    static final String CLOSED = "closed";

    boolean isReading = true;
    long writtenBytes;

    /** How long each command is reported to have waited between its read and its parsing. */
    long unparsedMs;

    private final SimProcess process;
    private final SimLoop loop;
    private final RespService service;
    private final JobScheduler scheduler;
    private final CommandInterpreter interpreter;
    private final ArrayDeque<CompletableFuture<String>> pendingReplies = new ArrayDeque<>();
    private final ArrayDeque<String> unreadCommands = new ArrayDeque<>();
    private boolean closed;

    private Client(SimProcess process, int loopIndex, Grant grant) {
      this.process = process;
      loop = process.getLoop(loopIndex);
      service = servicesByServerId.get(process.getServerId()).get(loopIndex);
      long connectionId = simulator.getRandom().nextLong();
      ConnectionCommands commands = new ConnectionCommands(new AuditedVerifier(), connectionId, "");
      commands.setGrant(grant);
      scheduler = new JobScheduler(service, connectionId, this);
      interpreter = new CommandInterpreter(commands, service.getAgeClock(), scheduler);
      closed = !process.isRunning();
    }

    CompletableFuture<String> sendCommand(String command) {
      return sendPipeline(command).get(0);
    }

    List<CompletableFuture<String>> sendPipeline(String... commands) {
      List<CompletableFuture<String>> replies = new ArrayList<>();
      for (int i = 0; i < commands.length; i++) {
        replies.add(closed ? CompletableFuture.completedFuture(CLOSED) : new CompletableFuture<>());
      }
      if (!closed) {
        pendingReplies.addAll(replies);
        loop.submitTask(
            () -> {
              unreadCommands.addAll(List.of(commands));
              readCommands();
            });
      }
      return replies;
    }

    String runCommand(String command) {
      return awaitReply(sendCommand(command));
    }

    /** Runs {@code TXN.BEGIN} with {@code arguments}, and returns the token. */
    String beginTransaction(String arguments) {
      return parseToken(runCommand("TXN.BEGIN " + arguments));
    }

    @Override
    public long getUnparsedMs() {
      return unparsedMs;
    }

    boolean isClosed() {
      return closed;
    }

    void close() {
      closed = true;
      clients.remove(this);
      loop.submitTask(scheduler::close);
      while (!pendingReplies.isEmpty()) {
        pendingReplies.remove().complete(CLOSED);
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public boolean hasUnreadInput() {
      return !unreadCommands.isEmpty();
    }

    @Override
    public long getInputAgeMs() {
      return unparsedMs + service.getAutocommitContext().getPauseUnreadMs();
    }

    @Override
    public long getUnsentBytes() {
      return isReading ? 0 : writtenBytes;
    }

    @Override
    public void writeReply(RespValue reply, boolean resp3) {
      writtenBytes += RespValue.countPayloadBytes(reply);
      CompletableFuture<String> pending = pendingReplies.poll();
      if (pending != null) {
        simulator.scheduleMicros(50, () -> pending.complete(formatReply(reply)));
      }
    }

    @Override
    public void onAdvanced() {
      if (!unreadCommands.isEmpty() && scheduler.acceptsCommands()) {
        loop.runAtTurnEnd(this::readCommands);
      }
    }

    private void readCommands() {
      while (!unreadCommands.isEmpty() && scheduler.acceptsCommands()) {
        interpreter.submitCommand(parseCommand(unreadCommands.remove()));
      }
      scheduler.advance();
    }
  }
}
