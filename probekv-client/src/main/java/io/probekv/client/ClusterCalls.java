package io.probekv.client;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.transport.ClientThreads;
import io.probekv.transport.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Sends idempotent administrative requests to any server, and repeats them through failures. */
final class ClusterCalls {
  private static final long RETRY_TIMEOUT_MICROS = 30_000_000;
  private static final long RETRY_DELAY_MICROS = 200_000;

  private final ClientLoop loop;

  ClusterCalls(ClientLoop loop) {
    this.loop = loop;
  }

  /** {@code createRequest} runs once, on the loop. */
  CompletableFuture<Reply> sendRequest(Function<RandomGenerator, ClusterRequest> createRequest) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    loop.executeGuarded(
        () ->
            sendAttempt(
                createRequest.apply(loop.getRuntime().getRandom()),
                loop.getNowMicros() + RETRY_TIMEOUT_MICROS,
                result),
        result::completeExceptionally);
    return result;
  }

  private void sendAttempt(
      ClusterRequest request, long deadlineMicros, CompletableFuture<Reply> result) {
    Connection connection =
        loop.selectConnection(loop.getRuntime().getRandom().nextInt(Key.SLOT_COUNT));
    if (connection == null || result.isDone()) {
      result.completeExceptionally(new ProbeKvException(ClientThreads.CLIENT_CLOSED));
      return;
    }
    connection.send(
        request,
        true,
        reply -> {
          if (!(reply instanceof Reply.Failure failure)) {
            result.complete(reply);
          } else if (failure.code() == ErrorCode.ERR || loop.getNowMicros() >= deadlineMicros) {
            result.completeExceptionally(new ProbeKvException(failure));
          } else {
            loop.schedule(
                RETRY_DELAY_MICROS,
                loop.guardTask(
                    () -> sendAttempt(request, deadlineMicros, result),
                    result::completeExceptionally));
          }
        });
  }
}
