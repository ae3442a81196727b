import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.probekv.client.*;
import io.probekv.protocol.*;
import java.io.*;
import java.net.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Each worker writes its own keys, repeats each request until it has an outcome, and compares every
 * read with its model. Even workers use RESP, and odd ones the Java client. model_check.py sends
 * commands on standard input. Arguments: PORTS SEED WORKERS KEYS_PER_WORKER BYTES_PER_SECOND PROFILE.
 */
public class ModelLoad {
  static final long NEVER = Long.MAX_VALUE / 4;
  static final int ACCOUNT_COUNT = 400;
  static final int[] TTLS_MS = {1, 50, 700, 3000, 8000, 15_000, 25_000, 40_000, 70_000, 150_000};
  static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
  static final AtomicLong VIOLATION_COUNT = new AtomicLong();
  static final long START_NANOS = System.nanoTime();
  static volatile long completedFaultMs, faultStartMs = -1;
  static volatile boolean isWriting = true, isRestored;
  static volatile ProbeKvClient client;
  static int[] ports;
  static String profile;

  static long getTimeMs() { return (System.nanoTime() - START_NANOS) / 1_000_000; }

  static long getFaultMs() {
    long startMs = faultStartMs;
    return completedFaultMs + (startMs < 0 ? 0 : getTimeMs() - startMs + 6000);
  }

  static void addCount(String name, long delta) { COUNTS.computeIfAbsent(name, unused -> new LongAdder()).add(delta); }

  static void reportViolation(String rule, String text) {
    addCount("VIOLATION " + rule, 1);
    if (VIOLATION_COUNT.incrementAndGet() <= 40) System.out.println("VIOLATION " + rule + " at " + getTimeMs() + " ms: " + text);
  }

  static void recordError(Exception error) {
    String text = error instanceof ProbeKvException e ? e.getCode() + " " + e.getMessage() : String.valueOf(error.getMessage());
    text = text.replaceAll("\\b[0-9a-f.-]*[0-9][0-9a-f.-]*\\b", "N");
    addCount("error " + text.substring(0, Math.min(130, text.length())), 1);
  }

  static byte[] encodeText(Object text) { return text instanceof byte[] bytes ? bytes : text.toString().getBytes(ISO_8859_1); }

  static String decodeText(Object bytes) { return new String((byte[]) bytes, ISO_8859_1); }

  static String describeValue(byte[] value) {
    return value == null ? "nil" : value.length + " bytes " + HexFormat.of().formatHex(value, 0, Math.min(12, value.length));
  }

  /** A written value. A negative length means that number is a counter's value, and otherwise it is a seed. */
  static final class Entry {
    long number, minExpiryMs = NEVER, maxExpiryMs = NEVER, faultMs, seenExpiredMs = NEVER, writeMs, ttlMs;
    int length;
    boolean isUnknown, isDeleted;
    Entry previous;

    byte[] createValue() {
      if (isDeleted) return null;
      if (length < 0) return encodeText(number);
      byte[] value = new byte[length];
      new SplittableRandom(number).nextBytes(value);
      return value;
    }

    Entry createSuccessor() {
      Entry entry = new Entry();
      entry.number = number;
      entry.length = length;
      entry.minExpiryMs = minExpiryMs;
      entry.maxExpiryMs = maxExpiryMs;
      entry.faultMs = faultMs;
      return entry;
    }

    @Override public String toString() {
      return describeValue(createValue()) + " written at " + writeMs + " ttl " + ttlMs + (minExpiryMs == NEVER ? "" : " expiry " + minExpiryMs + ".." + maxExpiryMs);
    }
  }

  record Operation(String name, String key, byte[] value, long number) {}

  interface Session {
    void executeOperations(String recordKey, List<Operation> operations) throws IOException;
    List<byte[]> readKeys(List<String> keys) throws IOException;
    List<byte[]> readLockedKeys(List<String> keys) throws IOException;
    void beginSnapshot(String firstKey) throws IOException;
    List<byte[]> readSnapshot(List<String> keys) throws IOException;
    List<Map.Entry<String, byte[]>> scanSnapshot(String prefix, boolean isReverse) throws IOException;
    void endSnapshot();
  }

