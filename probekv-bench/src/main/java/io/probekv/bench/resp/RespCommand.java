package io.probekv.bench.resp;

import io.probekv.protocol.Condition;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The name and arguments of one RESP command. */
public final class RespCommand {
  private final List<byte[]> words = new ArrayList<>(16);

  public RespCommand(String name) {
    addText(name);
  }

  /** Returns a {@code TXN.BEGIN}. An empty label and a timeout of 0 are left out. */
  public static RespCommand createBegin(String label, int lockTimeoutMs) {
    RespCommand command = new RespCommand("TXN.BEGIN");
    if (!label.isEmpty()) {
      command.addText("LABEL").addText(label);
    }
    return lockTimeoutMs == 0 ? command : command.addText("LOCKTIMEOUT").addNumber(lockTimeoutMs);
  }

  /** Returns the name and then the arguments. */
  public List<byte[]> getWords() {
    return words;
  }

  public RespCommand addBytes(byte[] argument) {
    words.add(argument);
    return this;
  }

  public RespCommand addText(String argument) {
    return addBytes(argument.getBytes(StandardCharsets.UTF_8));
  }

  public RespCommand addNumber(long argument) {
    return addBytes(Decimals.formatLong(argument));
  }

  public RespCommand addKey(Key key) {
    return addBytes(key.getBytes());
  }

  public RespCommand addKeys(List<Key> keys) {
    keys.forEach(this::addKey);
    return this;
  }

  /** Appends operations of {@code TXN.COMMIT} or {@code TXN.EXEC}. None may have an expiry. */
  public RespCommand addOperations(List<? extends Operation> operations) {
    operations.forEach(this::addOperation);
    return this;
  }

  RespCommand addOperation(Operation operation) {
    Key key = operation.key();
    if (operation instanceof Write.Put put) {
      return addText("SET").addKey(key).addBytes(put.value());
    }
    if (operation instanceof Write.Add add) {
      return add.floor() == Write.NO_FLOOR
          ? addText("ADD").addKey(key).addNumber(add.delta())
          : addText("ADDMIN").addKey(key).addNumber(add.delta()).addNumber(add.floor());
    }
    if (operation instanceof Write.Delete) {
      return addText("DEL").addKey(key);
    }
    if (operation instanceof Condition.Equals equals) {
      return addText("IFEQ").addKey(key).addBytes(equals.value());
    }
    return addText(operation instanceof Condition.Absent ? "IFABSENT" : "IFEXISTS").addKey(key);
  }
}
