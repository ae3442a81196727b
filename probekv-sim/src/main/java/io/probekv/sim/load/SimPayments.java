package io.probekv.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.protocol.stripe.StripedKey;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark's payments mix as Poisson arrivals on the virtual clock, with a per-account audit.
 */
public final class SimPayments {

  private final SimCluster cluster;
  private final Simulator simulator;
  private final PaymentMix mix;
  private final SimTarget target;
  private final Ledger ledger;
  private final PaymentWorkload workload;

  private final RunRecorder recorder = createUnusedRecorder();
  private final PoissonArrivals arrivals;
  private int pendingCount;

  public SimPayments(SimCluster cluster, Accounts accounts) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    mix = new PaymentMix(accounts, PaymentMix.DEFAULT_SHARES, 0.99, false);
    target = new SimTarget(cluster, accounts);
    ledger = new Ledger(accounts);
    workload = new PaymentWorkload(target, new PaymentFactory(mix, 1), ledger, false);
    arrivals = new PoissonArrivals(simulator, this::handleArrival);
  }

  /** The workload needs a recorder, but its figures are in real time. */
  public static RunRecorder createUnusedRecorder() {
    return new RunRecorder(
        new Schedule(0, List.of(new Schedule.Step(1, 1))), System.currentTimeMillis());
  }

  public SimTarget getTarget() {
    return target;
  }

  public long getCommitCount() {
    return ledger.getCommitCount();
  }

  /** Starts the arrivals, or changes their rate. */
  public void setRate(double paymentsPerSecond) {
    arrivals.setRate(paymentsPerSecond * mix.computeArrivalsPerPayment());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An unexpected error leaves pendingCount above 0.
  private void handleArrival() {
    pendingCount++;
    workload
        .handleArrival(simulator.getRandom(), System.nanoTime(), recorder)
        .thenRun(() -> pendingCount--);
  }

  /**
   * Stops the arrivals, and requires that no payment failed and that every running voter has the
   * ledger's balances.
   */
  public void stopAndAudit() {
    arrivals.setRate(0);
    simulator.runUntil("the last payments", 60_000, () -> pendingCount == 0);
    simulator.runForMs(3_000);
    assertThat(ledger.getCommitCount()).isPositive();
    assertThat(target.getFailureCount()).as("failed payments").isZero();
    assertThat(ledger.getViolationExamples()).isEmpty();
    checkBalances(
        cluster.getMap(),
        cluster::getServer,
        mix.accounts(),
        ledger,
        target.getWrittenAccountIds());
  }

  /** Requires that every running voter has the ledger's balances of {@code accountIds}. */
  public static void checkBalances(
      ClusterMap map,
      IntFunction<SimServer> serverLookup,
      Accounts accounts,
      Ledger ledger,
      IntOpenHashSet accountIds) {
    for (int accountId : accountIds) {
      Key key = accounts.getBalanceKey(accountId);
      assertThat(Decimals.parseLong(readBalance(map, serverLookup, key)))
          .as("%s", key)
          .hasValue(ledger.getDeltas(accountId, accountId + 1)[0]);
    }
  }

  /**
   * Returns a balance in decimal, or null if {@code key} does not exist. It adds the stripes
   * without the product's arithmetic, so it is right only in a cluster that has accepted no loss.
   */
  public static byte @Nullable [] readBalance(
      ClusterMap map, IntFunction<SimServer> serverLookup, Key key) {
    byte[] value = readValue(map, serverLookup, key);
    if (value == null || Decimals.parseLong(value).isPresent()) {
      return value;
    }
    StripedCounter counter = StripedCounter.decodeValue(value);
    long sum = counter.baseValue();
    for (Key stripe : new StripedKey(key, counter.stripeCount()).listStripes()) {
      StripeValue stripeValue = StripeValue.decodeValue(readValue(map, serverLookup, stripe));
      assertThat(stripeValue.isClosed()).as("whether the listed %s is closed", stripe).isFalse();
      sum += stripeValue.creditSum();
    }
    return Decimals.formatLong(sum);
  }

  /** Returns the applied value of {@code key}, and requires that all running voters agree on it. */
  public static byte @Nullable [] readValue(
      ClusterMap map, IntFunction<SimServer> serverLookup, Key key) {
    ShardInfo shard = map.findShard(key.getSlot());
    List<SimServer> servers =
        shard.replicas().stream().map(serverLookup::apply).filter(SimServer::isRunning).toList();
    byte[] value = servers.get(0).getShard(shard.id()).readAppliedValue(key);
    for (SimServer server : servers) {
      assertThat(server.getShard(shard.id()).readAppliedValue(key))
          .as("%s on server %d", key, server.getId())
          .isEqualTo(value);
    }
    return value;
  }
}
