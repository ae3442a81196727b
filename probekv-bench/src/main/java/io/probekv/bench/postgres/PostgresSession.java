package io.probekv.bench.postgres;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * One connection, opened on first use and after a failure. Each call is one round trip. Not
 * thread-safe.
 */
final class PostgresSession implements AutoCloseable {
  private final String url;
  private final int deadlockTimeoutMs;

  /** Bounded by the number of transaction shapes. */
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  private @Nullable Connection connection;

  interface RowsReader<T> {
    T readRows(ResultSet rows) throws SQLException;
  }

  PostgresSession(String url, int deadlockTimeoutMs) {
    this.url = url;
    this.deadlockTimeoutMs = deadlockTimeoutMs;
  }

  /** Executes statements that may commit, so a lost connection is {@code OUTCOME_UNKNOWN}. */
  void executeUpdate(String sql, Object... parameters) {
    try {
      prepareStatement(sql, parameters).execute();
    } catch (SQLException e) {
      throw translateError(e, ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  /** Executes statements, of which exactly one returns rows. */
  <T> T executeQuery(RowsReader<T> reader, String sql, Object... parameters) {
    try {
      PreparedStatement statement = prepareStatement(sql, parameters);
      boolean hasRows = statement.execute();
      while (!hasRows && statement.getUpdateCount() != -1) {
        hasRows = statement.getMoreResults();
      }
      try (ResultSet rows = statement.getResultSet()) {
        return reader.readRows(rows);
      }
    } catch (SQLException e) {
      throw translateError(e, ErrorCode.UNAVAILABLE);
    }
  }

  void rollbackTransaction() {
    try {
      if (connection != null) {
        prepareStatement("ROLLBACK").execute();
      }
    } catch (SQLException e) {
      // Closing the connection also rolls back.
      close();
    }
  }

  @Override
  public void close() {
    Connection closing = connection;
    connection = null;
    statements.clear();
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close the PostgreSQL connection", e);
    }
  }

  private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
    Connection open = connection != null ? connection : openConnection();
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = open.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  private Connection openConnection() throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("prepareThreshold", "1");
    Connection opened = DriverManager.getConnection(url, properties);
    connection = opened;
    // Prevents a cached sequential-scan plan while the payment table is nearly empty.
    prepareStatement(
            "SET enable_seqscan = off"
                + (deadlockTimeoutMs > 0 ? "; SET deadlock_timeout = " + deadlockTimeoutMs : ""))
        .execute();
    return opened;
  }

  private ProbeKvException translateError(SQLException error, ErrorCode lostConnectionCode) {
    String state = Objects.requireNonNullElse(error.getSQLState(), "");
    boolean connectionLost = state.startsWith("08") || state.startsWith("57P");
    if (connectionLost) {
      close();
    }
    ErrorCode code =
        switch (state) {
          case "40P01" -> ErrorCode.DEADLOCK;
          case "55P03" -> ErrorCode.LOCK_TIMEOUT;
          case "23514" -> ErrorCode.CONDITION_FAILED;
          case "23505" -> ErrorCode.DUPLICATE;
          default -> connectionLost ? lostConnectionCode : ErrorCode.ERR;
        };
    return new ProbeKvException(code, "PostgreSQL: " + error.getMessage());
  }
}
