package io.probekv.bench.history;

import io.probekv.bench.driver.Namespace;
import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.client.Reply;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the check workload on a real cluster, half of its clients on the Java client and half on
 * RESP, and checks the record.
 */
public final class HistoryLoad implements AutoCloseable {
  /** An upper estimate of the heap that one recorded attempt takes. */
  public static final int BYTES_PER_ATTEMPT = 4096;

  private static final int ATTEMPTS_PER_HISTORY = 500;

  /**
   * Spreading the clients over several histories keeps one blocked key space from stopping them
   * all.
   */
  private static final int CLIENTS_PER_HISTORY = 8;

  private static final Duration FINAL_READ_TIMEOUT = Duration.ofMinutes(2);

  private final ProbeKvClient client;
  private final Random random;

  /** Not derived from the seed, so that a repeated run on one cluster gets new keys. */
  private final String runName = Long.toHexString(new Random().nextLong() >>> 24);

  private final long startNanos = System.nanoTime();
  private final List<History> histories = new ArrayList<>();
  private final Map<Integer, CheckWorkload> workloadsByGroup = new HashMap<>();
  private final Map<History, Attempt> finalReads = new LinkedHashMap<>();
  private final Map<String, Long> resultCounts = new TreeMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<CompletableFuture<Void>> clientResults = new ArrayList<>();
  private volatile boolean stopped;

  public HistoryLoad(ProbeKvClient client, long seed) {
    this.client = client;
    this.random = new Random(seed);
  }

  /**
   * Starts {@code clientCount} closed-loop clients that together begin at most {@code
   * attemptsPerSecond}.
   */
  public void startClients(int clientCount, int attemptsPerSecond, ClientOptions respOptions) {
    Namespace.CHECK.claimKeys(client);
    long intervalNanos = TimeUnit.SECONDS.toNanos(clientCount) / attemptsPerSecond;
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      RequestExecutor executor =
          index % 2 == 0
              ? new JavaExecutor(client)
              : new RespExecutor(client::getClusterMap, respOptions, random.nextLong());
      clientResults.add(
          CompletableFuture.runAsync(
              () -> runClient(clientIndex, intervalNanos, executor), threads));
    }
  }

  /**
   * Returns the number of finished attempts by interface and result, such as {@code resp
   * COMMITTED}.
   */
  public synchronized Map<String, Long> getResultCounts() {
    return new TreeMap<>(resultCounts);
  }

  /**
   * Stops the clients, reads the final state and returns one line for each history that violates a
   * guarantee.
   */
  public List<String> checkHistories() {
    close();
    List<String> violations = new ArrayList<>();
    for (String required : List.of("java COMMITTED", "resp COMMITTED")) {
      if (!getResultCounts().containsKey(required)) {
        violations.add("no progress: the count of '" + required + "' is 0");
      }
    }
    for (History history : histories) {
      Attempt finalRead = readFinalState(history);
      if (finalRead.getOutcome() != Attempt.Outcome.COMMITTED) {
        violations.add(
            "no progress: the final read of "
                + history.getKeySpace().getPrefix()
                + " failed for "
                + FINAL_READ_TIMEOUT.toSeconds()
                + " s: "
                + finalRead.getFailure());
        break;
      }
      try {
        HistoryChecker.checkHistory(history, finalRead);
        finalReads.put(history, finalRead);
      } catch (HistoryViolation e) {
        violations.add(history.getKeySpace().name() + " " + e.getMessage());
      }
    }
    return violations;
  }

  /**
   * Returns one line for each history that passed {@link #checkHistories} and differs from the
   * feed.
   */
  public List<String> checkFeed(List<FeedCommit> commits) {
    Map<String, List<FeedCommit>> commitsByPrefix = new HashMap<>();
    for (FeedCommit commit : commits) {
      commit.writes().stream()
          .map(write -> write.key().toString().split("\\{", 2)[0])
          .distinct()
          .forEach(
              prefix ->
                  commitsByPrefix.computeIfAbsent(prefix, unused -> new ArrayList<>()).add(commit));
    }
    List<String> violations = new ArrayList<>();
    finalReads.forEach(
        (history, finalRead) -> {
          try {
            FeedAudit.checkFeed(
                history,
                finalRead,
                /* finalTimestamp= */ Long.MAX_VALUE,
                commitsByPrefix.getOrDefault(
                    history.getKeySpace().getPrefix().toString(), List.of()));
          } catch (HistoryViolation e) {
            violations.add(history.getKeySpace().name() + " " + e.getMessage());
          }
        });
    return violations;
  }

  /** Writes one line per attempt. The clients must have stopped. */
  public void writeAttempts(Writer output) throws IOException {
    for (History history : histories) {
      for (Attempt attempt : history.getAttempts()) {
        output.write(history.getKeySpace().name() + " " + attempt.describeOperations() + "\n");
      }
    }
  }

  /** Stops the clients and waits for their attempts to end. */
  @Override
  public void close() {
    stopped = true;
    threads.shutdown();
    while (!clientResults.isEmpty()) {
      clientResults.remove(0).join();
    }
  }

  private void runClient(int clientIndex, long intervalNanos, RequestExecutor executor) {
    try (executor) {
      while (!stopped) {
        long nextStartNanos = System.nanoTime() + random.nextLong(2 * intervalNanos + 1);
        Attempt attempt = startAttempt(clientIndex / CLIENTS_PER_HISTORY);
        runAttempt(attempt, executor);
        recordResult(
            (executor instanceof RespExecutor ? "resp " : "java ") + attempt.getResultName());
        LockSupport.parkNanos(nextStartNanos - System.nanoTime());
      }
    }
  }

  private synchronized Attempt startAttempt(int group) {
    CheckWorkload workload = workloadsByGroup.get(group);
    if (workload == null || workload.getHistory().getNextId() > ATTEMPTS_PER_HISTORY) {
      workload = new CheckWorkload(runName + "-" + histories.size(), random.nextLong());
      workloadsByGroup.put(group, workload);
      histories.add(workload.getHistory());
    }
    return workload.startAttempt(getNowMicros());
  }

  private synchronized void recordResult(String name) {
    resultCounts.merge(name, 1L, Long::sum);
  }

  private void runAttempt(Attempt attempt, RequestExecutor executor) {
    while (!attempt.isFinished()) {
      Reply reply = executor.executeRequest(attempt.getRequest());
      long receivedMicros = getNowMicros();
      // The workload reads the outcomes of other clients' attempts.
      synchronized (this) {
        attempt.handleReply(reply, receivedMicros);
      }
    }
  }

  private Attempt readFinalState(History history) {
    long deadlineMicros = getNowMicros() + FINAL_READ_TIMEOUT.toNanos() / 1000;
    try (JavaExecutor executor = new JavaExecutor(client)) {
      while (true) {
        Attempt attempt = history.startFinalRead(getNowMicros());
        runAttempt(attempt, executor);
        if (attempt.getOutcome() == Attempt.Outcome.COMMITTED || getNowMicros() > deadlineMicros) {
          return attempt;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(250));
      }
    }
  }

  private long getNowMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }
}
