package io.probekv.bench.driver;

/** Buffers the writes of one transaction, which are sent with its commit. */
public interface TargetWriter {
  void putBalance(int accountId, long balance);

  /**
   * Adds {@code delta}. The commit fails with {@code CONDITION_FAILED} if the sum is below {@code
   * floor}, which is 0 or {@code Write.NO_FLOOR}.
   */
  void addToBalance(int accountId, long delta, long floor);

  void insertRecord(RecordId recordId, byte[] value);
}
