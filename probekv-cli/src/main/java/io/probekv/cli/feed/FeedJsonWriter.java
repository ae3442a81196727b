package io.probekv.cli.feed;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.WriteFields;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/** Writes the feed's JSON lines. docs/change-feed.md has the format. */
final class FeedJsonWriter implements Closeable {
  private final JsonGenerator json;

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
    for (Map.Entry<String, Object> field : WriteFields.toMap(write).entrySet()) {
      json.writePOJOField(field.getKey(), field.getValue());
    }
    json.writeEndObject();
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
