package io.probekv.resp.codec;

import io.netty.buffer.ByteBuf;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Locale;
import java.util.StringTokenizer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An incremental parser of commands: arrays of bulk strings, and inline lines of words.
 *
 * <p>A command that exceeds a limit is skipped without being buffered, so the connection stays
 * usable. Input that is not RESP, or that announces far more than any limit, throws {@link
 * MalformedMessageException}.
 */
public final class RespParser {
  private static final int MAX_LINE_BYTES = 16 << 10;
  private static final int MAX_NAME_BYTES = 64;

  /**
   * {@code TXN.EXEC} has up to eight words before its operations, and each operation up to four.
   */
  private static final int MAX_ARGUMENT_COUNT = 4 * Limits.MAX_TRANSACTION_KEYS + 8;

  /** A false argument count reserves no more than this. */
  private static final int MAX_INITIAL_WORD_COUNT = 32;

  private static final int KEPT_WORD_COUNT = 2;
  private static final int MAX_SKIPPED_ARGUMENT_COUNT = 1 << 20;
  private static final int ARGUMENT_OVERHEAD_BYTES = 48;

  /**
   * The heap of one command before authentication. {@code HELLO} with all options needs under 1
   * KiB.
   */
  private static final int MAX_UNAUTHENTICATED_BYTES = 4 << 10;

  /** A larger line buffer is freed at the end of its line. */
  private static final int MAX_RETAINED_LINE_BYTES = 256;

  private enum State {
    COMMAND_HEADER,
    BULK_HEADER,
    BULK_BODY,
    BULK_TERMINATOR
  }

  private final BooleanSupplier isAuthenticated;
  private WireWriter line = new WireWriter(32);
  private State state = State.COMMAND_HEADER;
  private ArrayList<byte[]> words = new ArrayList<>();
  private @Nullable String violation;
  private boolean isSkippingBody;
  private int remainingWordCount;
  private int remainingBodyBytes;
  private int payloadBytes;

  /** Creates a parser for an authenticated client. */
  public RespParser() {
    this(() -> true);
  }

  /** While {@code isAuthenticated} is false, a command of over 4 KiB is malformed. */
  public RespParser(BooleanSupplier isAuthenticated) {
    this.isAuthenticated = isAuthenticated;
  }

  /** Consumes {@code input} while {@code hasRoom}, and passes each command to {@code output}. */
  public void parseInput(ByteBuf input, BooleanSupplier hasRoom, Consumer<RespCommand> output) {
    while (input.isReadable() && (state != State.COMMAND_HEADER || hasRoom.getAsBoolean())) {
      if (state == State.BULK_BODY) {
        readBody(input);
      } else if (readLine(input)) {
        switch (state) {
          case COMMAND_HEADER -> parseCommandHeader(output);
          case BULK_HEADER -> parseBulkHeader();
          default -> parseBulkTerminator(output);
        }
        if (line.size() > MAX_RETAINED_LINE_BYTES) {
          line = new WireWriter(32);
        }
        line.truncate(0);
      }
    }
  }

  /** Returns the heap that the incomplete command retains. */
  public int getBufferedBytes() {
    return line.size() + payloadBytes + ARGUMENT_OVERHEAD_BYTES * words.size();
  }

  /** Frees the incomplete command. No input may follow. */
  public void dropCommand() {
    words = new ArrayList<>();
  }

  private void requireAuthenticatedFor(int addedBytes) {
    if (getBufferedBytes() + addedBytes > MAX_UNAUTHENTICATED_BYTES
        && !isAuthenticated.getAsBoolean()) {
      throw new MalformedMessageException(
          Limits.describeExcess(
              "command size before authentication",
              (long) getBufferedBytes() + addedBytes,
              MAX_UNAUTHENTICATED_BYTES));
    }
  }

  private boolean readLine(ByteBuf input) {
    int startIndex = input.readerIndex();
    int endIndex = Math.min(input.writerIndex(), startIndex + MAX_LINE_BYTES + 1 - line.size());
    int index = startIndex;
    for (byte next; index < endIndex && (next = input.getByte(index)) != '\n'; index++) {
      line.writeByte(next);
    }
    requireAuthenticatedFor(0);
    if (line.size() > MAX_LINE_BYTES) {
      throw new MalformedMessageException("line length exceeds the limit of " + MAX_LINE_BYTES);
    }
    boolean isComplete = index < endIndex;
    input.readerIndex(isComplete ? index + 1 : index);
    if (isComplete && line.size() > 0 && line.getBuffer()[line.size() - 1] == '\r') {
      line.truncate(line.size() - 1);
    }
    return isComplete;
  }