  static final class JavaSession implements Session {
    Transaction snapshot;

    static List<Key> convertKeys(List<String> keys) { return keys.stream().map(Key::of).toList(); }

    public void executeOperations(String recordKey, List<Operation> list) {
      Operations operations = new Operations();
      for (Operation operation : list) {
        switch (operation.name) {
          case "SET" -> operations.put(operation.key, operation.value);
          case "PSETEX" -> operations.put(operation.key, operation.value, Duration.ofMillis(operation.number));
          case "DEL" -> operations.delete(operation.key);
          default -> operations.add(operation.key, operation.number);
        }
      }
      client.execute(recordKey, operations);
    }

    public List<byte[]> readKeys(List<String> keys) { return client.getAll(convertKeys(keys)); }

    public List<byte[]> readLockedKeys(List<String> keys) { return client.runTransaction(txn -> txn.getAllForUpdate(convertKeys(keys))); }

    public void beginSnapshot(String firstKey) {
      snapshot = client.beginTransaction(TransactionOptions.READ_ONLY);
      snapshot.get(firstKey);
    }

    public List<byte[]> readSnapshot(List<String> keys) { return snapshot.getAll(convertKeys(keys)); }

    public List<Map.Entry<String, byte[]>> scanSnapshot(String prefix, boolean isReverse) {
      List<ScanEntry> entries = new ArrayList<>();
      if (isReverse) entries.addAll(snapshot.scan(prefix, new ScanBounds(null, null, true), 1_000_000));
      else snapshot.scan(prefix, entries::add);
      return entries.stream().map(entry -> Map.entry(decodeText(entry.key().getBytes()), entry.value())).toList();
    }

    public void endSnapshot() {
      if (snapshot != null) snapshot.close();
      snapshot = null;
    }
  }

  @SuppressWarnings("unchecked")
  static final class RespSession implements Session {
    Socket socket;
    DataInputStream input;
    OutputStream output;
    Object token;

