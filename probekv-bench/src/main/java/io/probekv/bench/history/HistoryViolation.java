package io.probekv.bench.history;

/** A recorded history contradicts a guarantee. The message starts with the name of the anomaly. */
public final class HistoryViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  HistoryViolation(String anomaly, String detail) {
    super(anomaly + ": " + detail);
  }
}
