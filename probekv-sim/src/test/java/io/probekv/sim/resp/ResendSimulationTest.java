package io.probekv.sim.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.sim.NetworkConditions;
import io.probekv.sim.resp.SimRespCluster.Client;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Transfers through a shared pool of connections that close at random, by clients that resend every
 * unanswered command, while messages are lost, duplicated and reordered and servers restart. Each
 * transfer also adds 1 to a key of its own, which shows how often it applied.
 */
class ResendSimulationTest {
  private static final int ACCOUNT_COUNT = 8;
  private static final int WORKER_COUNT = 8;
  private static final int POOL_SIZE = 6;

  private final List<Client> pool = new ArrayList<>();
  private final Map<String, String> repliesByMarker = new LinkedHashMap<>();
  private SimRespCluster resp;
  private SplittableRandom random;
  private int transferCount;
  private int runningCount;
  private int resendCount;
  private boolean stopping;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("probekv.resp.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReplyIsTrueAndNoTransferAppliesPartlyOrTwice(long seed) {
    resp = new SimRespCluster(seed);
    random = resp.simulator.getRandom().split();
    resp.cluster.getNetwork().setConditions(new NetworkConditions(1000, 200, .005, .02, .02, 300));
    for (int i = 0; i < POOL_SIZE; i++) {
      pool.add(openConnection());
    }
    for (int i = 0; i < WORKER_COUNT; i++) {
      startTransfer();
    }
    for (int round = 0; round < 4; round++) {
      closeConnectionsForMs(3_000);
      int serverId = 1 + random.nextInt(SimRespCluster.SERVER_COUNT);
      resp.killServer(serverId);
      closeConnectionsForMs(random.nextInt(2_000));
      resp.startServer(serverId);
    }
    stopping = true;
    resp.cluster.getNetwork().setConditions(NetworkConditions.DEFAULT);
    resp.simulator.runUntil("the end of all transfers", 60_000, () -> runningCount == 0);
    pool.forEach(Client::close);
    resp.simulator.runForMs(5_000);
    checkResults();
  }

  private void checkResults() {
    assertThat(resp.getOpenTokenCount()).isZero();
    Client reader = openConnection();
    int appliedCount = 0;
    for (Map.Entry<String, String> entry : repliesByMarker.entrySet()) {
      String count = reader.runCommand("GET " + entry.getKey());
      String reply = entry.getValue();
      boolean isUnknown = reply.startsWith("-OUTCOME_UNKNOWN");
      assertThat(count)
          .as("%s after %s", entry.getKey(), reply)
          .isIn(isUnknown ? List.of("nil", "1") : List.of(reply.equals("+OK") ? "1" : "nil"));
      appliedCount += count.equals("1") ? 1 : 0;
    }
    long debitedTotal = 0;
    for (int i = 0; i < ACCOUNT_COUNT; i++) {
      debitedTotal -= parseBalance(reader.runCommand("GET account" + i));
    }
    assertThat(debitedTotal).isEqualTo(appliedCount);
    assertThat(parseBalance(reader.runCommand("GET merchant"))).isEqualTo(appliedCount);
    assertThat(appliedCount).isGreaterThan(20);
    assertThat(resendCount).isGreaterThan(20);
  }

  private void closeConnectionsForMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 25) {
      resp.simulator.runForMs(25);
      pool.get(random.nextInt(POOL_SIZE)).close();
    }
  }

  private void startTransfer() {
    runningCount++;
    String marker = "transfer" + transferCount++;
    String account = "account" + random.nextInt(ACCOUNT_COUNT);
    String adds = " ADD merchant 1 ADD " + marker + " 1";
    var unused =
        (random.nextInt(4) == 0
                ? executeUntilDecided("TXN.EXEC id:%s ADD %s -1%s".formatted(marker, account, adds))
                : runInteractive(account, adds))
            .thenAccept(
                reply -> {
                  repliesByMarker.put(marker, reply);
                  runningCount--;
                  if (!stopping) {
                    resp.simulator.scheduleMs(1, this::startTransfer);
                  }
                });
  }

  private CompletableFuture<String> executeUntilDecided(String command) {
    return sendUntilAnswered(command)
        .thenCompose(
            reply ->
                reply.equals("+OK")
                    ? CompletableFuture.completedFuture(reply)
                    : executeUntilDecided(command));
  }

  private CompletableFuture<String> runInteractive(String account, String adds) {
    return sendUntilAnswered("TXN.BEGIN GET config")
        .thenCompose(
            begin -> {
              if (begin.startsWith("-")) {
                return CompletableFuture.completedFuture(begin);
              }
              String token = SimRespCluster.parseToken(begin);
              return sendUntilAnswered("TXN.GETFORUPDATE " + token + " " + account)
                  .thenCompose(
                      read ->
                          read.startsWith("-")
                              ? CompletableFuture.completedFuture(read)
                              : sendUntilAnswered(
                                  "TXN.COMMIT %s SET %s %d%s"
                                      .formatted(token, account, parseBalance(read) - 1, adds)));
            });
  }

  private CompletableFuture<String> sendUntilAnswered(String command) {
    int index = random.nextInt(POOL_SIZE);
    if (pool.get(index).isClosed()) {
      pool.set(index, openConnection());
    }
    CompletableFuture<String> answer = new CompletableFuture<>();
    var unused =
        pool.get(index)
            .sendCommand(command)
            .thenAccept(
                reply -> {
                  if (reply.equals(Client.CLOSED)) {
                    resendCount++;
                    resp.simulator.scheduleMicros(
                        random.nextInt(3_000),
                        () -> sendUntilAnswered(command).thenAccept(answer::complete).isDone());
                  } else {
                    answer.complete(reply);
                  }
                });
    return answer;
  }

  private Client openConnection() {
    return resp.connect(
        1 + random.nextInt(SimRespCluster.SERVER_COUNT), random.nextInt(SimRespCluster.LOOP_COUNT));
  }

  private static long parseBalance(String reply) {
    return reply.contains("nil") ? 0 : Long.parseLong(reply.replaceAll("[\\[\\]]", ""));
  }
}
