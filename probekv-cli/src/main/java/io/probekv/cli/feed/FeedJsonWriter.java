package io.probekv.cli.feed;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;

/** Writes the feed's JSON lines. docs/change-feed.md has the format. */
final class FeedJsonWriter implements Closeable {
  private final JsonGenerator json;
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();

  FeedJsonWriter(OutputStream output) throws IOException {
    json =
        new JsonFactoryBuilder()
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
            .rootValueSeparator("")
            .build()
            .createGenerator(new BufferedOutputStream(output, 1 << 16));
  }

  /** Writes the commits and their resolved line, and flushes. */
  void writeBatch(FeedBatch batch) throws IOException {
    for (FeedCommit commit : batch.listCommits()) {
      json.writeStartObject();
      json.writeStringField("type", "commit");
      json.writeStringField("id", commit.id());
      json.writeNumberField("timestamp", commit.timestamp());
      json.writeArrayFieldStart("writes");
      for (Write write : commit.writes()) {
        writeOperation(write);
      }
      json.writeEndArray();
      endLine();
    }
    json.writeStartObject();
    json.writeStringField("type", "resolved");
    json.writeNumberField("timestamp", batch.getResolvedTimestamp());
    json.writeStringField("cursor", batch.getCursor());
    endLine();
    json.flush();
  }

  private void writeOperation(Write write) throws IOException {
    json.writeStartObject();
    json.writeStringField(
        "op", write instanceof Write.Put ? "put" : write instanceof Write.Add ? "add" : "delete");
    writeBytes("key", "key_base64", write.key().getBytes());
    if (write instanceof Write.Add add) {
      json.writeNumberField("delta", add.delta());
    } else if (write instanceof Write.Put put) {
      writeBytes("value", "value_base64", put.value());
      if (put.ttlMs() != 0) {
        json.writeNumberField("ttl_ms", put.ttlMs());
      }
      if (put.kind() == ValueKind.RECORD) {
        json.writeBooleanField("idempotency_record", true);
      }
    }
    json.writeEndObject();
  }

  private void writeBytes(String textName, String base64Name, byte[] bytes) throws IOException {
    CharBuffer text = CharBuffer.allocate(bytes.length);
    if (decoder.reset().decode(ByteBuffer.wrap(bytes), text, true).isError()) {
      json.writeBinaryField(base64Name, bytes);
    } else {
      json.writeFieldName(textName);
      json.writeString(text.array(), 0, text.position());
    }
  }

  private void endLine() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
