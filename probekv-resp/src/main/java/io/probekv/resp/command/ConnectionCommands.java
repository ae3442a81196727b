package io.probekv.resp.command;

import static io.probekv.resp.codec.RespValue.encodeText;

import io.probekv.core.auth.AccessGuard;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.PasswordVerifier;
import io.probekv.core.auth.Role;
import io.probekv.core.txn.lifecycle.ClientQuota;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.RequestException;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.ArgumentReader;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands that stock clients send when they connect, and the connection settings that they
 * change.
 */
public final class ConnectionCommands {
  public static final RespValue NOT_AUTHENTICATED =
      new RespValue.SimpleError("NOAUTH Authentication required.");
  private static final RespValue WRONG_PASSWORD =
      new RespValue.SimpleError("WRONGPASS invalid username-password pair");
  private static final RespValue PONG = new RespValue.SimpleString("PONG");

  /**
   * Stock clients select features by this; it is the first version with HELLO and AUTH user names.
   */
  private static final String REDIS_VERSION = "6.0.0";

  private final PasswordVerifier passwords;
  private final long connectionId;
  private final String address;
  private final ClientQuota quota = new ClientQuota();
  private @Nullable ClientIdentity client;

  private String clientName = "";
  private boolean resp3;

  public ConnectionCommands(PasswordVerifier passwords, long connectionId, String address) {
    this.address = address;
    this.passwords = passwords;
    this.connectionId = connectionId;
  }

  /** Returns null until the connection is authenticated. */
  public @Nullable ClientIdentity getClient() {
    return client;
  }

  /** Returns the result of the latest successful authentication, or null. */
  public @Nullable Grant getGrant() {
    return client == null ? null : client.guard().getGrant();
  }

  public void setGrant(Grant granted) {
    client =
        new ClientIdentity(
            new AccessGuard(granted, address, passwords.getAuditLog()), clientName, quota);
    client.guard().recordLogin();
  }

  public void setUser(String user, Role role) {
    setGrant(new Grant(user, role, ""));
  }

  public boolean isResp3() {
    return resp3;
  }

  public RespValue executeCommand(RespCommand command) {
    ArgumentReader arguments = new ArgumentReader(command);
    RespValue reply =
        switch (command.name()) {
          case "PING" ->
              arguments.hasNext() ? new RespValue.BulkString(arguments.readBytes("message")) : PONG;
          case "ECHO" -> new RespValue.BulkString(arguments.readBytes("message"));
          case "AUTH" -> {
            String user = command.arguments().size() > 1 ? arguments.readText("user") : "default";
            byte[] password = arguments.readBytes("password");
            arguments.requireEnd();
            yield authenticateUser(user, password) ? RespValue.OK : WRONG_PASSWORD;
          }
          case "HELLO" -> executeHello(arguments);
          case "CLIENT" -> executeClient(arguments);
          case "SELECT" -> {
            arguments.readLong("database index", 0, 0);
            yield RespValue.OK;
          }
          case "INFO" -> {
            arguments.skipRemaining();
            yield encodeText(
                "# Server\r\nserver_name:probekv\r\nredis_version:"
                    + REDIS_VERSION
                    + "\r\nredis_mode:standalone\r\nloading:0\r\nrole:master\r\n");
          }
          default ->
              throw new RequestException(ErrorCode.ERR, "unknown command '" + command.name() + "'");
        };
    arguments.requireEnd();
    return reply;
  }

  private boolean authenticateUser(String user, byte[] password) {
    Grant granted = passwords.authenticate(user, password);
    if (granted != null) {
      setGrant(granted);
    } else {
      passwords.recordFailure(user, address);
    }
    return granted != null;
  }

  private void setClientName(String name) {
    clientName = name;
    if (client != null) {
      client = client.withName(name);
    }
  }

  private RespValue executeHello(ArgumentReader arguments) {
    long version = arguments.hasNext() ? arguments.readLong("protocol version") : resp3 ? 3 : 2;
    if (version != 2 && version != 3) {
      arguments.skipRemaining();
      return new RespValue.SimpleError("NOPROTO protocol version " + version + " is not 2 or 3");
    }
    String user = "";
    byte[] password = null;
    String name = clientName;
    while (arguments.hasNext()) {
      switch (arguments.readKeyword("option")) {
        case "AUTH" -> {
          user = arguments.readText("user");
          password = arguments.readBytes("password");
        }
        case "SETNAME" -> name = arguments.readText("name");
        default -> throw arguments.createUnexpectedArgumentError();
      }
    }
    boolean passwordAccepted = password == null || authenticateUser(user, password);
    if (!passwordAccepted || client == null) {
      return passwordAccepted ? NOT_AUTHENTICATED : WRONG_PASSWORD;
    }
    setClientName(name);
    resp3 = version == 3;
    return new RespValue.Aggregate(
        List.of(
            encodeText("server"),
            encodeText("probekv"),
            encodeText("version"),
            encodeText(REDIS_VERSION),
            encodeText("proto"),
            new RespValue.Int64(version),
            encodeText("id"),
            new RespValue.Int64(connectionId),
            encodeText("mode"),
            encodeText("standalone"),
            encodeText("role"),
            encodeText("master"),
            encodeText("modules"),
            new RespValue.Aggregate(List.of())),
        true);
  }

  private RespValue executeClient(ArgumentReader arguments) {
    return switch (arguments.readKeyword("subcommand")) {
      case "ID" -> new RespValue.Int64(connectionId);
      case "GETNAME" -> clientName.isEmpty() ? RespValue.NULL : encodeText(clientName);
      case "SETNAME" -> {
        String name = arguments.readText("name");
        arguments.requireEnd();
        setClientName(name);
        yield RespValue.OK;
      }
      case "SETINFO" -> {
        arguments.skipRemaining();
        yield RespValue.OK;
      }
      default -> throw arguments.createUnexpectedArgumentError();
    };
  }
}
