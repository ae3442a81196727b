package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.Printable;
import io.probekv.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reply, which encodes itself as RESP2 or RESP3. */
sealed interface RespValue {
  RespValue OK = new SimpleString("OK");
  RespValue NULL = new BulkString(null);

  void writeTo(WireWriter output, boolean resp3);

  static RespValue encodeText(String text) {
    return new BulkString(text.getBytes(StandardCharsets.UTF_8));
  }

  /** A status line. */
  record SimpleString(String text) implements RespValue {
    @Override
    public void writeTo(WireWriter output, boolean resp3) {
      writeLine(output, '+', text);
    }
  }

  /** An error line that starts with its code. The message may contain users' text. */
  record SimpleError(String message) implements RespValue {
    SimpleError(ProbeKvException failure) {
      this(String.valueOf(failure.getMessage()));
    }

    @Override
    public void writeTo(WireWriter output, boolean resp3) {
      writeLine(output, '-', Printable.escapeText(message));
    }
  }

  /** A signed integer. */
  record Int64(long value) implements RespValue {
    @Override
    public void writeTo(WireWriter output, boolean resp3) {
      writeLine(output, ':', Long.toString(value));
    }
  }

  /** A binary string, or null. */
  record BulkString(byte @Nullable [] bytes) implements RespValue {
    @Override
    public void writeTo(WireWriter output, boolean resp3) {
      if (bytes == null) {
        writeLine(output, resp3 ? '_' : '$', resp3 ? "" : "-1");
        return;
      }
      writeLine(output, '$', Integer.toString(bytes.length));
      writeTerminated(output, bytes);
    }
  }

  /** An array, or a map whose {@code elements} alternate between keys and values. */
  record Aggregate(List<RespValue> elements, boolean isMap) implements RespValue {
    Aggregate(List<RespValue> elements) {
      this(elements, false);
    }

    @Override
    public void writeTo(WireWriter output, boolean resp3) {
      boolean asMap = isMap && resp3;
      writeLine(
          output,
          asMap ? '%' : '*',
          Integer.toString(asMap ? elements.size() / 2 : elements.size()));
      elements.forEach(element -> element.writeTo(output, resp3));
    }
  }

  private static void writeLine(WireWriter output, char type, String text) {
    output.writeByte(type);
    writeTerminated(output, text.getBytes(StandardCharsets.UTF_8));
  }

  private static void writeTerminated(WireWriter output, byte[] bytes) {
    output.writeRaw(bytes, 0, bytes.length);
    output.writeByte('\r');
    output.writeByte('\n');
  }
}
