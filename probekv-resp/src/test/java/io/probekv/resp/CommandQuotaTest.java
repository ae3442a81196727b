package io.probekv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.probekv.core.auth.Role;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.scheduling.RespService;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap that pipelines retain while the coordinator answers nothing. */
class CommandQuotaTest {
  private final FakeLoop loop = new FakeLoop();
  private final FakeCoordinator coordinator = new FakeCoordinator(loop);
  private final RespService service =
      new RespService(loop, coordinator, serverId -> false, new Random(1));

  @Test
  void thousandPipelinesShareABoundedQueueThatClosingFrees() {
    byte[] pipeline = encodePipeline("TXN.EXEC id# ADD key# 1", 10_000);
    List<FakeConnection> connections =
        IntStream.range(0, 1_000).mapToObj(i -> sendPipeline(pipeline, command -> {})).toList();

    assertThat(connections.stream().mapToLong(c -> c.scheduler.getBufferedBytes()).sum())
        .isBetween(FakeLoop.MEMORY_BYTES / 4, FakeLoop.MEMORY_BYTES / 3);
    assertThat(coordinator.getPendingRequestCount()).isBetween(2_048, 4_096);

    connections.forEach(connection -> connection.scheduler.close());
    int earlierCount = coordinator.getPendingRequestCount();
    assertThat(sendPipeline(pipeline, command -> {}).scheduler.getBufferedBytes())
        .isBetween(1_000_000L, 1_200_000L);
    assertThat(coordinator.getPendingRequestCount() - earlierCount).isEqualTo(256);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET key# 1",
        "GET key#",
        "TXN.EXEC id# ADD key# 1",
        "TXN.BEGIN GETFORUPDATE key#",
        "MULTI\nSET key# 1"
      })
  void droppedCommandsAreUnreachableFromTheConnection(String template) {
    List<WeakReference<byte[]>> keys = new ArrayList<>();
    FakeConnection connection =
        sendPipeline(
            encodePipeline(template, 1_000),
            command ->
                command.arguments().stream()
                    .filter(word -> new String(word, StandardCharsets.US_ASCII).startsWith("key"))
                    .forEach(word -> keys.add(new WeakReference<>(word))));

    connection.interpreter.dropCommands();
    System.gc();

    // The first commands are running.
    assertThat(keys.subList(500, 1_000)).allMatch(key -> key.get() == null);
    assertThat(connection.interpreter.getBufferedBytes()).isZero();
  }

  private FakeConnection sendPipeline(byte[] pipeline, Consumer<RespCommand> observer) {
    FakeConnection connection = new FakeConnection(service, Role.READ_WRITE);
    new RespParser()
        .parseInput(
            Unpooled.wrappedBuffer(pipeline),
            connection.scheduler::acceptsCommands,
            observer.andThen(connection.interpreter::submitCommand));
    connection.scheduler.advance();
    return connection;
  }

  /** Repeats the last line of {@code template}, with each {@code #} replaced by an index. */
  private static byte[] encodePipeline(String template, int count) {
    int lineStart = template.lastIndexOf('\n') + 1;
    return IntStream.range(0, count)
        .mapToObj(index -> template.substring(lineStart).replace("#", Integer.toString(index)))
        .collect(Collectors.joining("\n", template.substring(0, lineStart), "\n"))
        .getBytes(StandardCharsets.US_ASCII);
  }
}
