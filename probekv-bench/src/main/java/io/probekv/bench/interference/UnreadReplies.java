package io.probekv.bench.interference;

import io.probekv.bench.driver.Namespace;
import io.probekv.bench.driver.ProbeKvDataset;
import io.probekv.bench.generator.TrafficSource;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.resp.RespPool;
import io.probekv.bench.scenario.Scenario;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import redis.clients.jedis.util.IOUtils;

/**
 * Plaintext RESP connections that pipeline reads of a large value and read no reply. They stay open
 * until the run ends or the server closes them.
 */
record UnreadReplies(ProbeKvClient client, int connectionCount) implements Scenario {
  private static final String KEY_NAME = "unread";
  private static final int READS_PER_CONNECTION = 64;

  @Override
  public void prepareData() {
    ProbeKvDataset.writeFenced(
            client,
            List.of(
                InterferenceScenarios.createPut(
                    new SplittableRandom(), KEY_NAME, Limits.MAX_VALUE_BYTES, 0)))
        .join();
  }

  @Override
  public TrafficSource startTraffic(RunRecorder recorder, SplittableRandom random) {
    byte[] pipeline =
        ("GET " + Namespace.BENCH.formatKey(KEY_NAME) + "\r\n")
            .repeat(READS_PER_CONNECTION)
            .getBytes(StandardCharsets.US_ASCII);
    List<InetSocketAddress> addresses = RespPool.listAddresses(client.getClusterMap());
    Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    AtomicInteger remainingCount = new AtomicInteger(connectionCount);
    // The connections open at random times during about two seconds.
    return Scenario.createOpenLoop(
            connectionCount / 2.0,
            (arrivalRandom, arrivalNanos, runRecorder) -> {
              int index = remainingCount.decrementAndGet();
              if (index >= 0) {
                Socket socket = new Socket();
                sockets.add(socket);
                String outcome =
                    sendPipeline(socket, addresses.get(index % addresses.size()), pipeline)
                        ? "opened"
                        : "refused";
                runRecorder.countEvent(
                    Interference.UNREAD_REPLIES.getLabel() + "." + outcome, arrivalNanos);
              }
              return CompletableFuture.completedFuture(true);
            })
        .withTeardown(() -> sockets.forEach(IOUtils::closeQuietly))
        .startTraffic(recorder, random);
  }

  private static boolean sendPipeline(Socket socket, InetSocketAddress address, byte[] pipeline) {
    try {
      socket.connect(address, 2_000);
      socket.getOutputStream().write(pipeline);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
