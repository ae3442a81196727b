package io.probekv.cli.bench;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.ChangeFeed;
import io.probekv.bench.driver.KeyValueTarget;
import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.ProbeKvChangeFeed;
import io.probekv.bench.driver.ProbeKvDataset;
import io.probekv.bench.driver.ProbeKvKeyValueTarget;
import io.probekv.bench.driver.ProbeKvTarget;
import io.probekv.bench.driver.ProcessUsageSampler;
import io.probekv.bench.driver.Target;
import io.probekv.bench.fleet.ClusterUsageSampler;
import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.postgres.PostgresDataset;
import io.probekv.bench.postgres.PostgresTarget;
import io.probekv.bench.resp.RespKeyValueTarget;
import io.probekv.bench.resp.RespPool;
import io.probekv.bench.resp.RespTarget;
import io.probekv.bench.run.Environment;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.transport.ServerConnection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Owns the connections of one benchmark. */
final class TargetResources implements AutoCloseable {
  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();
  private final TargetOptions options;
  private final String addresses;
  private final ClientOptions clientOptions;
  private @Nullable ProbeKvClient client;

  TargetResources(TargetOptions options, String addresses, ClientOptions clientOptions) {
    this.options = options;
    this.addresses = addresses;
    this.clientOptions = clientOptions;
  }

  /** Returns the Java client. The first call connects and claims the benchmark's namespace. */
  ProbeKvClient getClient() {
    if (client == null) {
      client = connectClient();
      Namespace.BENCH.claimKeys(client);
    }
    return client;
  }

  /** Returns a new Java client, which is closed with these resources. */
  ProbeKvClient connectClient() {
    return connectClient(options.resolveThreadCount());
  }

  /** Returns each partition's subscription on a client of its own, as a consumer would have. */
  List<ChangeFeed> openChangeFeed() {
    int partitionCount = options.feedPartitionCount;
    return IntStream.range(0, partitionCount)
        .<ChangeFeed>mapToObj(
            index -> new ProbeKvChangeFeed(connectClient(1), index, partitionCount))
        .toList();
  }

  private ProbeKvClient connectClient(int threadCount) {
    // The generator has its own limit of unfinished transactions.
    ProbeKvClient connected =
        ProbeKvClient.connect(
            addresses,
            clientOptions
                .withThreadCount(threadCount)
                .withMaxPendingTransactions(Integer.MAX_VALUE));
    closeActions.push(connected::close);
    return connected;
  }

  /** Opens a connection to a random server, which the caller closes. */
  ServerConnection openServerConnection() {
    List<ServerInfo> servers = getClient().getClusterMap().servers();
    return ServerConnection.open(
        servers.get(ThreadLocalRandom.current().nextInt(servers.size())).address(),
        Conversions.toConnectionOptions(clientOptions));
  }

  Environment createEnvironment(
      Accounts accounts, Fleet fleet, Consumer<String> progress, Consumer<String> resultLines) {
    Target target =
        switch (options.kind) {
          case PROBEKV, RESPONDER -> new ProbeKvTarget(getClient(), accounts);
          case RESP -> new RespTarget(createRespPool(), accounts);
          case POSTGRES ->
              new PostgresTarget(
                  new PostgresTarget.Settings(
                      options.postgresUrl,
                      options.resolveConnectionCount(),
                      options.deadlockTimeoutMs,
                      !options.locksMerchantFirst),
                  accounts);
        };
    closeActions.push(target::close);
    if (options.kind == TargetOptions.Kind.POSTGRES) {
      PostgresDataset dataset = new PostgresDataset(options.postgresUrl, accounts);
      closeActions.push(dataset::close);
      return new Environment(
          target,
          dataset,
          new ProcessUsageSampler(options.postgresPids),
          fleet,
          progress,
          resultLines);
    }
    ClusterUsageSampler sampler = new ClusterUsageSampler(getClient(), clientOptions, fleet);
    closeActions.push(sampler::close);
    return new Environment(
        target,
        new ProbeKvDataset(getClient(), accounts, fleet.getMachineCount()),
        sampler,
        fleet,
        progress,
        resultLines);
  }

  KeyValueTarget createKeyValueTarget() {
    if (options.kind != TargetOptions.Kind.RESP) {
      return new ProbeKvKeyValueTarget(getClient());
    }
    RespPool pool = createRespPool();
    closeActions.push(pool::close);
    return new RespKeyValueTarget(pool);
  }

  private RespPool createRespPool() {
    RespPool pool =
        new RespPool(
            getClient().getClusterMap(),
            options.resolveThreadCount(),
            options.resolveConnectionCount(),
            options.disablesSharing ? 0 : options.sharedConnectionCount);
    if (!options.disablesRouting) {
      pool.startRouting();
    }
    return pool;
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
