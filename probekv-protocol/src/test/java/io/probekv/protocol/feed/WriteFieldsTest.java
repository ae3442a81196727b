package io.probekv.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WriteFieldsTest {
  @Test
  void keyWithoutExpiryHasNoTtlField() {
    Write put = new Write.Put(Key.of("balance"), "1€".getBytes(StandardCharsets.UTF_8), 0);
    assertThat(WriteFields.toMap(put))
        .isEqualTo(Map.of("op", "put", "key", "balance", "value", "1€"));
  }

  @Test
  void binaryRecordHasBase64FieldsAndItsKind() {
    Write put = new Write.Put(Key.wrap(new byte[] {-1}), new byte[] {-2}, 5, ValueKind.RECORD);
    assertThat(WriteFields.toMap(put))
        .isEqualTo(
            Map.of(
                "op", "put",
                "key_base64", "/w==",
                "value_base64", "/g==",
                "ttl_ms", 5L,
                "idempotency_record", true));
  }
}
