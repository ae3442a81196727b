package io.probekv.ycsb;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.wire.Codec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * Stores each YCSB record under one key. An update is a transaction that locks, reads and rewrites
 * the record. Properties: {@code probekv.connect} and, for TLS, {@code probekv.credentials}.
 */
public final class ProbeKvBinding extends DB {
  private record Field(String name, byte[] value) {}

  private record Row(List<Field> fields) {}

  private static final Codec<Row> ROW_CODEC = Codec.of(Row.class);

  // YCSB creates one binding per thread. They share a client, so that their requests batch.
  private static ProbeKvClient client;
  private static int bindingCount;

  @Override
  public void init() throws DBException {
    String addresses = getProperties().getProperty("probekv.connect");
    String credentials = getProperties().getProperty("probekv.credentials");
    if (addresses == null) {
      throw new DBException("property probekv.connect (HOST:PORT) is missing");
    }
    synchronized (ProbeKvBinding.class) {
      if (bindingCount == 0) {
        ClientOptions options = ClientOptions.DEFAULT;
        if (credentials != null) {
          options = options.withCredentials(Path.of(credentials));
        }
        client = ProbeKvClient.connect(addresses, options);
      }
      bindingCount++;
    }
  }

  @Override
  public void cleanup() {
    synchronized (ProbeKvBinding.class) {
      if (--bindingCount == 0) {
        client.close();
      }
    }
  }

  @Override
  public Status read(String table, String id, Set<String> names, Map<String, ByteIterator> result) {
    return runOperation(() -> copyFields(client.get(table + ":" + id), names, result));
  }

  /** Keys are hashed to shards, so there is no range scan across records. */
  @Override
  public Status scan(
      String table,
      String startId,
      int recordCount,
      Set<String> names,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }

  @Override
  public Status update(String table, String id, Map<String, ByteIterator> values) {
    // Iterators can be read only once, and the transaction may be retried.
    List<Field> changes = collectFields(values);
    return runOperation(
        () -> client.runTransaction(txn -> updateRow(txn, table + ":" + id, changes)));
  }

  @Override
  public Status insert(String table, String id, Map<String, ByteIterator> values) {
    byte[] row = ROW_CODEC.encode(new Row(collectFields(values)));
    return commitWrite(new Write.Put(Key.of(table + ":" + id), row, 0));
  }

  @Override
  public Status delete(String table, String id) {
    return commitWrite(new Write.Delete(Key.of(table + ":" + id)));
  }

  private static Status copyFields(byte[] row, Set<String> names, Map<String, ByteIterator> result) {
    if (row == null) {
      return Status.NOT_FOUND;
    }
    for (Field field : ROW_CODEC.decode(row).fields()) {
      if (names == null || names.contains(field.name())) {
        result.put(field.name(), new ByteArrayByteIterator(field.value()));
      }
    }
    return Status.OK;
  }

  private static Status updateRow(Transaction txn, String key, List<Field> changes) {
    byte[] row = txn.getForUpdate(key);
    if (row == null) {
      return Status.NOT_FOUND;
    }
    Map<String, Field> fieldsByName = new HashMap<>();
    ROW_CODEC.decode(row).fields().forEach(field -> fieldsByName.put(field.name(), field));
    changes.forEach(field -> fieldsByName.put(field.name(), field));
    txn.put(key, ROW_CODEC.encode(new Row(List.copyOf(fieldsByName.values()))));
    return Status.OK;
  }

  private static List<Field> collectFields(Map<String, ByteIterator> values) {
    List<Field> fields = new ArrayList<>();
    values.forEach((name, value) -> fields.add(new Field(name, value.toArray())));
    return fields;
  }

  private static Status commitWrite(Write write) {
    return runOperation(
        () -> {
          client.write(List.of(write));
          return Status.OK;
        });
  }

  private static Status runOperation(Supplier<Status> operation) {
    try {
      return operation.get();
    } catch (ProbeKvException e) {
      return new Status(e.getCode().name(), "probekv error code");
    }
  }
}