    Object callCommand(List<?> words) throws IOException {
      Object reply;
      try {
        if (socket == null) {
          socket = new Socket("127.0.0.1", ports[ThreadLocalRandom.current().nextInt(ports.length)] + 1);
          socket.setSoTimeout(45_000);
          socket.setTcpNoDelay(true);
          input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 65536));
          output = new BufferedOutputStream(socket.getOutputStream(), 65536);
        }
        output.write(encodeText("*" + words.size() + "\r\n"));
        for (Object word : words) {
          byte[] bytes = encodeText(word);
          output.write(encodeText("$" + bytes.length + "\r\n"));
          output.write(bytes);
          output.write(encodeText("\r\n"));
        }
        output.flush();
        reply = readReply();
      } catch (IOException e) {
        if (socket != null) socket.close();
        socket = null;
        throw e;
      }
      if (reply instanceof IOException e) throw e;
      return reply;
    }

    @SuppressWarnings("deprecation")
    Object readReply() throws IOException {
      String line = input.readLine();
      if (line == null || line.length() < 2) throw new EOFException("connection closed");
      if (line.charAt(0) == '-') return new IOException(line.substring(1));
      if (line.charAt(0) == '+' || line.charAt(0) == ':') return line.substring(1);
      int length = Integer.parseInt(line.substring(1));
      if (length < 0) return null;
      if (line.charAt(0) == '$') {
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        input.readShort();
        return bytes;
      }
      List<Object> items = new ArrayList<>();
      while (items.size() < length) items.add(readReply());
      return items;
    }

    List<byte[]> callWithKeys(List<String> keys, Object... head) throws IOException {
      List<Object> words = new ArrayList<>(List.of(head));
      words.addAll(keys);
      return (List<byte[]>) callCommand(words);
    }

    public void executeOperations(String recordKey, List<Operation> operations) throws IOException {
      List<Object> words = new ArrayList<>(List.of("TXN.EXEC", recordKey));
      for (Operation operation : operations) {
        words.addAll(List.of(operation.name, operation.key));
        if (operation.name.equals("PSETEX") || operation.name.equals("ADD")) words.add(operation.number);
        if (operation.value != null) words.add(operation.value);
      }
      if (!"OK".equals(callCommand(words))) throw new EOFException("truncated reply");
    }

    public List<byte[]> readKeys(List<String> keys) throws IOException { return callWithKeys(keys, "MGET"); }

    public List<byte[]> readLockedKeys(List<String> keys) throws IOException {
      List<byte[]> reply = callWithKeys(keys, "TXN.BEGIN", "GETFORUPDATE");
      callCommand(List.of("TXN.COMMIT", reply.get(0)));
      return reply.subList(1, reply.size());
    }

    public void beginSnapshot(String firstKey) throws IOException { token = callWithKeys(List.of(firstKey), "TXN.BEGIN", "READONLY", "GET").get(0); }

    public List<byte[]> readSnapshot(List<String> keys) throws IOException { return callWithKeys(keys, "TXN.GET", token); }

    public List<Map.Entry<String, byte[]>> scanSnapshot(String prefix, boolean isReverse) throws IOException {
      List<Map.Entry<String, byte[]>> entries = new ArrayList<>();
      int pageSize = new int[] {100, 1000, 5000}[ThreadLocalRandom.current().nextInt(3)];
      Object cursor = "0";
      do {
        List<Object> words = new ArrayList<>(List.of("TXN.SCAN", token, prefix, cursor, "COUNT", pageSize));
        if (isReverse) words.add("REVERSE");
        List<Object> reply = (List<Object>) callCommand(words);
        List<byte[]> page = (List<byte[]>) reply.get(1);
        for (int i = 0; i < page.size(); i += 2) entries.add(Map.entry(decodeText(page.get(i)), page.get(i + 1)));
        cursor = reply.get(0);
      } while (!decodeText(cursor).equals("0"));
      return entries;
    }

    public void endSnapshot() {
      try {
        if (token != null) callCommand(List.of("TXN.ROLLBACK", token));
      } catch (IOException e) {
        recordError(e);
      }
      token = null;
    }
  }

  static final class Worker {
    final int id;
    final SplittableRandom random;
    final Entry[] model;
    final BitSet abandonedIndexes = new BitSet();
    final Session session;
    final RespSession plainSession = new RespSession();
    final long bytesPerSecond;
    long sequence, snapshotStartMs, snapshotEndMs, snapshotCloseMs, nextWriteMs, snapshotSequence;
    Entry[] snapshotModel;
    List<Long> snapshotAccounts;

    Worker(int id, long seed, int keyCount, long bytesPerSecond) {
      this.id = id;
      this.bytesPerSecond = bytesPerSecond;
      random = new SplittableRandom(seed * 1000 + id);
      model = new Entry[keyCount];
      session = id % 2 == 0 ? new RespSession() : new JavaSession();
    }

    String getPrefix(boolean isTagged) { return isTagged ? "{t" + id + "}:" : "w" + id + ":"; }

    String getKey(int index) {
      String key = getPrefix(index % 8 == 0) + index + ":";
      int length = index % 997 == 0 ? 4096 : index % 101 == 0 ? 200 + index % 120 : index % 3 == 0 ? index % 70 : 0;
      return key + "k".repeat(Math.max(0, length - key.length()));
    }

    int drawIndex() { return random.nextInt(Math.min(model.length, new int[] {60, 1500, model.length, model.length}[random.nextInt(4)])); }

    int drawLength() {
      int draw = random.nextInt(10_000);
      if (profile.contains("small")) return draw < 9000 ? random.nextInt(40) : random.nextInt(300);
      if (profile.contains("large") && draw < 200) return draw < 30 ? 1 << 20 : 1 + random.nextInt(1 << (10 + draw % 11));
      return draw < 1 ? 1 << 20 : draw < 3 ? random.nextInt(1 << 20) : draw < 40 ? random.nextInt(70_000) : draw < 800 ? random.nextInt(4200) : draw < 5000 ? random.nextInt(300) : random.nextInt(34);
    }

    long drawTtlMs() {
      if (profile.contains("ttls") && random.nextInt(3) == 0) return (long) Math.pow(10, 4 + 6 * random.nextDouble());
      return random.nextInt(10) == 0 ? 3_600_000 : TTLS_MS[random.nextInt(TTLS_MS.length)];
    }

    void writeKeys() throws InterruptedException {
      List<Operation> operations = new ArrayList<>();
      Map<Integer, Entry> changes = new HashMap<>();
      long startMs = getTimeMs(), faultMs = getFaultMs(), byteCount = 0;
      Map<Entry, Long> requiredLifetimes = new HashMap<>();
      for (int remaining = 1 + random.nextInt(random.nextInt(4) == 0 ? 6 : 300); remaining > 0 && byteCount < 3 << 20; remaining--) {
        int index = drawIndex(), draw = random.nextInt(100);
        if (abandonedIndexes.get(index)) continue;
        String key = getKey(index);
        Entry old = changes.getOrDefault(index, model[index]), entry = new Entry();
        boolean isAbsent = old == null || old.isDeleted || old.seenExpiredMs != NEVER && old.seenExpiredMs < startMs - 1000;
        boolean isCounter = !isAbsent && old.length < 0 && (old.ttlMs == 0 || !changes.containsKey(index)) && !requiredLifetimes.containsKey(old) && old.minExpiryMs > startMs + 2000;
        if (draw < 45 && (isAbsent && index % 2 == 0 || isCounter) && (old == null || !old.isUnknown)) {
          long delta = random.nextLong() >> (16 + random.nextInt(48));
          if (isCounter) entry = old.createSuccessor();
          entry.length = -1;
          entry.number += delta;
          if (entry.minExpiryMs != NEVER) requiredLifetimes.put(entry, entry.minExpiryMs);
          operations.add(new Operation("ADD", key, null, delta));
        } else if (draw >= 88) {
          entry.isDeleted = true;
          operations.add(new Operation("DEL", key, null, 0));
        } else {
          entry.length = random.nextInt(5) == 0 ? -1 : drawLength();
          entry.number = random.nextLong() >> (entry.length < 0 ? 4 + random.nextInt(60) : 0);
          entry.ttlMs = random.nextBoolean() ? drawTtlMs() : 0;
          operations.add(new Operation(entry.ttlMs == 0 ? "SET" : "PSETEX", key, entry.createValue(), entry.ttlMs));
        }
        byteCount += key.length() + Math.max(8, entry.length);
        changes.put(index, entry);
      }
      long amount = 1 + random.nextInt(1000);
      operations.add(new Operation("ADD", "account:" + (2 + random.nextInt(ACCOUNT_COUNT - 2)), null, -amount));
      operations.add(new Operation("ADD", "account:" + random.nextInt(2), null, amount));
      operations.add(new Operation("ADD", "sequence:" + id, null, 1));
      while (true) {
        try {
          session.executeOperations("record:" + id + ":" + sequence, operations);
          break;
        } catch (IOException | ProbeKvException e) {
          recordError(e);
          String text = e instanceof ProbeKvException failure ? failure.getCode().toString() : String.valueOf(e.getMessage());
          if (text.matches("(CONDITION_FAILED|IDEMPOTENCY_MISMATCH|ERR).*")) {
            reportViolation("UNEXPECTED_ERROR", "worker " + id + ": " + e);
            if (text.startsWith("ERR")) Thread.sleep(1000);
            else { sequence++; failedCount++; return; }
          }
          Thread.sleep(200);
        }
      }
      sequence++;
      long endMs = getTimeMs();
      changes.forEach((index, entry) -> {
        if (entry.ttlMs > 0) setLifetime(entry, startMs, endMs, faultMs);
        entry.isUnknown = requiredLifetimes.getOrDefault(entry, NEVER) < endMs + 300;
        replaceEntry(index, entry);
      });
      addCount("commits", 1);
      addCount("writes", operations.size());
      addCount("written bytes", byteCount);
      nextWriteMs = Math.max(nextWriteMs, endMs - 1000) + byteCount * 1000 / bytesPerSecond;
    }

    long failedCount;

    void setLifetime(Entry entry, long startMs, long endMs, long faultMs) {
      entry.minExpiryMs = startMs + entry.ttlMs;
      entry.maxExpiryMs = endMs + entry.ttlMs;
      entry.faultMs = faultMs;
    }

    void replaceEntry(int index, Entry entry) {
      entry.writeMs = getTimeMs();
      entry.previous = model[index];
      if (entry.previous != null) entry.previous.previous = null;
      model[index] = entry;
    }

    /** A failed plain command may apply later, so its key is never used again. */
    void changeLifetime() {
      int index = drawIndex();
      Entry old = model[index];
      if (old == null || old.isDeleted || old.isUnknown || abandonedIndexes.get(index) || old.minExpiryMs < getTimeMs() + 1000) return;
      Entry entry = old.createSuccessor();
      entry.ttlMs = random.nextInt(4) == 0 ? 0 : drawTtlMs();
      entry.minExpiryMs = entry.maxExpiryMs = NEVER;
      long startMs = getTimeMs(), faultMs = getFaultMs();
      try {
        List<Object> words = entry.ttlMs == 0 ? List.of("PERSIST", getKey(index)) : List.of("PEXPIRE", getKey(index), entry.ttlMs);
        plainSession.callCommand(words);
        if (entry.ttlMs > 0) setLifetime(entry, startMs, getTimeMs(), faultMs);
        entry.isUnknown = old.minExpiryMs < getTimeMs() + 300;
        addCount("lifetime changes", 1);
      } catch (IOException e) {
        recordError(e);
        entry.isUnknown = true;
        abandonedIndexes.set(index);
      }
      replaceEntry(index, entry);
    }

    void checkValue(String kind, int index, Entry entry, byte[] actual, long startMs, long endMs) {
      if (entry != null && entry.isUnknown) return;
      addCount(kind + " keys", 1);
      byte[] expected = entry == null ? null : entry.createValue();
      String rule = null;
      if (actual == null && expected != null) {
        if (endMs + 20 < entry.minExpiryMs) rule = entry.minExpiryMs == NEVER ? "LOST" : "EARLY_EXPIRY";
        else {
          entry.seenExpiredMs = Math.min(entry.seenExpiredMs, endMs);
          addCount("expired keys", 1);
        }
      } else if (!Arrays.equals(expected, actual)) rule = "WRONG_VALUE";
      else if (actual != null && !isRestored && entry.seenExpiredMs + 200 < startMs) rule = "REAPPEARED";
      else if (actual != null && !isRestored && entry.maxExpiryMs + 3000 + getFaultMs() - entry.faultMs + (entry.faultMs > completedFaultMs ? 60_000 : 0) + 30_000 < startMs) rule = "LATE_EXPIRY";
      if (rule != null) {
        reportViolation(rule, kind + " " + startMs + ".." + endMs + " of worker " + id + " index " + index + " returned " + describeValue(actual) + ", expected " + entry + ", previous " + (entry == null ? null : entry.previous));
      }
    }

    void checkKeys(String kind, List<Integer> indexes) throws IOException {
      List<String> keys = new ArrayList<>(indexes.stream().map(this::getKey).toList());
      keys.add("sequence:" + id);
      long startMs = getTimeMs();
      boolean isSnapshot = kind.equals("snapshot");
      List<byte[]> values = isSnapshot ? session.readSnapshot(keys) : kind.equals("locked") ? session.readLockedKeys(keys) : session.readKeys(keys);
      long endMs = getTimeMs(), expectedSequence = isSnapshot ? snapshotSequence : sequence - failedCount;
      for (int i = 0; i < indexes.size(); i++) {
        int index = indexes.get(i);
        checkValue(kind, index, (isSnapshot ? snapshotModel : model)[index], values.get(i), isSnapshot ? snapshotStartMs : startMs, isSnapshot ? snapshotEndMs + 200 : endMs);
      }
      long actualSequence = parseCounter(values.get(indexes.size()));
      if (actualSequence != expectedSequence) reportViolation("SEQUENCE", kind + " of worker " + id + " returned " + actualSequence + ", expected " + expectedSequence);
    }

    static long parseCounter(byte[] value) { return value == null ? 0 : Long.parseLong(decodeText(value)); }

    void checkScan(boolean isTagged) throws IOException {
      boolean isReverse = isTagged && random.nextBoolean();
      Map<Integer, byte[]> values = new HashMap<>();
      String previousKey = null;
      for (var entry : session.scanSnapshot(isTagged || profile.contains("prefixes") ? getPrefix(isTagged) : "", isReverse)) {
        if (!entry.getKey().startsWith(getPrefix(isTagged))) continue;
        int index = Integer.parseInt(entry.getKey().split(":")[1]);
        boolean isOrdered = !isTagged || previousKey == null || entry.getKey().compareTo(previousKey) < 0 == isReverse;
        if (values.put(index, entry.getValue()) != null || !isOrdered || !entry.getKey().equals(getKey(index))) reportViolation("SCAN_KEYS", "worker " + id + " index " + index);
        previousKey = entry.getKey();
      }
      for (int index = 0; index < model.length; index++) {
        if (index % 8 == 0 == isTagged) checkValue("scan", index, snapshotModel[index], values.get(index), snapshotStartMs, snapshotEndMs + 200);
      }
      addCount("scans", 1);
    }

    void checkAccounts(boolean isSnapshot, boolean isScan) throws IOException {
      List<String> keys = new ArrayList<>();
      for (int i = 0; i < ACCOUNT_COUNT; i++) keys.add("account:" + i);
      List<byte[]> values;
      if (isScan) {
        Map<String, byte[]> scanned = new HashMap<>();
        session.scanSnapshot("account:", false).forEach(entry -> scanned.put(entry.getKey(), entry.getValue()));
        values = keys.stream().map(scanned::get).toList();
      } else values = isSnapshot ? session.readSnapshot(keys) : session.readKeys(keys);
      List<Long> balances = values.stream().map(Worker::parseCounter).toList();
      long sum = balances.stream().mapToLong(Long::longValue).sum();
      if (sum != 0) reportViolation("ACCOUNT_SUM", "sum " + sum + " isSnapshot " + isSnapshot + " isScan " + isScan);
      if (isSnapshot && snapshotAccounts != null && !snapshotAccounts.equals(balances)) reportViolation("REPEATABLE", "worker " + id);
      if (isSnapshot) snapshotAccounts = balances;
      addCount("account sums", 1);
    }

    List<Integer> drawIndexes() {
      Set<Integer> indexes = new LinkedHashSet<>();
      for (int i = 1 + random.nextInt(profile.contains("large") ? 40 : 200); i > 0; i--) indexes.add(drawIndex());
      return List.copyOf(indexes);
    }

    /** A write precedes each snapshot, so that its first read orders it after all of this worker's changes. */
    void beginSnapshot() throws IOException {
      snapshotStartMs = getTimeMs();
      session.beginSnapshot("sequence:" + id);
      snapshotEndMs = getTimeMs();
      snapshotCloseMs = snapshotEndMs + new int[] {300, 1500, 5000, 25_000}[random.nextInt(4)];
      snapshotModel = model.clone();
      snapshotSequence = sequence - failedCount;
      snapshotAccounts = null;
    }

    void endSnapshot() {
      snapshotModel = null;
      session.endSnapshot();
    }

    void runStep() throws InterruptedException {
      boolean isSnapshotCall = false;
      try {
        int draw = random.nextInt(100);
        if (draw < 45) {
          if (getTimeMs() < nextWriteMs) { Thread.sleep(40); return; }
          writeKeys();
          if (snapshotModel != null && getTimeMs() > snapshotCloseMs) endSnapshot();
          isSnapshotCall = true;
          if (snapshotModel == null && random.nextInt(3) == 0) beginSnapshot();
        } else if (draw < 60) changeLifetime();
        else if (draw < 74) checkKeys("read", drawIndexes());
        else if (draw < 79) checkKeys("locked", drawIndexes());
        else if (draw < 81) checkAccounts(false, false);
        else if (snapshotModel != null) {
          isSnapshotCall = true;
          if (draw < 96) checkKeys("snapshot", drawIndexes());
          else if (draw < 99) checkAccounts(true, profile.contains("prefixes") && random.nextInt(20) == 0);
          else if (random.nextInt(3) == 0) checkScan(id > 1 || random.nextInt(4) != 0);
        }
      } catch (IOException | ProbeKvException e) {
        recordError(e);
        if (isSnapshotCall) endSnapshot();
        Thread.sleep(50);
      }
    }

    void verifyAll() throws InterruptedException {
      for (int start = 0, failureCount = 0, batchSize = profile.contains("large") ? 100 : 1000; start < model.length + 2 * batchSize; ) {
        try {
          if (start < model.length) checkKeys("final", java.util.stream.IntStream.range(start, Math.min(model.length, start + batchSize)).boxed().toList());
          else {
            endSnapshot();
            Thread.sleep(300);
            beginSnapshot();
            checkScan(id > 1 || start < model.length + batchSize);
            checkAccounts(true, false);
            endSnapshot();
          }
          start += batchSize;
        } catch (IOException | ProbeKvException e) {
          recordError(e);
          if (++failureCount == 40) { reportViolation("UNREADABLE", "worker " + id + ": " + e); return; }
          Thread.sleep(500);
        }
      }
    }
  }

  interface WorkerTask { void runOn(Worker worker) throws InterruptedException; }

  static List<Thread> startThreads(List<Worker> workers, WorkerTask task) {
    List<Thread> threads = workers.stream().map(worker -> new Thread(() -> {
      try {
        task.runOn(worker);
      } catch (Throwable e) {
        e.printStackTrace();
        reportViolation("EXCEPTION", e.toString());
      }
    })).toList();
    threads.forEach(Thread::start);
    return threads;
  }

  public static void main(String[] arguments) throws Exception {
    ports = Arrays.stream(arguments[0].split(",")).mapToInt(Integer::parseInt).toArray();
    String addresses = "127.0.0.1:" + arguments[0].replace(",", ",127.0.0.1:");
    profile = arguments[5];
    client = ProbeKvClient.connect(addresses);
    int workerCount = Integer.parseInt(arguments[2]);
    List<Worker> workers = new ArrayList<>();
    for (int id = 0; id < workerCount; id++) workers.add(new Worker(id, Long.parseLong(arguments[1]), Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]) / workerCount));
    List<Thread> threads = startThreads(workers, worker -> { while (isWriting) worker.runStep(); });
    System.out.println("DONE");
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in));
    for (String command; (command = commands.readLine()) != null; ) {
      switch (command) {
        case "begin fault" -> faultStartMs = getTimeMs();
        case "end fault" -> { completedFaultMs = getFaultMs(); faultStartMs = -1; }
        case "stop" -> { isWriting = false; for (Thread thread : threads) thread.join(); }
        case "restored" -> { isRestored = true; client.close(); client = ProbeKvClient.connect(addresses); }
        case "verify" -> { for (Thread thread : startThreads(workers, Worker::verifyAll)) thread.join(); }
        case "report" -> COUNTS.forEach((name, count) -> System.out.println(count + " " + name));
        default -> {}
      }
      System.out.println("DONE " + VIOLATION_COUNT + " violations, " + COUNTS.get("commits") + " commits, " + COUNTS.get("written bytes") + " bytes at " + getTimeMs() + " ms");
    }
    System.exit(0);
  }
}
