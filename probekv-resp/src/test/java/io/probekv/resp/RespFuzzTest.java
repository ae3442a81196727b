package io.probekv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.probekv.core.auth.Role;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespParser;
import io.probekv.resp.scheduling.RespService;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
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
          "EXPIRE a 5 XX GT",
          "PTTL a",
          "PERSIST a",
          "SCAN 0 MATCH a[b-c]* COUNT 5",
          "MULTI",
          "EXEC",
          "DISCARD",
          "PING",
          "HELLO 3 AUTH u p SETNAME n",
          "AUTH p",
          "CLIENT SETNAME n",
          "TXN.BEGIN",
          "TXN.BEGIN READONLY GET a",
          "TXN.BEGIN IDEMPOTENCY i PX 9 DIGEST d LABEL l LOCKTIMEOUT 5 TIMEOUT 9 GET a",
          "TXN.BEGIN RETRY TOKEN GETFORUPDATE a b",
          "TXN.GET TOKEN a",
          "TXN.GETFORUPDATE TOKEN a b",
          "TXN.SCAN TOKEN a 0 COUNT 5 FROM a TO b REVERSE",
          "TXN.COMMIT TOKEN",
          "TXN.COMMIT TOKEN IFEQ a 1 SETEX a 1 x ADDMIN b -1 0 DEL b",
          "TXN.COMMIT TOKEN SET a x ADD a 1",
          "TXN.DECLINE TOKEN",
          "TXN.ROLLBACK TOKEN",
          "TXN.EXEC i EX 5 IFABSENT a ADD b 1",
          "TXN.SET a 1",
          "TXN.COMMIT");
  private static final Pattern TOKEN_PATTERN = Pattern.compile("[0-9a-f]{60}");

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
    commands.addAll(parseInChunks("DISCARD\n".getBytes(StandardCharsets.US_ASCII), 1));

    FakeLoop loop = new FakeLoop();
    RandomCoordinator coordinator = new RandomCoordinator(loop, random);
    RespService service = new RespService(loop, coordinator, serverId -> false, random);
    FakeConnection connection = new FakeConnection(service, Role.READ_WRITE);
    for (RespCommand command : commands) {
      connection.interpreter.submitCommand(insertToken(command, connection.replies, random));
      connection.scheduler.advance();
      loop.advanceClock(random.nextInt(200));
    }
    for (int i = 0; i < 10_000 && !connection.scheduler.isIdle(); i++) {
      loop.advanceClock(50);
    }
    assertThat(connection.replies).hasSameSizeAs(commands);
    assertThat(connection.replies)
        .filteredOn(reply -> reply.startsWith("-"))
        .allMatch(reply -> reply.lines().count() == 1);
    assertThat(connection.interpreter.getBufferedBytes()).isZero();
    assertThat(connection.scheduler.getQueuedBytes()).isZero();

    connection.scheduler.close();
    loop.advanceClock(RandomCoordinator.MAX_DELAY_MS);
    assertThat(coordinator.openCount).isZero();
    assertThat(service.getTokenTable().getOpenCount()).isZero();
    assertThat(service.getAutocommitContext().getGroupCommitter().isIdle()).isTrue();
    return coordinator.commitCount;
  }

  /** Replaces each argument {@code TOKEN} by a token from {@code replies}. */
  private static RespCommand insertToken(RespCommand command, List<String> replies, Random random) {
    List<String> tokens =
        TOKEN_PATTERN.matcher(String.join("", replies)).results().map(MatchResult::group).toList();
    String token = tokens.isEmpty() ? "0".repeat(60) : tokens.get(random.nextInt(tokens.size()));
    List<byte[]> arguments = new ArrayList<>(command.arguments());
    arguments.replaceAll(
        argument ->
            new String(argument, StandardCharsets.US_ASCII).equals("TOKEN")
                ? token.getBytes(StandardCharsets.US_ASCII)
                : argument);
    return new RespCommand(command.name(), arguments, command.violation(), command.sizeBytes());
  }

  private static List<RespCommand> parseInChunks(byte[] input, int chunkBytes) {
    List<RespCommand> commands = new ArrayList<>();
    RespParser parser = new RespParser();
    try {
      for (int offset = 0; offset < input.length; offset += chunkBytes) {
        parser.parseInput(
            Unpooled.wrappedBuffer(input, offset, Math.min(chunkBytes, input.length - offset)),
            () -> true,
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

  /** Answers with random values, failures and delays, and checks the rules for attempts. */
  private static final class RandomCoordinator implements CoordinatorAccess.Factory {
    static final int MAX_DELAY_MS = 500;

    int openCount;
    int commitCount;
    private final FakeLoop loop;
    private final Random random;

    RandomCoordinator(FakeLoop loop, Random random) {
      this.loop = loop;
      this.random = random;
    }

    @Override
    public long allocateAge() {
      return 1;
    }

    @Override
    public CoordinatorAccess createAttempt(ClientIdentity client) {
      return new Attempt();
    }

    @Override
    public Reply.Failure tryRefuseStart(int timeoutMs) {
      return null;
    }

    private final class Attempt extends FakeAttempt {
      private boolean begun;
      private boolean open;
      private boolean pending;

      @Override
      public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
        assertThat(pending).isFalse();
        pending = true;
        List<ErrorCode> codes = List.of(ErrorCode.values());
        Reply success =
            executeRequest(request instanceof TxnRequest.LongScan scan ? scan.scan() : request);
        Reply reply =
            random.nextInt(5) > 0
                ? success
                : Reply.Failure.of(codes.get(random.nextInt(codes.size())), "injected");
        loop.schedule(
            random.nextInt(4) > 0 ? 0 : random.nextInt(MAX_DELAY_MS),
            () -> {
              pending = false;
              callback.accept(reply);
            });
      }

      @Override
      public void sendRollback() {
        openCount -= open ? 1 : 0;
        open = false;
      }

      @Override
      public boolean hasBlockedOthers() {
        return random.nextBoolean();
      }

      @Override
      public boolean isQueuedForLock() {
        return random.nextBoolean();
      }

      @Override
      public boolean isOpen() {
        return open;
      }

      private Reply executeRequest(TxnRequest request) {
        if (request instanceof TxnRequest.Read read) {
          checkBegin(read.begin());
          return drawValues(read.keys());
        }
        if (request instanceof TxnRequest.Scan scan) {
          checkBegin(scan.begin());
          return new TxnReply.Page(List.of(), null, 1);
        }
        if (request instanceof TxnRequest.Get get) {
          return drawValues(get.keys());
        }
        checkBegin(
            request instanceof TxnRequest.Commit commit
                ? commit.begin()
                : ((TxnRequest.Execute) request).begin());
        sendRollback();
        commitCount++;
        return new Reply.Ok();
      }

      private void checkBegin(TxnOptions begin) {
        assertThat(begin == null).isEqualTo(begun);
        assertThat(open).isEqualTo(begun);
        openCount += begun ? 0 : 1;
        begun = true;
        open = true;
      }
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
