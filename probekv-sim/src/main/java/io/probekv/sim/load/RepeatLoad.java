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
import io.probekv.sim.cluster.SimServer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Idempotent payments of the production client with short record lifetimes, behind lock holders and
 * paused coordinators. Each must apply at most once, and as each of its copies reports. Copies with
 * an expiry also start after it, and the cause of a decline ends between the copies.
 */
public final class RepeatLoad {
  private static final long MIN_REPEATED_TTL_MS = 5_000;
  private static final long MAX_REPEAT_DELAY_MS = 9_000;
  private static final String OK = "OK";

  /** It has {@code ttlMs} only if {@code expiry} is null. */
  private record Payment(
      String id,
      long ttlMs,
      @Nullable Instant expiry,
      long floor,
      boolean isExecute,
      List<CompletableFuture<?>> copies) {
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
  private final boolean hasExpiries;
  private boolean isStopped;

  public RepeatLoad(SimCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    clients = new SimClusterClients(cluster);
    client = clients.createClient(cluster.getMap());
    hasExpiries = cluster.isFinalized();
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
    // Every shard has seen the timestamp of this scan.
    long nowTimestamp =
        clients
            .awaitResult(
                client.runTransactionAsync(
                    TransactionOptions.READ_ONLY,
                    transaction -> transaction.scanPage(Key.of("repeat"), new byte[0], 1)))
            .snapshotTimestamp();
    for (Payment payment : payments) {
      List<String> results = payment.copies().stream().map(this::awaitResult).toList();
      List<Long> values = readBalances(payment);
      if (payment.expiry() != null && payment.expiry().toEpochMilli() * 1000 < nowTimestamp) {
        String lateResult = awaitResult(startCopy(payment));
        assertThat(readBalances(payment))
            .as("%s got %s after its expiry", payment.id(), lateResult)
            .isEqualTo(values);
        coverage.addCount("payments repeated after their expiry", 1);
      }
      for (String result : results) {
        long appliedCount = result.equals(OK) ? 1 : 0;
        if (result.equals(ErrorCode.OUTCOME_UNKNOWN.name())) {
          appliedCount = Math.min(1, values.get(1));
        }
        assertThat(values)
            .as(
                "%s with TTL %d ms or expiry %s got %s",
                payment.id(), payment.ttlMs(), payment.expiry(), results)
            .containsExactly(-appliedCount, appliedCount);
        coverage.addCount("repeated payments " + result + ", applied " + appliedCount, 1);
      }
    }
    client.close();
  }

  private List<Long> readBalances(Payment payment) {
    List<Key> keys = List.of(Key.of(payment.getSource()), Key.of(payment.getTarget()));
    return clients.awaitResult(client.getAllAsync(keys)).stream()
        .map(value -> Decimals.parseLong(value).orElseThrow())
        .toList();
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
            drawExpiry(ttlMs),
            simulator.drawElement(List.of(0, -1, -10, -10)),
            simulator.drawBoolean(0.7),
            new ArrayList<>());
    payments.add(payment);
    if (simulator.drawBoolean(0.2)) {
      AsyncTransaction holder = client.beginAsyncTransaction();
      var unused = holder.getForUpdate(payment.getTarget());
      simulator.scheduleMs(simulator.getRandom().nextLong(4_000), holder::close);
    }
    simulator.scheduleMs(10, () -> addCopy(payment));
    while (payment.expiry() != null && simulator.drawBoolean(0.6)) {
      simulator.scheduleMs(
          simulator.getRandom().nextLong(MAX_REPEAT_DELAY_MS), () -> addCopy(payment));
    }
    while ((ttlMs == 0 || ttlMs >= MIN_REPEATED_TTL_MS) && simulator.drawBoolean(0.5)) {
      long delayMs = simulator.getRandom().nextLong(Math.max(MIN_REPEATED_TTL_MS, ttlMs) / 2);
      simulator.scheduleMs(delayMs, () -> addCopy(payment));
    }
    simulator.scheduleMs(simulator.getRandom().nextLong(200), this::startPayment);
  }

  /** It follows any one server's wall clock, however wrong. */
  private @Nullable Instant drawExpiry(long ttlMs) {
    SimServer server = simulator.drawElement(cluster.getServers());
    return ttlMs > 0 && hasExpiries && server.isRunning() && simulator.drawBoolean(0.5)
        ? Instant.ofEpochMilli(server.getProcess().getLoop(0).getWallClockMicros() / 1000 + ttlMs)
        : null;
  }

  private void addCopy(Payment payment) {
    payment.copies().add(startCopy(payment));
  }

  private CompletableFuture<?> startCopy(Payment payment) {
    Instant expiry = payment.expiry();
    boolean isFirstCopy = payment.copies().isEmpty();
    TransactionOptions options =
        (expiry == null
                ? TransactionOptions.DEFAULT.withRecordTtl(Duration.ofMillis(payment.ttlMs()))
                : TransactionOptions.DEFAULT.withRecordExpiry(expiry))
            .withTimeout(Duration.ofMillis(simulator.drawElement(List.of(0, 0, 300, 3_000))));
    String key = "{" + payment.id() + "}:record";
    Operations transfer =
        new Operations().add(payment.getSource(), -1, payment.floor()).add(payment.getTarget(), 1);
    return payment.isExecute()
        ? client.executeAsync(key, options, transfer)
        : client.runIdempotentAsync(
            key,
            options,
            transaction -> {
              if (isFirstCopy && payment.floor() == -1) {
                transaction.decline("the first copy is declined");
              }
              transaction.add(payment.getSource(), -1, isFirstCopy ? payment.floor() : -10);
              transaction.add(payment.getTarget(), 1);
              return CompletableFuture.completedFuture(true);
            });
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
