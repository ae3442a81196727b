package io.probekv.bench.driver;

import io.probekv.client.Operations;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.Write;

/** Converts the protocol's operations to those of the Java client's {@code execute}. */
public final class JavaOperations {
  private JavaOperations() {}

  /** Appends {@code operation}, which has no expiry, to {@code output}. */
  public static void appendOperation(Operations output, Operation operation) {
    Key key = operation.key();
    if (operation instanceof Write.Put put) {
      output.put(key, put.value());
    } else if (operation instanceof Write.Add add) {
      output.add(key, add.delta(), add.floor());
    } else if (operation instanceof Write.Delete) {
      output.delete(key);
    } else if (operation instanceof Condition.Equals equals) {
      output.ifEquals(key, equals.value());
    } else if (operation instanceof Condition.Absent) {
      output.ifAbsent(key);
    } else {
      output.ifExists(((Condition.Exists) operation).key());
    }
  }
}
