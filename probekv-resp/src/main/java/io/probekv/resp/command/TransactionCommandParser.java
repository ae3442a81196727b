package io.probekv.resp.command;

import io.probekv.core.auth.Role;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Operation;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.ArgumentReader;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The syntax of the {@code TXN.} commands. */
public final class TransactionCommandParser {
  private static final int DEFAULT_SCAN_COUNT = 100;
  private static final Set<String> EXECUTE_OPTIONS =
      Set.of("EX", "PX", "EXAT", "PXAT", "TIMEOUT", "LABEL", "DIGEST", "RESULT", "TRACE");
  private static final Set<String> TOKENLESS_COMMANDS =
      Set.of("TXN.BEGIN", "TXN.EXEC", "TXN.OUTCOME");
  private static final String OVERVIEW =
      "a transaction is TXN.BEGIN [option...] [GETFORUPDATE key...], which returns a token, then"
          + " TXN.GET token key... or TXN.GETFORUPDATE token key..., and then TXN.COMMIT token"
          + " [SET key value | DEL key | ADD key delta | ADDMIN key delta floor]...";

  /** The arguments of each command that starts with a token. */
  private static final Map<String, String> STEP_ARGUMENTS =
      Map.of(
          "TXN.GET", "token key...",
          "TXN.GETFORUPDATE", "token key...",
          "TXN.SCAN", "token prefix cursor [COUNT n] [FROM key] [TO key] [REVERSE]",
          "TXN.COMMIT", "token [operation...]",
          "TXN.DECLINE", "token [reason]",
          "TXN.ROLLBACK", "token");

  private static final TokenMessage.Step ROLLBACK =
      new TokenMessage.Rollback(Reply.Failure.of(ErrorCode.ERR, "the transaction was rolled back"));

  private TransactionCommandParser() {}

  /**
   * Parses {@code command}, or throws {@code ERR}. A new transaction gets its age from {@code
   * ageClock}.
   */
  public static Job parseCommand(
      RespCommand command, ClientIdentity client, LongSupplier ageClock) {
    return switch (command.name()) {
      case "TXN.BEGIN" ->
          new Job.Begin(
              client,
              BeginOptions.parseOptions(
                  new ArgumentReader(command), ageClock.getAsLong(), client.name()));
      case "TXN.EXEC" -> parseExecute(new ArgumentReader(command), client);
      default -> parseStepCommand(command, client);
    };
  }

  /**
   * Returns the job that answers {@code command} with {@code error}. If it has a token, that
   * transaction ends, so that a pipelined commit cannot succeed without this command.
   */
  public static Job createErrorJob(
      RespCommand command, @Nullable ClientIdentity client, RequestException error) {
    TxnToken token =
        command.name().startsWith("TXN.") && !TOKENLESS_COMMANDS.contains(command.name())
            ? findToken(command)
            : null;
    if (token == null || client == null) {
      return new Job.Immediate(new RespValue.SimpleError(error));
    }
    Reply.Failure failure = Reply.Failure.of(error.getCode(), error.getMessage());
    return new Job.Step(client, token, new TokenMessage.Rollback(failure), failure);
  }

  private static Job parseExecute(ArgumentReader arguments, ClientIdentity client) {
    Key idempotencyKey = arguments.readKey();
    RecordLifetime lifetime = RecordLifetime.FOREVER;
    int timeoutMs = 0;
    String label = client.name();
    byte[] digest = IdempotencyRecord.NO_DIGEST;
    byte[] result = null;
    String traceId = "";
    String keyword = arguments.readKeyword("operation");
    for (; EXECUTE_OPTIONS.contains(keyword); keyword = arguments.readKeyword("operation")) {
      switch (keyword) {
        case "TIMEOUT" -> timeoutMs = arguments.readPositiveInt(keyword);
        case "LABEL" -> label = arguments.readText("label");
        case "DIGEST" -> digest = arguments.readDigest();
        case "RESULT" -> result = arguments.readBytes("result");
        case "TRACE" -> traceId = arguments.readText("trace id");
        default -> lifetime = lifetime.parseOption(keyword, arguments);
      }
    }
    List<Operation> operations = new ArrayList<>();
    operations.add(parseOperation(keyword, arguments));
    return new Job.Execute(
        client.withName(label),
        idempotencyKey,
        lifetime,
        timeoutMs,
        digest,
        result,
        traceId,
        appendOperations(arguments, operations));
  }

