package io.probekv.bench.postgres;

import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.TargetTransaction;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One READ COMMITTED transaction with row locks. Reads block; all writes share the round trip of
 * COMMIT.
 */
final class PostgresAttempt implements TargetTransaction {
  private final PostgresSession session;
  private final PostgresSchema schema;
  private final StringBuilder writeSql = new StringBuilder();
  private final List<Object> writeParameters = new ArrayList<>();
  private final List<Increment> increments = new ArrayList<>();
  private String pendingBeginSql;

  private record Increment(int accountId, long delta) {}

  PostgresAttempt(PostgresSession session, PostgresSchema schema, int lockTimeoutMs) {
    this.session = session;
    this.schema = schema;
    pendingBeginSql =
        lockTimeoutMs == 0 ? "BEGIN;" : "BEGIN; SET LOCAL lock_timeout = " + lockTimeoutMs + ";";
  }

  @Override
  public CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId) {
    // The subquery's snapshot predates a lock wait. The primary key rejects a record that it
    // misses.
    return CompletableFuture.completedFuture(
        session.executeQuery(
            rows ->
                rows.next()
                    ? new FirstRead(rows.getLong(1), rows.getBytes(2))
                    : new FirstRead(Dataset.MISSING_BALANCE, null),
            formatLockSql(
                "balance, (SELECT body FROM " + PostgresSchema.RECORD_TABLE + " WHERE id = ?)",
                accountId),
            recordId.number(),
            schema.getRowId(accountId)));
  }

  @Override
  public CompletableFuture<FirstRead> lockRecord(RecordId recordId) {
    return CompletableFuture.completedFuture(new FirstRead(0, null));
  }

  @Override
  public CompletableFuture<Long> lockBalance(int accountId) {
    return CompletableFuture.completedFuture(
        session.executeQuery(
            PostgresAttempt::readBalance,
            formatLockSql("balance", accountId),
            schema.getRowId(accountId)));
  }

  @Override
  public void putBalance(int accountId, long balance) {
    appendUpdate(accountId, "?", balance);
  }

  /** Every table has the constraint {@code balance >= 0}, which enforces {@code floor}. */
  @Override
  public void addToBalance(int accountId, long delta, long floor) {
    increments.add(new Increment(accountId, delta));
  }

  @Override
  public void insertRecord(RecordId recordId, byte[] value) {
    writeSql.append("INSERT INTO " + PostgresSchema.RECORD_TABLE + " VALUES (?, ?);");
    Collections.addAll(writeParameters, recordId.number(), value);
  }

  void commitWrites(boolean locksFeeFirst) {
    // One global order, with customers first as in a checkout, avoids deadlocks among increments.
    increments.sort(
        Comparator.comparingInt(
            increment ->
                increment.accountId() < schema.accounts().customerCount()
                    ? Integer.MIN_VALUE
                    : locksFeeFirst ? -increment.accountId() : increment.accountId()));
    increments.forEach(
        increment -> appendUpdate(increment.accountId(), "balance + ?", increment.delta()));
    session.executeUpdate(pendingBeginSql + writeSql + "COMMIT", writeParameters.toArray());
  }

  static long readBalance(ResultSet rows) throws SQLException {
    return rows.next() ? rows.getLong(1) : Dataset.MISSING_BALANCE;
  }

  private void appendUpdate(int accountId, String expression, long operand) {
    writeSql
        .append("UPDATE ")
        .append(schema.getTable(accountId))
        .append(" SET balance = ")
        .append(expression)
        .append(" WHERE id = ?;");
    Collections.addAll(writeParameters, operand, schema.getRowId(accountId));
  }

  private String formatLockSql(String columns, int accountId) {
    String sql =
        pendingBeginSql
            + "SELECT "
            + columns
            + " FROM "
            + schema.getTable(accountId)
            + " WHERE id = ? FOR NO KEY UPDATE";
    pendingBeginSql = "";
    return sql;
  }
}
