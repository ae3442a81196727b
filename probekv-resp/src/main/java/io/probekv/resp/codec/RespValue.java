package io.probekv.resp.codec;

import io.netty.buffer.ByteBuf;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Outcome;
import io.probekv.protocol.Printable;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reply, which encodes itself as RESP2 or RESP3. */
public sealed interface RespValue {
  RespValue OK = new SimpleString("OK");
  RespValue NULL = new BulkString(null);

  /**
   * Starts and ends a scan, as in Redis. Other cursors have an even number of hexadecimal digits.
   */
  String NO_CURSOR = "0";

  int ELEMENT_OVERHEAD_BYTES = 48;

  /** Returns the length of the bulk strings in {@code value}. */
  static long countPayloadBytes(RespValue value) {
    long sizeBytes =
        value instanceof BulkString bulk && bulk.bytes() != null ? bulk.bytes().length : 0;
    if (value instanceof Aggregate aggregate) {
      for (RespValue element : aggregate.elements()) {
        sizeBytes += countPayloadBytes(element);
      }
    }
    return sizeBytes;
  }

  /** Returns the payload of {@code value}, and the heap of its elements' objects. */
  static long estimateHeapBytes(RespValue value) {
    if (!(value instanceof Aggregate aggregate)) {
      return countPayloadBytes(value);
    }
    long sizeBytes = 0;
    for (RespValue element : aggregate.elements()) {
      sizeBytes += ELEMENT_OVERHEAD_BYTES + estimateHeapBytes(element);
    }
    return sizeBytes;
  }

  void writeTo(ByteBuf output, boolean resp3);

  static RespValue encodeText(String text) {
    return new BulkString(text.getBytes(StandardCharsets.UTF_8));
  }

  static RespValue encodeBoolean(boolean value) {
    return new Int64(value ? 1 : 0);
  }

  /**
   * Shows an idempotency record as its outcome, because many clients decode every value as text.
   */
  static RespValue encodeValue(byte @Nullable [] value, ValueKind kind) {
    Outcome outcome =
        value != null && kind == ValueKind.RECORD ? IdempotencyRecord.findOutcome(value) : null;
    return outcome == null ? new BulkString(value) : encodeText(outcome.name());
  }

  static List<RespValue> encodeValues(TxnReply.Values read) {
    List<RespValue> elements = new ArrayList<>(read.values().size() + 1);
    for (int i = 0; i < read.values().size(); i++) {
      elements.add(encodeValue(read.values().get(i), read.getKind(i)));
    }
    return elements;
  }

  /** Converts the coordinator's reply to a request. */
  static RespValue encodeReply(Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      return new SimpleError(failure.code() + " " + failure.message());
    }
    if (reply instanceof TxnReply.Values values) {
      return new Aggregate(encodeValues(values));
    }
    if (reply instanceof TxnReply.Page page) {
      List<RespValue> keysAndValues = new ArrayList<>();
      for (ScanEntry entry : page.entries()) {
        keysAndValues.add(new BulkString(entry.key().getBytes()));
        keysAndValues.add(encodeValue(entry.value(), entry.kind()));
      }
      String cursor =
          page.nextCursor() == null ? NO_CURSOR : HexFormat.of().formatHex(page.nextCursor());
      return new Aggregate(List.of(encodeText(cursor), new Aggregate(keysAndValues)));
    }
    return OK;
  }

  /** A status line. */
  record SimpleString(String text) implements RespValue {
    @Override
    public void writeTo(ByteBuf output, boolean resp3) {
      writeLine(output, '+', text);
    }
  }

  /** An error line that starts with its code. The message may contain users' text. */
  record SimpleError(String message) implements RespValue {
    public SimpleError(RequestException failure) {
      this(failure.getCode() + " " + failure.getMessage());
    }

    @Override
    public void writeTo(ByteBuf output, boolean resp3) {
      writeLine(output, '-', Printable.escapeText(message));
    }
  }

  /** A signed integer. */
  record Int64(long value) implements RespValue {
    @Override
    public void writeTo(ByteBuf output, boolean resp3) {
      writeNumber(output, ':', value);
    }
  }

  /** A binary string, or null. */
  record BulkString(byte @Nullable [] bytes) implements RespValue {
    @Override
    public void writeTo(ByteBuf output, boolean resp3) {
      if (bytes == null) {
        writeLine(output, resp3 ? '_' : '$', resp3 ? "" : "-1");
        return;
      }
      writeNumber(output, '$', bytes.length);
      writeTerminated(output, bytes);
    }
  }

  /** An array, or a map whose {@code elements} alternate between keys and values. */
  record Aggregate(List<RespValue> elements, boolean isMap) implements RespValue {
    public Aggregate(List<RespValue> elements) {
      this(elements, false);
    }

    @Override
    public void writeTo(ByteBuf output, boolean resp3) {
      boolean asMap = isMap && resp3;
      writeNumber(output, asMap ? '%' : '*', asMap ? elements.size() / 2 : elements.size());
      for (int i = 0; i < elements.size(); i++) {
        elements.get(i).writeTo(output, resp3);
      }
    }
  }

  private static void writeLine(ByteBuf output, char type, String text) {
    output.writeByte(type);
    writeTerminated(output, text.getBytes(StandardCharsets.UTF_8));
  }

  private static void writeNumber(ByteBuf output, char type, long number) {
    writeTerminated(output.writeByte(type), Decimals.formatLong(number));
  }

  private static void writeTerminated(ByteBuf output, byte[] bytes) {
    output.writeBytes(bytes).writeShort('\r' << 8 | '\n');
  }
}
