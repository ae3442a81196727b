package io.probekv.bench.driver;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.Write;
import java.util.function.Consumer;

/** Converts a payment's changes to the writes of probekv's keys. */
public class KeyWriter implements TargetWriter {
  final Accounts accounts;
  private final Consumer<Write> output;

  public KeyWriter(Accounts accounts, Consumer<Write> output) {
    this.accounts = accounts;
    this.output = output;
  }

  @Override
  public final void putBalance(int accountId, long balance) {
    output.accept(
        new Write.Put(accounts.getBalanceKey(accountId), Decimals.formatLong(balance), 0));
  }

  @Override
  public final void addToBalance(int accountId, long delta, long floor) {
    output.accept(new Write.Add(accounts.getBalanceKey(accountId), delta, floor));
  }

  @Override
  public final void insertRecord(RecordId recordId, byte[] value) {
    output.accept(new Write.Put(accounts.getRecordKey(recordId), value, 0));
  }
}
