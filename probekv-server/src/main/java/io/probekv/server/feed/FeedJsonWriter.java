package io.probekv.server.feed;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.protocol.Write;
import io.probekv.protocol.feed.WriteFields;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** Writes the feed's JSON lines. docs/change-feed.md has the format. */
public final class FeedJsonWriter implements Closeable {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator("")
          .build();

  /** An escape takes up to six bytes, so a reply with more than this many uses base64. */
  private static final int MAX_ESCAPED_BYTE_COUNT = 1 << 20;

  private final JsonGenerator json;

  public FeedJsonWriter(OutputStream output) throws IOException {
    json = FACTORY.createGenerator(output);
  }

  /** Returns the line of {@code commit}, without a newline. */
  static byte[] encodeCommit(FeedCommit commit) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(512);
    try (FeedJsonWriter writer = new FeedJsonWriter(output)) {
      writer.writeCommit(commit, countEscapedBytes(commit) <= MAX_ESCAPED_BYTE_COUNT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static long countEscapedBytes(FeedCommit commit) {
    long count = 0;
    for (Write write : commit.writes()) {
      count += countEscapedBytes(write.key().getBytes());
      count += write instanceof Write.Put put ? countEscapedBytes(put.value()) : 0;
    }
    return count;
  }

  private static int countEscapedBytes(byte[] bytes) {
    int count = 0;
    for (byte next : bytes) {
      // The bytes beyond ASCII are negative.
      count += next < ' ' ? 1 : 0;
    }
    return count;
  }

  /** Writes the commits and their resolved line, and flushes. */
  public void writeBatch(FeedBatch batch) throws IOException {
    for (FeedCommit commit : batch.listCommits()) {
      writeCommit(commit, true);
      json.writeRaw('\n');
    }
    json.writeStartObject();
    json.writeStringField("type", "resolved");
    json.writeNumberField("timestamp", batch.getResolvedTimestamp());
    json.writeStringField("cursor", batch.getCursor());
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }

  private void writeCommit(FeedCommit commit, boolean allowsText) throws IOException {
    json.writeStartObject();
    json.writeStringField("type", "commit");
    json.writeStringField("id", commit.id());
    json.writeNumberField("timestamp", commit.timestamp());
    json.writeArrayFieldStart("writes");
    for (Write write : commit.writes()) {
      writeOperation(write, allowsText);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void writeOperation(Write write, boolean allowsText) throws IOException {
    json.writeStartObject();
    for (Map.Entry<String, Object> field : WriteFields.toMap(write, allowsText).entrySet()) {
      json.writePOJOField(field.getKey(), field.getValue());
    }
    json.writeEndObject();
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