  private static Job parseStepCommand(RespCommand command, ClientIdentity client) {
    String usage = STEP_ARGUMENTS.get(command.name());
    if (usage == null) {
      throw new RequestException(
          ErrorCode.ERR, "unknown command '" + command.name() + "'; " + OVERVIEW);
    }
    TxnToken token = findToken(command);
    if (token == null) {
      throw new RequestException(
          ErrorCode.ERR,
          "the first argument is not a token; the syntax is %s %s, with the token from TXN.BEGIN"
              .formatted(command.name(), usage));
    }
    TokenMessage.Step step = parseStep(command);
    // The owner knows only the role that the user had at TXN.BEGIN.
    String denial = client.role().checkIncludes(Role.READ_WRITE);
    if (denial != null && !token.isReadOnly() && !step.equals(ROLLBACK)) {
      client.guard().recordDenial(denial);
      if (step instanceof TokenMessage.Commit commit) {
        return new Job.Step(
            client,
            token,
            new TokenMessage.Commit(List.of(), commit.checksum()),
            Reply.Failure.of(ErrorCode.ERR, denial));
      }
      throw new RequestException(ErrorCode.ERR, denial);
    }
    return new Job.Step(client, token, step, null);
  }

  private static @Nullable TxnToken findToken(RespCommand command) {
    return command.arguments().isEmpty() ? null : TxnToken.tryParse(command.arguments().get(0));
  }

  private static TokenMessage.Step parseStep(RespCommand command) {
    ArgumentReader arguments = new ArgumentReader(command);
    arguments.readBytes("token");
    TokenMessage.Step step =
        switch (command.name()) {
          case "TXN.GET" -> new TokenMessage.Read(false, arguments.readKeys());
          case "TXN.GETFORUPDATE" -> new TokenMessage.Read(true, arguments.readKeys());
          case "TXN.SCAN" -> parseScan(arguments);
          case "TXN.COMMIT" ->
              new TokenMessage.Commit(
                  appendOperations(arguments, new ArrayList<>()), computeChecksum(command));
          case "TXN.DECLINE" ->
              new TokenMessage.Decline(arguments.hasNext() ? arguments.readText("reason") : "");
          default -> ROLLBACK;
        };
    arguments.requireEnd();
    return step;
  }

  private static TokenMessage.Step parseScan(ArgumentReader arguments) {
    Key prefix = arguments.readKey();
    byte[] cursor = arguments.readCursor();
    int count = DEFAULT_SCAN_COUNT;
    Key from = null;
    Key to = null;
    boolean isReverse = false;
    while (arguments.hasNext()) {
      switch (arguments.readKeyword("option")) {
        case "COUNT" -> count = (int) arguments.readLong("COUNT", 1, Limits.MAX_SCAN_PAGE_KEYS);
        case "FROM" -> from = arguments.readKey();
        case "TO" -> to = arguments.readKey();
        case "REVERSE" -> isReverse = true;
        default -> throw arguments.createUnexpectedArgumentError();
      }
    }
    return new TokenMessage.Scan(prefix, cursor, count, new ScanBounds(from, to, isReverse));
  }

  private static List<Operation> appendOperations(
      ArgumentReader arguments, List<Operation> operations) {
    while (arguments.hasNext()) {
      operations.add(parseOperation(arguments.readKeyword("operation"), arguments));
    }
    return operations;
  }

  private static Operation parseOperation(String name, ArgumentReader arguments) {
    return switch (name) {
      case "SET" -> new Write.Put(arguments.readKey(), arguments.readBytes("value"), 0);
      case "SETEX" -> arguments.readExpiringPut("EX");
      case "PSETEX" -> arguments.readExpiringPut("PX");
      case "DEL" -> new Write.Delete(arguments.readKey());
      case "ADD" -> new Write.Add(arguments.readKey(), arguments.readLong("delta"), Write.NO_FLOOR);
      case "ADDMIN" ->
          new Write.Add(
              arguments.readKey(), arguments.readLong("delta"), arguments.readLong("floor"));
      case "IFEQ" -> new Condition.Equals(arguments.readKey(), arguments.readBytes("value"));
      case "IFABSENT" -> new Condition.Absent(arguments.readKey());
      case "IFEXISTS" -> new Condition.Exists(arguments.readKey());
      default -> throw arguments.createUnexpectedArgumentError();
    };
  }

  private static long computeChecksum(RespCommand command) {
    CRC32C contents = new CRC32C();
    int lengths = 0;
    for (byte[] argument : command.arguments()) {
      contents.update(argument);
      lengths = 31 * lengths + argument.length;
    }
    return (long) lengths << Integer.SIZE | contents.getValue();
  }
}
