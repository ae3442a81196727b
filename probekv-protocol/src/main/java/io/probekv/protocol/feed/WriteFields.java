package io.probekv.protocol.feed;

import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;

/** The JSON form of a write in the change feed, for any JSON library. See docs/change-feed.md. */
public final class WriteFields {
  private WriteFields() {}

  /** Returns the fields in their printed order. Each value is a String, a Long or a Boolean. */
  public static Map<String, Object> toMap(Write write) {
    return toMap(write, true);
  }

  /** Without {@code allowsText}, the key and the value are in base64. */
  public static Map<String, Object> toMap(Write write, boolean allowsText) {

    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put(
        "op", write instanceof Write.Put ? "put" : write instanceof Write.Add ? "add" : "delete");
    putBytes(fields, "key", write.key().getBytes(), allowsText);
    if (write instanceof Write.Add add) {
      fields.put("delta", add.delta());
    } else if (write instanceof Write.Put put) {
      putBytes(fields, "value", put.value(), allowsText);
      if (put.ttlMs() != 0) {
        fields.put("ttl_ms", put.ttlMs());
      }
      if (put.kind() == ValueKind.RECORD) {
        fields.put("idempotency_record", true);
      }
    }
    return fields;
  }

  private static void putBytes(
      Map<String, Object> fields, String name, byte[] bytes, boolean allowsText) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    if (allowsText && Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes)) {
      fields.put(name, text);
    } else {
      fields.put(name + "_base64", Base64.getEncoder().encodeToString(bytes));
    }
  }
}
