package io.probekv.bench.postgres;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.RecordId;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** The tables of the schema {@code probekv_bench}. Only one machine may load them, all at once. */
public final class PostgresDataset implements Dataset, AutoCloseable {
  private final Accounts accounts;
  private final PostgresSchema schema;
  private final PostgresSession session;

  public PostgresDataset(String url, Accounts accounts) {
    this.accounts = accounts;
    schema = new PostgresSchema(accounts);
    session = new PostgresSession(url, 0);
  }

  @Override
  public void loadAccounts(int firstId, int endId, LongConsumer progress) {
    if (firstId != 0 || endId != accounts.countAccounts()) {
      throw new IllegalArgumentException(
          "account ids " + firstId + " to " + endId + " are not the whole data set");
    }
    session.executeUpdate(
        "DROP SCHEMA IF EXISTS "
            + PostgresSchema.NAME
            + " CASCADE; CREATE SCHEMA "
            + PostgresSchema.NAME);
    session.executeUpdate(
        "CREATE TABLE "
            + PostgresSchema.RECORD_TABLE
            + " (id bigint PRIMARY KEY, body bytea NOT NULL)");
    for (AccountKind kind : AccountKind.values()) {
      String table = PostgresSchema.getTable(kind);
      session.executeUpdate(
          "CREATE TABLE "
              + table
              + " (id int NOT NULL, balance bigint NOT NULL CHECK (balance >= 0)) WITH (fillfactor = 50)");
      session.executeUpdate(
          "INSERT INTO " + table + " SELECT id, ? FROM generate_series(0, ?) id",
          kind.getInitialBalance(),
          accounts.getCount(kind) * schema.getStride(kind) - 1);
      session.executeUpdate("ALTER TABLE " + table + " ADD PRIMARY KEY (id)");
      session.executeUpdate("VACUUM (FREEZE, ANALYZE) " + table);
      progress.accept(accounts.getCount(kind));
    }
  }

  @Override
  public void loadOldRecords(
      int firstId, int endId, int recordsPerCustomer, LongConsumer progress) {
    session.executeUpdate(
        "INSERT INTO "
            + PostgresSchema.RECORD_TABLE
            + " SELECT id, ? FROM generate_series(?, ?) id",
        new RecordId(0, 0).encodeValue(0),
        (long) firstId * recordsPerCustomer,
        (long) endId * recordsPerCustomer - 1);
    progress.accept((long) (endId - firstId) * recordsPerCustomer);
  }

  @Override
  public long[] readBalances(int firstId, int endId) {
    long[] balances = new long[accounts.countAccounts()];
    Arrays.fill(balances, MISSING_BALANCE);
    for (AccountKind kind : AccountKind.values()) {
      int stride = schema.getStride(kind);
      session.executeQuery(
          rows -> {
            while (rows.next()) {
              balances[accounts.getId(kind, rows.getInt(1) / stride)] = rows.getLong(2);
            }
            return balances;
          },
          "SELECT id, balance FROM "
              + PostgresSchema.getTable(kind)
              + " WHERE id % ? = 0 AND id < ?",
          stride,
          accounts.getCount(kind) * stride);
    }
    return Arrays.copyOfRange(balances, firstId, endId);
  }

  @Override
  public int countRecords(List<RecordId> recordIds) {
    return session.executeQuery(
        rows -> rows.next() ? rows.getInt(1) : 0,
        "SELECT count(*) FROM " + PostgresSchema.RECORD_TABLE + " WHERE id = ANY (?)",
        (Object) recordIds.stream().mapToLong(RecordId::number).toArray());
  }

  @Override
  public void close() {
    session.close();
  }
}
