package io.probekv.testprogram;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.List;

/** Deletes one key. It is outside the client's packages, so that it can run beside their module. */
public final class MinimalProgram {
  private MinimalProgram() {}

  public static void main(String[] arguments) {
    try (ProbeKvClient client = ProbeKvClient.connect(arguments[0])) {
      client.write(List.of(new Write.Delete(Key.of("k"))));
    }
  }
}
