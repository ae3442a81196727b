package io.probekv.cli.common;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import java.io.IOException;

/**
 * Prints reports as one line of JSON with snake_case names. Keys and transaction ids become
 * strings.
 */
public final class JsonOutput {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .addModule(
              new SimpleModule()
                  .addSerializer(Key.class, ToStringSerializer.instance)
                  .addSerializer(TxnId.class, ToStringSerializer.instance))
          .build();

  private JsonOutput() {}

  public static void printValue(Object value) throws IOException {
    System.out.println(JSON.writeValueAsString(value));
  }
}
