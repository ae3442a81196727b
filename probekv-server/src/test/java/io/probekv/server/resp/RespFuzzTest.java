package io.probekv.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireWriter;
import io.probekv.server.security.Authenticator;
import io.probekv.server.security.Role;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Fuzzes the parser and the interpreter. {@link #fuzzerTestOneInput} is also a Jazzer target. */
public class RespFuzzTest {
  private static final List<String> COMMANDS =
      List.of(
          "GET a",
          "MGET a b",
          "SET a 1",
          "SET a x NX EX 5",
          "MSET a 1 b 2",
          "DEL a b",
          "EXISTS a",
          "INCRBY a 9223372036854775807",
          "DECRBY a 1",
          "ADD a -1 MIN 0",
          "MULTI",
          "EXEC",
          "DISCARD",
          "PING",
          "HELLO 3 AUTH u p SETNAME n",
          "AUTH p",
          "CLIENT SETNAME n",
          "TXN.BEGIN",
          "TXN.BEGIN READONLY",
          "TXN.BEGIN IDEMPOTENCY i PX 9 LABEL l LOCKTIMEOUT 5",
          "TXN.GET a",
          "TXN.MGETFORUPDATE a b",
          "TXN.SET a 1",
          "TXN.DEL a",
          "TXN.ADD a -1 MIN 0",
          "TXN.SCAN a 0 COUNT 5",
          "TXN.COMMIT",
          "TXN.COMMIT",
          "TXN.ROLLBACK",
          "TXN.ROLLBACK");

  @Test
  void mutatedPipelinesGetOneReplyPerCommandAndLeakNoTransaction() {
    int commitCount = 0;
    for (int seed = 0; seed < 10_000; seed++) {
      try {
        commitCount += checkInput(createInput(new Random(seed)));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(commitCount).isGreaterThan(5_000);
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkInput(input);
  }

  /** Returns the number of commits that the input caused. */
  private static int checkInput(byte[] input) {
    Random random = new Random(Arrays.hashCode(input));
    List<RespCommand> commands = parseInChunks(input, Integer.MAX_VALUE);
    assertThat(describeCommands(parseInChunks(input, 1 + random.nextInt(7))))
        .isEqualTo(describeCommands(commands));
    commands.removeIf(command -> command.name().equals("QUIT"));
    commands.addAll(
        parseInChunks("DISCARD\nTXN.ROLLBACK\n".getBytes(StandardCharsets.US_ASCII), 1));

    RandomCoordinator coordinator = new RandomCoordinator(random);
    ConnectionCommands connection = new ConnectionCommands(Authenticator.INSECURE, 1);
    connection.setRole(Role.READ_WRITE);
    List<RespValue> replies = new ArrayList<>();
    GroupCommitter groupCommitter = new GroupCommitter(() -> coordinator);
    CommandInterpreter interpreter =
        new CommandInterpreter(coordinator, groupCommitter, connection, replies::add);
    commands.forEach(interpreter::enqueueCommand);
    while (!interpreter.isIdle()) {
      if (interpreter.canStartCommand()) {
        interpreter.startNextCommand();
      } else {
        coordinator.callbacks.remove().run();
      }
    }
    assertThat(replies).hasSameSizeAs(commands);
    assertThat(coordinator.openHandles).isEmpty();
    assertThat(groupCommitter.isIdle()).isTrue();
    assertThat(interpreter.getBufferedBytes()).isZero();
    replies.stream()
        .filter(RespValue.SimpleError.class::isInstance)
        .forEach(RespFuzzTest::checkSingleLine);
    return coordinator.commitCount;
  }

  private static void checkSingleLine(RespValue reply) {
    WireWriter output = new WireWriter(64);
    reply.writeTo(output, false);
    assertThat(new String(output.toByteArray(), StandardCharsets.UTF_8).lines().count())
        .isEqualTo(1);
  }

  private static List<RespCommand> parseInChunks(byte[] input, int chunkBytes) {
    List<RespCommand> commands = new ArrayList<>();
    RespParser parser = new RespParser();
    try {
      for (int offset = 0; offset < input.length; offset += chunkBytes) {
        parser.parseInput(
            Unpooled.wrappedBuffer(input, offset, Math.min(chunkBytes, input.length - offset)),
            commands::add);
      }
    } catch (MalformedMessageException e) {
      commands.add(new RespCommand("MALFORMED", List.of(), e.getMessage(), 0));
    }
    return commands;
  }

  private static List<String> describeCommands(List<RespCommand> commands) {
    return commands.stream()
        .map(
            command ->
                command.name()
                    + command.violation()
                    + command.arguments().stream().map(Arrays::hashCode).toList())
        .toList();
  }

  private static byte[] createInput(Random random) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(30); count > 0; count--) {
      String[] words = COMMANDS.get(random.nextInt(COMMANDS.size())).split(" ", -1);
      text.append('*').append(words.length).append("\r\n");
      for (String word : words) {
        text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
    }
    byte[] input = text.append("PING\r\n").toString().getBytes(StandardCharsets.US_ASCII);
    for (int count = random.nextInt(3); count > 0; count--) {
      input[random.nextInt(input.length)] =
          (byte) (random.nextBoolean() ? random.nextInt() : "\r\n*$-09".charAt(random.nextInt(7)));
    }
    return input;
  }

  /** Answers with random values and failures, and checks the rules for handles. */
  private static final class RandomCoordinator implements CoordinatorAccess {
    final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    final Set<Long> openHandles = new HashSet<>();
    int commitCount;
    private final Random random;
    private long lastHandle;

    RandomCoordinator(Random random) {
      this.random = random;
    }

    @Override
    public long allocateHandle() {
      return ++lastHandle;
    }

    @Override
    public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
      List<ErrorCode> codes = List.of(ErrorCode.values());
      Reply success = executeRequest(request);
      Reply reply =
          random.nextInt(5) > 0
              ? success
              : Reply.Failure.of(codes.get(random.nextInt(codes.size())), "injected");
      schedule(0, () -> callback.accept(reply));
    }

    @Override
    public void sendRollback(long handle) {
      openHandles.remove(handle);
    }

    @Override
    public void recordActivity(long handle) {
      assertThat(openHandles).contains(handle);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      assertThat(callbacks).isEmpty();
      callbacks.add(task);
    }

    @Override
    public long getMonotonicMs() {
      return lastHandle;
    }

    private Reply executeRequest(TxnRequest request) {
      if (request instanceof TxnRequest.Read read) {
        checkHandle(read.handle(), read.begin());
        return drawValues(read.keys());
      }
      if (request instanceof TxnRequest.Scan scan) {
        checkHandle(scan.handle(), scan.begin());
        return new TxnReply.Page(List.of(), null, 1);
      }
      if (request instanceof TxnRequest.Commit commit) {
        checkHandle(commit.handle(), commit.begin());
        openHandles.remove(commit.handle());
        commitCount++;
        return new Reply.Ok();
      }
      return drawValues(((TxnRequest.Get) request).keys());
    }

    private void checkHandle(long handle, TxnOptions begin) {
      assertThat(openHandles.add(handle)).isEqualTo(begin != null);
    }

    private Reply drawValues(List<Key> keys) {
      return new TxnReply.Values(
          keys.stream()
              .map(key -> random.nextBoolean() ? null : Decimals.formatLong(random.nextInt(3)))
              .toList(),
          1);
    }
  }
}
