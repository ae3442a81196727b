package io.probekv.server.security;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.core.auth.AuditEvents;
import io.probekv.core.auth.AuditLog;
import io.probekv.protocol.Printable;
import io.probekv.server.loop.FatalErrors;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the audit log to a file, as JSON lines, on a thread of its own. It opens the file again
 * once that has been renamed or deleted. Events that it cannot keep are counted in later lines.
 */
public final class AuditFile implements AuditLog {
  static final int MAX_EVENTS_PER_SECOND = 200;

  /** The queue takes {@link #isFloodable} events up to this size. */
  static final int MAX_FLOODABLE_EVENTS = 16_384;

  /** Beyond it, administration is refused. The rest is for the results of accepted requests. */
  static final int FULL_EVENT_COUNT = 24_576;

  private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);
  private static final JsonFactory JSON = new JsonFactory();
  private static final long WRITE_INTERVAL_MS = 100;
  private static final long STOP_TIMEOUT_MS = 2000;
  private static final long ACTIVITY_INTERVAL_MS = 60_000;
  private static final int MAX_QUEUED_EVENTS = 32_768;
  private static final int MAX_TRACKED_SOURCES = 4096;
  private static final int MAX_TEXT_LENGTH = 300;

  private static final String LINE_PREFIX = "{\"time\":";
  private static final int MAX_LINE_BYTES = 8192;

  private record Entry(long unixMs, Event event) {}

  private final Path path;
  private final Queue<Entry> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final AtomicLong unreportedDropCount = new AtomicLong();
  private final Counter dropCounter;

  /**
   * The events of this second by source, so that one client can neither fill the disk nor displace
   * others.
   */
  private final Map<Event, Integer> countsBySource = new ConcurrentHashMap<>();

  private final Set<Event> recentActivities = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("audit", true));

  // Only the writing thread uses these.
  private FileChannel channel;
  private @Nullable Object fileKey;
  private ByteBuffer unwritten = ByteBuffer.allocate(0);
  private boolean mayEndWithinLine = true;
  private volatile boolean isFailing;

  /** Opens {@code path}, and writes nothing until {@link #start}. */
  public AuditFile(Path path, MeterRegistry meters) throws IOException {
    this.path = path;
    try {
      channel = openFile();
    } catch (IOException e) {
      throw new IOException("--audit-log " + path + " cannot be opened: " + e, e);
    }
    dropCounter = meters.counter("probekv.audit.dropped");
    registerFailureGauge(meters, () -> isFailing ? 1 : 0);
  }

  /** A server without an audit log registers a constant 0, so that every alert has its metric. */
  public static void registerFailureGauge(MeterRegistry meters, Supplier<Number> value) {
    Gauge.builder("probekv.audit.failing", value).register(meters);
  }

  public void start() {
    enqueueEvent(new Event("", "", "server_start", Result.SUCCESS, ""), MAX_QUEUED_EVENTS);
    scheduleTask(this::writeEvents, WRITE_INTERVAL_MS);
    scheduleTask(this::endSecond, 1000);
    scheduleTask(recentActivities::clear, ACTIVITY_INTERVAL_MS);
  }

  private void scheduleTask(Runnable task, long intervalMs) {
    var unused =
        executor.scheduleWithFixedDelay(
            () -> FatalErrors.runOrHalt(task), intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Writes the remaining events, unless the disk stalls. */
  public void stop() {
    enqueueEvent(new Event("", "", "server_stop", Result.SUCCESS, ""), MAX_QUEUED_EVENTS);
    executor.execute(this::endSecond);
    executor.execute(this::writeEvents);
    executor.shutdown();
    try {
      var unused = executor.awaitTermination(STOP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public boolean isFull() {
    return queuedCount.get() >= FULL_EVENT_COUNT;
  }

  /** Returns whether a client without the role admin can cause any number of such events. */
  private static boolean isFloodable(Event event) {
    return event.isActivity()
        || event.name().equals(AuditEvents.LOGIN)
        || event.name().equals(AuditEvents.ACCESS_DENIED);
  }

  @Override
  public void recordEvent(Event event) {
    if (!isFloodable(event)) {
      enqueueEvent(event, MAX_QUEUED_EVENTS);
      return;
    }
    if (event.isActivity() && !isNewActivity(event)) {
      return;
    }
    Event source = toSource(event);
    if (countsBySource.size() >= MAX_TRACKED_SOURCES && !countsBySource.containsKey(source)) {
      source = new Event("", "", event.name(), event.result(), "");
    }
    if (countsBySource.merge(source, 1, Integer::sum) <= MAX_EVENTS_PER_SECOND) {
      enqueueEvent(event, MAX_FLOODABLE_EVENTS);
    }
  }

  private boolean isNewActivity(Event event) {
    Event activity = new Event(event.user(), event.address(), event.name(), event.result(), "");
    return recentActivities.size() < MAX_TRACKED_SOURCES
        ? recentActivities.add(activity)
        : !recentActivities.contains(activity);
  }

  /** The source is a host and a user, but a client that fails to log in can name any user. */
  private static Event toSource(Event event) {
    boolean isAnonymous =
        event.name().equals(AuditEvents.LOGIN) && event.result() != Result.SUCCESS;
    String host = event.address().substring(0, Math.max(0, event.address().lastIndexOf(':')));
    return new Event(isAnonymous ? "" : event.user(), host, event.name(), event.result(), "");
  }

  private void enqueueEvent(Event event, int maxQueuedCount) {
    if (queuedCount.incrementAndGet() > maxQueuedCount) {
      queuedCount.decrementAndGet();
      unreportedDropCount.incrementAndGet();
      dropCounter.increment();
    } else {
      queue.add(
          new Entry(
              System.currentTimeMillis(),
              new Event(
                  sanitizeText(event.user()),
                  event.address(),
                  event.name(),
                  event.result(),
                  sanitizeText(event.detail()))));
    }
  }

  /** An unpaired surrogate, at which strict JSON parsers stop, becomes a question mark. */
  private static String sanitizeText(String text) {
    String truncated = Printable.truncateText(text, MAX_TEXT_LENGTH);
    return new String(truncated.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8)
        + (truncated.length() < text.length() ? "..." : "");
  }

  void endSecond() {
    for (Event source : List.copyOf(countsBySource.keySet())) {
      int excessCount =
          Objects.requireNonNull(countsBySource.remove(source)) - MAX_EVENTS_PER_SECOND;
      if (excessCount > 0) {
        enqueueEvent(
            new Event(
                source.user(),
                source.address(),
                source.name(),
                source.result(),
                excessCount + " further events in the last second"),
            MAX_FLOODABLE_EVENTS);
      }
    }
  }

  /**
   * After a failure it repeats the interrupted line, and the queue takes the new events meanwhile.
   */
  void writeEvents() {
    try {
      if (!fileKeyMatches()) {
        FileChannel rotated = channel;
        channel = openFile();
        rotated.close();
        mayEndWithinLine = true;
      }
      if (mayEndWithinLine) {
        removeIncompleteLine();
        mayEndWithinLine = false;
      }
      writeBuffer();
      unwritten = encodeQueuedEvents();
      writeBuffer();
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("Cannot write the audit log {}: {}", path, e.toString());
      }
      isFailing = true;
      mayEndWithinLine = true;
      rewindToLineStart();
    }
  }

  private void rewindToLineStart() {
    while (unwritten.position() > 0 && unwritten.get(unwritten.position() - 1) != '\n') {
      unwritten.position(unwritten.position() - 1);
    }
  }

  /** A crash or a failed write may have left one, which would make the next line unparseable. */
  private void removeIncompleteLine() throws IOException {
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      return;
    }
    long size;
    ByteBuffer tail = ByteBuffer.allocate(MAX_LINE_BYTES);
    try (FileChannel reader = FileChannel.open(path)) {
      size = reader.size();
      reader.read(tail, Math.max(0, size - MAX_LINE_BYTES));
    }
    String text = new String(tail.array(), 0, tail.position(), StandardCharsets.ISO_8859_1);
    String line = text.substring(text.lastIndexOf('\n') + 1);
    if (line.isEmpty()) {
      return;
    }
    if (line.startsWith(LINE_PREFIX) || LINE_PREFIX.startsWith(line)) {
      try {
        channel.truncate(size - line.length());
        unreportedDropCount.addAndGet(unwritten.hasRemaining() ? 0 : 1);
        return;
      } catch (IOException e) {
        LOG.debug("Cannot truncate the audit log {}, which may be append-only", path, e);
      }
    }
    channel.write(ByteBuffer.wrap(new byte[] {'\n'}));
  }

  private void writeBuffer() throws IOException {
    if (unwritten.hasRemaining()) {
      while (unwritten.hasRemaining()) {
        channel.write(unwritten);
      }
      if (Files.isRegularFile(path)) {
        channel.force(false);
      }
    }
  }

  private boolean fileKeyMatches() throws IOException {
    try {
      return Objects.equals(fileKey, readFileKey());
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private FileChannel openFile() throws IOException {
    FileChannel opened =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.APPEND),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      fileKey = readFileKey();
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    return opened;
  }

  private ByteBuffer encodeQueuedEvents() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    // A counted event may not be in the queue yet.
    for (int count = queuedCount.get(); count > 0 && !queue.isEmpty(); count--) {
      encodeEntry(queue.remove(), output);
      queuedCount.decrementAndGet();
    }
    long dropCount = unreportedDropCount.getAndSet(0);
    if (dropCount > 0) {
      encodeEntry(
          new Entry(
              System.currentTimeMillis(),
              new Event("", "", "events_dropped", Result.FAILURE, dropCount + " events")),
          output);
    }
    return ByteBuffer.wrap(output.toByteArray());
  }

  private static void encodeEntry(Entry entry, ByteArrayOutputStream output) throws IOException {
    Event event = entry.event();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("time", Instant.ofEpochMilli(entry.unixMs()).toString());
      json.writeStringField("user", event.user());
      json.writeStringField("address", event.address());
      json.writeStringField("event", event.name());
      json.writeStringField("result", event.result().name().toLowerCase(Locale.ROOT));
      json.writeStringField("detail", event.detail());
      json.writeEndObject();
    }
    output.write('\n');
  }
}
