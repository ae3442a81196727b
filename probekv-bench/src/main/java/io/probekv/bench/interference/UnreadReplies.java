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
import redis.clients.jedis.util.IOUtils;

/** Plaintext RESP connections that pipeline reads of a large value and read no reply. */
record UnreadReplies(ProbeKvClient client, int connectionCount) implements Scenario {
  private static final String KEY_NAME = "unread";
  private static final int READS_PER_CONNECTION = 64;

  /** A new connection replaces the oldest before the server would close it, so the load lasts. */
  private static final double MEAN_LIFETIME_SECONDS = 5;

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
    return Scenario.createOpenLoop(
            connectionCount / MEAN_LIFETIME_SECONDS,
            (arrivalRandom, arrivalNanos, runRecorder) -> {
              if (sockets.size() == connectionCount) {
                IOUtils.closeQuietly(sockets.remove());
              }
              Socket socket = new Socket();
              sockets.add(socket);
              InetSocketAddress address = addresses.get(arrivalRandom.nextInt(addresses.size()));
              String outcome = sendPipeline(socket, address, pipeline) ? "opened" : "refused";
              runRecorder.countEvent(
                  Interference.UNREAD_REPLIES.getLabel() + "." + outcome, arrivalNanos);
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
