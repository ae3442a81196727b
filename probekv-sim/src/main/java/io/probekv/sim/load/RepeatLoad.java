package io.probekv.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.AsyncTransaction;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.sim.SimProcess;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Idempotent payments of the production client with short record TTLs, behind lock holders and
 * paused coordinators. Each must apply at most once, and as each of its copies reports.
 */
public final class RepeatLoad {
  private static final long MIN_REPEATED_TTL_MS = 5_000;
  private static final String OK = "OK";

  private record Payment(
      String id, long ttlMs, long floor, boolean isExecute, List<CompletableFuture<?>> copies) {
    String getSource() {
      return "{" + id + "}:source";
    }

    String getTarget() {
      return id + ":target";
    }
  }

  private final SimCluster cluster;
  private final Simulator simulator;
  private final SimClusterClients clients;
  private final ProbeKvClient client;
  private final List<Payment> payments = new ArrayList<>();
  private boolean isStopped;

  public RepeatLoad(SimCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    clients = new SimClusterClients(cluster);
    client = clients.createClient(cluster.getMap());
    startPayment();
    simulator.scheduleMs(2_000, this::pauseCoordinator);
  }

  /**
   * Starts no more payments, and runs until the last repeat has started and every pause has ended.
   */
  public void stopPayments() {
    isStopped = true;
    simulator.runForMs(10_000);
  }

  /** Checks every payment. The later this is called, the more delayed commits it can find. */
  public void checkPayments(Coverage coverage) {
    for (Payment payment : payments) {
      List<String> results = payment.copies().stream().map(this::awaitResult).toList();
      List<Long> values =
          clients
              .awaitResult(
                  client.getAllAsync(
                      List.of(Key.of(payment.getSource()), Key.of(payment.getTarget()))))
              .stream()
              .map(value -> Decimals.parseLong(value).orElseThrow())
              .toList();
      for (String result : results) {
        long appliedCount = result.equals(OK) ? 1 : 0;
        if (result.equals(ErrorCode.OUTCOME_UNKNOWN.name())) {
          appliedCount = Math.min(1, values.get(1));
        }
        assertThat(values)
            .as("%s with a record TTL of %d ms got %s", payment.id(), payment.ttlMs(), results)
            .containsExactly(-appliedCount, appliedCount);
        coverage.addCount("repeated payments " + result + ", applied " + appliedCount, 1);
      }
    }
    client.close();
  }

  private String awaitResult(CompletableFuture<?> copy) {
    try {
      clients.awaitResult(copy);
      return OK;
    } catch (ProbeKvException e) {
      return e.getCode().name();
    }
  }

  private void startPayment() {
    if (isStopped) {
      return;
    }
    long ttlMs = simulator.drawElement(List.of(0, 1, 1_500, 3_000, 5_000, 8_000));
    Payment payment =
        new Payment(
            "repeat" + payments.size(),
            ttlMs,
            simulator.drawElement(List.of(0, -1, -10, -10)),
            simulator.drawBoolean(0.7),
            new ArrayList<>());
    payments.add(payment);
    if (simulator.drawBoolean(0.2)) {
      AsyncTransaction holder = client.beginAsyncTransaction();
      var unused = holder.getForUpdate(payment.getTarget());
      simulator.scheduleMs(simulator.getRandom().nextLong(4_000), holder::close);
    }
    simulator.scheduleMs(10, () -> startCopy(payment));
    while ((ttlMs == 0 || ttlMs >= MIN_REPEATED_TTL_MS) && simulator.drawBoolean(0.5)) {
      long delayMs = simulator.getRandom().nextLong(Math.max(MIN_REPEATED_TTL_MS, ttlMs) / 2);
      simulator.scheduleMs(delayMs, () -> startCopy(payment));
    }
    simulator.scheduleMs(simulator.getRandom().nextLong(200), this::startPayment);
  }

  private void startCopy(Payment payment) {
    TransactionOptions options =
        TransactionOptions.DEFAULT
            .withRecordTtl(Duration.ofMillis(payment.ttlMs()))
            .withTimeout(Duration.ofMillis(simulator.drawElement(List.of(0, 0, 300, 3_000))));
    String key = "{" + payment.id() + "}:record";
    Operations transfer =
        new Operations().add(payment.getSource(), -1, payment.floor()).add(payment.getTarget(), 1);
    payment
        .copies()
        .add(
            payment.isExecute()
                ? client.executeAsync(key, options, transfer)
                : client.runIdempotentAsync(
                    key,
                    options,
                    transaction -> {
                      transaction.add(payment.getSource(), -1, payment.floor());
                      transaction.add(payment.getTarget(), 1);
                      return CompletableFuture.completedFuture(true);
                    }));
  }

  private void pauseCoordinator() {
    if (isStopped) {
      return;
    }
    SimProcess process = simulator.drawElement(cluster.getServers()).getProcess();
    long durationMs = simulator.getRandom().nextLong(1_000, 9_000);
    if (process.isRunning() && !process.isPaused()) {
      process.pause();
      simulator.scheduleMs(durationMs, process::resume);
    }
    simulator.scheduleMs(
        durationMs + simulator.getRandom().nextLong(15_000), this::pauseCoordinator);
  }
}
