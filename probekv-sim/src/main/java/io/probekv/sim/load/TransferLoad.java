package io.probekv.sim.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Transfers among a few counters, which stay checkable after earlier ones were lost or partly
 * applied. An unchecked transfer adds 1 to both counters. A checked one moves a multiple of 2^32
 * and writes a receipt, so the high 32 bits of each counter depend on checked transfers alone.
 */
public final class TransferLoad {
  private static final int CHECKED_SHIFT = 32;
  private static final int ACCOUNT_COUNT = 8;
  private static final int CLIENT_COUNT = 6;
  private static final long FLOOR = -100L << CHECKED_SHIFT;
  private static final long TIMEOUT_MS = 60_000;

  private static final class Transfer {
    @Nullable Key receipt;
    int payerIndex;
    int payeeIndex;
    long amount;
    @Nullable Reply reply;
  }

  private final SimCluster cluster;
  private final Simulator simulator;
  private final List<Key> accounts;
  private final List<Transfer> checkedTransfers = new ArrayList<>();
  private long maxIntervalMs = 100;
  private int activeClientCount = CLIENT_COUNT;
  private int acknowledgedCount;
  private boolean isChecking;
  private boolean locksReceipts;
  private boolean isStopped;

  public TransferLoad(SimCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    accounts =
        IntStream.range(0, ACCOUNT_COUNT)
            .mapToObj(index -> Key.of("account:" + index + ":" + simulator.getSeed()))
            .toList();
    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      runClient();
    }
  }

  public void setMaxIntervalMs(long intervalMs) {
    maxIntervalMs = intervalMs;
  }

  /** Checks every transfer that starts from now on. */
  public void startChecking() {
    isChecking = true;
  }

  /** Makes most checked transfers hold an uncontended read lock when they commit their adds. */
  public void startLockingReceipts() {
    locksReceipts = true;
  }

  /** Runs until {@code count} more checked transfers are acknowledged, and then stops the load. */
  public void stopAfterCommits(int count) {
    int expectedCount = acknowledgedCount + count;
    simulator.runUntil(count + " transfers", TIMEOUT_MS, () -> acknowledgedCount >= expectedCount);
    isStopped = true;
    simulator.runUntil("the last replies", TIMEOUT_MS, () -> activeClientCount == 0);
  }

  /** Requires that every member can lock all accounts, and reads what the replies imply. */
  public void checkBalances() {
    List<Key> keys = new ArrayList<>(accounts);
    checkedTransfers.forEach(transfer -> keys.add(transfer.receipt));
    for (SimServer server : cluster.getServers()) {
      if (!cluster.getMap().isRemoved(server.getId())) {
        checkValues(readForUpdate(server, keys), server);
      }
    }
  }

  private List<byte[]> readForUpdate(SimServer server, List<Key> keys) {
    long deadlineMs = simulator.getNowMs() + TIMEOUT_MS;
    while (true) {
      SimConnection connection = server.openConnection(0);
      SimTransaction transaction = connection.beginTransaction();
      Reply read = cluster.awaitReply(transaction.readForUpdate(keys.toArray(Key[]::new)));
      Reply last = read instanceof Reply.Failure ? read : cluster.awaitReply(transaction.commit());
      connection.close();
      if (last instanceof Reply.Ok) {
        return ((TxnReply.Values) read).values();
      }
      assertThat(simulator.getNowMs())
          .as("server %d cannot lock the accounts: %s", server.getId(), last)
          .isLessThan(deadlineMs);
      simulator.runForMs(200);
    }
  }

  private void checkValues(List<byte[]> values, SimServer server) {
    long[] expectedBalances = new long[ACCOUNT_COUNT];
    for (int index = 0; index < checkedTransfers.size(); index++) {
      Transfer transfer = checkedTransfers.get(index);
      boolean isApplied = values.get(ACCOUNT_COUNT + index) != null;
      if (SimTransaction.getErrorCode(requireNonNull(transfer.reply))
          != ErrorCode.OUTCOME_UNKNOWN) {
        assertThat(isApplied)
            .as("server %d finds %s after %s", server.getId(), transfer.receipt, transfer.reply)
            .isEqualTo(transfer.reply instanceof Reply.Ok);
      }
      if (isApplied) {
        expectedBalances[transfer.payerIndex] -= transfer.amount;
        expectedBalances[transfer.payeeIndex] += transfer.amount;
      }
    }
    assertThat(values.stream().limit(ACCOUNT_COUNT).mapToLong(TransferLoad::parseBalance).toArray())
        .as("checked balances through server %d", server.getId())
        .containsExactly(expectedBalances);
  }

  private static long parseBalance(byte[] value) {
    return Decimals.parseLong(value).orElseThrow() >> CHECKED_SHIFT;
  }

  private void runClient() {
    if (isStopped) {
      activeClientCount--;
      return;
    }
    SimConnection connection = SimLoad.openConnection(cluster);
    Consumer<Reply> onFinished =
        reply -> {
          connection.close();
          long backoffMs = reply instanceof Reply.Failure ? 100 : 0;
          simulator.scheduleMs(
              backoffMs + simulator.getRandom().nextLong(maxIntervalMs + 1), this::runClient);
        };
    if (isChecking && simulator.drawBoolean(0.15)) {
      connection.sendRequest(
          new TxnRequest.Get(accounts), onFinished.andThen(TransferLoad::checkSnapshot));
    } else {
      startTransfer(connection, onFinished);
    }
  }

  private static void checkSnapshot(Reply reply) {
    if (reply instanceof TxnReply.Values snapshot) {
      assertThat(snapshot.values().stream().mapToLong(TransferLoad::parseBalance).sum())
          .as("sum of the checked balances in a snapshot")
          .isZero();
    }
  }

  private void startTransfer(SimConnection connection, Consumer<Reply> onFinished) {
    Transfer transfer = new Transfer();
    // The first two accounts get most credits, so that they are striped.
    transfer.payeeIndex =
        simulator.getRandom().nextInt(simulator.drawBoolean(0.7) ? 2 : ACCOUNT_COUNT);
    transfer.payerIndex =
        (transfer.payeeIndex + simulator.getRandom().nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
    Key payer = accounts.get(transfer.payerIndex);
    List<Write> writes = new ArrayList<>();
    Consumer<Reply> onReply = onFinished;
    if (isChecking) {
      transfer.amount = simulator.getRandom().nextInt(1, 10);
      transfer.receipt = Key.of("receipt:" + checkedTransfers.size());
      checkedTransfers.add(transfer);
      writes.add(SimTransaction.createPut(transfer.receipt, "paid"));
      onReply = onFinished.andThen(reply -> recordReply(transfer, reply));
    }
    long credit = isChecking ? transfer.amount << CHECKED_SHIFT : 1;
    long debit = isChecking ? -credit : 1;
    writes.add(new Write.Add(accounts.get(transfer.payeeIndex), credit, Write.NO_FLOOR));
    if (isChecking && locksReceipts && simulator.drawBoolean(0.9)) {
      commitAfterRead(
          connection,
          requireNonNull(transfer.receipt),
          unused -> new Write.Add(payer, debit, Write.NO_FLOOR),
          writes,
          onReply);
    } else if (simulator.drawBoolean(0.3)) {
      commitAfterRead(
          connection, payer, value -> createSumPut(payer, value, debit), writes, onReply);
    } else {
      writes.add(new Write.Add(payer, debit, simulator.drawBoolean(0.3) ? FLOOR : Write.NO_FLOOR));
      connection.sendRequest(new TxnRequest.Commit(1, TxnOptions.DEFAULT, writes), onReply);
    }
  }

  private static Write createSumPut(Key key, byte[] value, long delta) {
    return new Write.Put(
        key, Decimals.formatLong(Decimals.parseLong(value).orElseThrow() + delta), 0);
  }

  private static void commitAfterRead(
      SimConnection connection,
      Key key,
      Function<byte[], Write> createWrite,
      List<Write> writes,
      Consumer<Reply> onReply) {
    connection.sendRequest(
        new TxnRequest.Read(1, TxnOptions.DEFAULT, true, List.of(key)),
        reply -> {
          if (reply instanceof TxnReply.Values read) {
            writes.add(createWrite.apply(read.values().get(0)));
            connection.sendRequest(new TxnRequest.Commit(1, null, writes), onReply);
          } else {
            onReply.accept(reply);
          }
        });
  }

  private void recordReply(Transfer transfer, Reply reply) {
    transfer.reply = reply;
    if (reply instanceof Reply.Ok) {
      acknowledgedCount++;
      SimConnection connection = SimLoad.openConnection(cluster);
      connection.sendRequest(
          new TxnRequest.Get(List.of(transfer.receipt)),
          read -> {
            connection.close();
            if (read instanceof TxnReply.Values values) {
              assertThat(values.values()).as("%s", transfer.receipt).doesNotContainNull();
            }
          });
    }
  }
}