  private void parseCommandHeader(Consumer<RespCommand> output) {
    if (line.size() > 0 && line.getBuffer()[0] == '*') {
      remainingWordCount =
          parseLength("argument count", MAX_ARGUMENT_COUNT, MAX_SKIPPED_ARGUMENT_COUNT);
      words.ensureCapacity(Math.min(remainingWordCount, MAX_INITIAL_WORD_COUNT));
      state = remainingWordCount == 0 ? State.COMMAND_HEADER : State.BULK_HEADER;
      return;
    }
    StringTokenizer tokens =
        new StringTokenizer(
            new String(line.getBuffer(), 0, line.size(), StandardCharsets.ISO_8859_1));
    while (tokens.hasMoreTokens()) {
      String word = tokens.nextToken();
      if (word.startsWith("\"") || word.startsWith("'")) {
        violation = "inline commands do not support quotes; send a RESP array";
      }
      words.add(word.getBytes(StandardCharsets.ISO_8859_1));
      payloadBytes += word.length();
    }
    if (!words.isEmpty()) {
      emitCommand(output);
    }
  }

  private void parseBulkHeader() {
    if (line.size() == 0 || line.getBuffer()[0] != '$') {
      throw new MalformedMessageException("expected '$' before argument " + words.size());
    }
    remainingBodyBytes =
        parseLength("value length", Limits.MAX_VALUE_BYTES, Limits.MAX_FRAME_BYTES);
    requireAuthenticatedFor(remainingBodyBytes);
    if (violation == null) {
      // The coordinator checks the exact size, without the name, keywords and numbers.
      violation =
          Limits.checkTotals(
              0, (long) payloadBytes + remainingBodyBytes - MAX_NAME_BYTES - 8L * words.size());
    }
    // An oversized command keeps its name and token, so that its error can end the transaction.
    isSkippingBody =
        violation != null
            && (words.size() >= KEPT_WORD_COUNT || remainingBodyBytes > MAX_NAME_BYTES);
    if (!isSkippingBody) {
      words.add(new byte[remainingBodyBytes]);
      payloadBytes += remainingBodyBytes;
    }
    state = State.BULK_BODY;
  }

  private void readBody(ByteBuf input) {
    int length = Math.min(remainingBodyBytes, input.readableBytes());
    if (!isSkippingBody) {
      byte[] word = words.get(words.size() - 1);
      input.readBytes(word, word.length - remainingBodyBytes, length);
    } else {
      input.skipBytes(length);
    }
    remainingBodyBytes -= length;
    if (remainingBodyBytes == 0) {
      state = State.BULK_TERMINATOR;
    }
  }

  private void parseBulkTerminator(Consumer<RespCommand> output) {
    if (line.size() > 0) {
      throw new MalformedMessageException("a bulk string is longer than its declared length");
    }
    state = State.BULK_HEADER;
    if (--remainingWordCount == 0) {
      emitCommand(output);
    }
  }

  /**
   * Parses the number after the line's type byte, and records a violation if it exceeds {@code
   * limit}.
   */
  private int parseLength(String quantity, int limit, int skipLimit) {
    long length = Decimals.tryParseLong(line.getBuffer(), 1, line.size() - 1);
    if (length < 0) {
      throw new MalformedMessageException(quantity + " is not an integer from 0 to " + limit);
    }
    if (length > skipLimit) {
      throw new MalformedMessageException(Limits.describeExcess(quantity, length, limit));
    }
    if (length > limit && violation == null) {
      violation = Limits.describeExcess(quantity, length, limit);
    }
    return (int) length;
  }

  private void emitCommand(Consumer<RespCommand> output) {
    byte[] nameBytes = words.isEmpty() ? new byte[0] : words.get(0);
    String name =
        new String(
                nameBytes, 0, Math.min(nameBytes.length, MAX_NAME_BYTES), StandardCharsets.US_ASCII)
            .toUpperCase(Locale.ROOT);
    // A web page can make a browser post a body of commands to a loopback port.
    if (name.equals("POST") || name.equals("HOST:")) {
      throw new MalformedMessageException("this port serves RESP, not HTTP");
    }
    output.accept(
        new RespCommand(
            name,
            words.isEmpty() ? words : words.subList(1, words.size()),
            violation,
            getBufferedBytes() + 4 * ARGUMENT_OVERHEAD_BYTES));
    words = new ArrayList<>();
    violation = null;
    payloadBytes = 0;
    state = State.COMMAND_HEADER;
  }
}
