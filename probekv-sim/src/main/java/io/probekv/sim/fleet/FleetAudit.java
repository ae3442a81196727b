package io.probekv.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.Target;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.DeltaAttempt;
import io.probekv.sim.load.SimPayments;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replicas of an idle {@link SimFleet} with what its clients were told. As a {@link
 * Target}, it reads the replicas' memory.
 */
final class FleetAudit implements Target {
  private final SimFleet fleet;
  private final ClusterMap map;

  private FleetAudit(SimFleet fleet) {
    this.fleet = fleet;
    this.map = fleet.getMap();
  }

  /**
   * Stops the load, throws if the audit fails, and returns the number of unknown outcomes that it
   * resolved.
   */
  static int stopAndAudit(SimFleet fleet) {
    fleet.stopLoad();
    return auditBalances(fleet);
  }

  /** Like {@link #stopAndAudit}, for a fleet whose load has been stopped. */
  static int auditBalances(SimFleet fleet) {
    FleetAudit audit = new FleetAudit(fleet);
    int unknownCount = fleet.ledger.resolveUnknownOutcomes(audit);
    assertThat(fleet.ledger.getCommitCount()).isPositive();
    assertThat(fleet.ledger.getViolationExamples()).isEmpty();
    IntOpenHashSet accountIds =
        new IntOpenHashSet(
            fleet.clients.stream().mapToInt(client -> client.writtenAccountIds.size()).sum());
    fleet.clients.forEach(client -> accountIds.addAll(client.writtenAccountIds));
    SimPayments.checkBalances(
        audit.map, audit::getServer, fleet.accounts, fleet.ledger, accountIds);
    return unknownCount;
  }

  @Override
  public <T> CompletableFuture<T> runTransaction(
      Options options, Function<TargetTransaction, CompletableFuture<T>> body) {
    return body.apply(
        new DeltaAttempt(
            fleet.accounts,
            keys -> CompletableFuture.completedFuture(keys.stream().map(this::readValue).toList()),
            write -> {
              throw new AssertionError("the audit must not write " + write);
            },
            new IntOpenHashSet()));
  }

  @Override
  public CompletableFuture<Long> readBalance(int accountId) {
    return CompletableFuture.completedFuture(
        DeltaAttempt.parseBalance(
            fleet.accounts,
            accountId,
            SimPayments.readBalance(
                map, this::getServer, fleet.accounts.getBalanceKey(accountId))));
  }

  @Override
  public void close() {}

  private byte @Nullable [] readValue(Key key) {
    return SimPayments.readValue(map, this::getServer, key);
  }

  private SimServer getServer(int serverId) {
    return fleet.getServer(serverId).server;
  }
}
