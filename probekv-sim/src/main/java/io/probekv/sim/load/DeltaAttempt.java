package io.probekv.sim.load;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.driver.TargetTransaction;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a benchmark transaction. A key stores its account's difference from the initial
 * balance, so no data has to be loaded.
 */
public final class DeltaAttempt implements TargetTransaction {
  private final Accounts accounts;
  private final Function<List<Key>, CompletableFuture<List<byte[]>>> lockKeys;
  private final Consumer<Write> writes;
  private final IntOpenHashSet writtenAccountIds;

  public DeltaAttempt(
      Accounts accounts,
      Function<List<Key>, CompletableFuture<List<byte[]>>> lockKeys,
      Consumer<Write> writes,
      IntOpenHashSet writtenAccountIds) {
    this.accounts = accounts;
    this.lockKeys = lockKeys;
    this.writes = writes;
    this.writtenAccountIds = writtenAccountIds;
  }

  public static long parseBalance(Accounts accounts, int accountId, byte @Nullable [] value) {
    return accounts.getKind(accountId).getInitialBalance()
        + Decimals.parseLong(value).orElseThrow();
  }

  @Override
  public CompletableFuture<FirstRead> lockBalanceAndRecord(int accountId, RecordId recordId) {
    return lockKeys
        .apply(List.of(accounts.getBalanceKey(accountId), accounts.getRecordKey(recordId)))
        .thenApply(
            values ->
                new FirstRead(parseBalance(accounts, accountId, values.get(0)), values.get(1)));
  }

  @Override
  public CompletableFuture<FirstRead> lockRecord(RecordId recordId) {
    return lockKeys
        .apply(List.of(accounts.getRecordKey(recordId)))
        .thenApply(values -> new FirstRead(0, values.get(0)));
  }

  @Override
  public CompletableFuture<Long> lockBalance(int accountId) {
    return lockKeys
        .apply(List.of(accounts.getBalanceKey(accountId)))
        .thenApply(values -> parseBalance(accounts, accountId, values.get(0)));
  }

  @Override
  public void putBalance(int accountId, long balance) {
    writtenAccountIds.add(accountId);
    writes.accept(
        new Write.Put(
            accounts.getBalanceKey(accountId),
            Decimals.formatLong(balance - getInitialBalance(accountId)),
            0));
  }

  @Override
  public void addToBalance(int accountId, long delta, long floor) {
    writtenAccountIds.add(accountId);
    writes.accept(
        new Write.Add(
            accounts.getBalanceKey(accountId),
            delta,
            floor == Write.NO_FLOOR ? floor : floor - getInitialBalance(accountId)));
  }

  @Override
  public void insertRecord(RecordId recordId, byte[] value) {
    writes.accept(new Write.Put(accounts.getRecordKey(recordId), value, 0));
  }

  private long getInitialBalance(int accountId) {
    return accounts.getKind(accountId).getInitialBalance();
  }
}
