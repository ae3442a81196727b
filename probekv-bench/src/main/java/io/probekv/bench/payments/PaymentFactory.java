package io.probekv.bench.payments;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.RecordId;
import io.probekv.bench.generator.WeightedSampler;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws the payments of a {@link PaymentMix}. Thread-safe. */
public final class PaymentFactory {
  private static final PaymentType[] TYPES = PaymentType.values();
  private static final Set<PaymentType> ONE_SHOT_TYPES =
      EnumSet.of(PaymentType.CHECKOUT, PaymentType.TRANSFER, PaymentType.REFUND);
  private static final int FEE_DIVISOR = 50;
  private final PaymentMix mix;
  private final Accounts accounts;
  private final WeightedSampler typeSampler;
  private final @Nullable WeightedSampler merchantSampler;
  private final AtomicLong nextRecordNumber;

  /**
   * {@code firstRecordNumber} must be far from that of any other process or run on the same data.
   */
  public PaymentFactory(PaymentMix mix, long firstRecordNumber) {
    this.mix = mix;
    accounts = mix.accounts();
    typeSampler = new WeightedSampler(Arrays.stream(TYPES).mapToDouble(mix::getShare).toArray());
    merchantSampler =
        mix.merchantSkew() == 0
            ? null
            : WeightedSampler.createZipf(accounts.merchantCount(), mix.merchantSkew());
    nextRecordNumber = new AtomicLong(firstRecordNumber);
  }

  PaymentType chooseType(RandomGenerator random) {
    return TYPES[typeSampler.sampleIndex(random)];
  }

  public int chooseAccount(AccountKind kind, RandomGenerator random) {
    return accounts.getId(kind, random.nextInt(accounts.getCount(kind)));
  }

  Payment createPayment(PaymentType type, RandomGenerator random) {
    int amount = random.nextInt(100, 1000);
    Payment payment =
        switch (type) {
          case CHECKOUT -> createCheckout(type.getLabel(), amount, random);
          case TRANSFER ->
              createTransfer(
                  type.getLabel(), amount, chooseDistinct(AccountKind.CUSTOMER, 2, random));
          case REFUND -> createRefund(amount, random);
          case GROUP_TRANSFER -> createTransfer(type.getLabel(), amount, chooseWallets(random));
          case SETTLEMENT ->
              createSettlement(type.getLabel(), random.nextInt(accounts.merchantCount()), 2);
          case ORDERED_TRANSFER -> createOrderedTransfer(amount, random);
          case BALANCE_READ ->
              throw new IllegalArgumentException("type " + type + " is not a payment");
        };
    if (mix.locksAllAccounts()) {
      payment.lockedCount = payment.entryCount;
    } else if (mix.api() == PaymentApi.ONE_SHOT && ONE_SHOT_TYPES.contains(type)) {
      payment.lockedCount = 0;
      payment.api = PaymentApi.ONE_SHOT;
    }
    return payment;
  }

  /** Returns a transfer among five wallets whose client holds its locks for {@code stallMs}. */
  public Payment createStalledGroupTransfer(int stallMs, RandomGenerator random) {
    Payment payment =
        createTransfer("stalled_holder", 100, chooseDistinct(AccountKind.WALLET, 5, random));
    payment.stallMs = stallMs;
    return payment;
  }

  /** Returns a checkout whose client waits {@code stallMs} before it commits. */
  public Payment createStalledCheckout(int stallMs, RandomGenerator random) {
    Payment payment = createCheckout("stalled_checkout", 100, random);
    payment.stallMs = stallMs;
    return payment;
  }

  /** Returns a settlement of the top merchant's whole balance. */
  public Payment createSweep() {
    return createSettlement("sweep", 0, 1);
  }

  /** Returns an add that debits the top merchant by {@code amount} with floor 0. */
  public Payment createFloorDebit(long amount) {
    return createPayout("floor_debit", 0, amount);
  }

  private Payment createCheckout(String label, int amount, RandomGenerator random) {
    int merchantCount =
        Math.min(accounts.merchantCount(), random.nextInt(10) == 0 ? random.nextInt(2, 4) : 1);
    int customerId = chooseAccount(AccountKind.CUSTOMER, random);
    Payment payment = createEmptyPayment(label, customerId, amount);
    payment.addEntry(customerId, -merchantCount, -amount / FEE_DIVISOR);
    payment.lockedCount = 1;
    while (payment.entryCount <= merchantCount) {
      payment.addEntry(chooseMerchant(random), 1, 0);
    }
    payment.addEntry(chooseAccount(AccountKind.FEE, random), 0, amount / FEE_DIVISOR);
    return payment;
  }

  private Payment createRefund(int amount, RandomGenerator random) {
    int customerId = chooseAccount(AccountKind.CUSTOMER, random);
    Payment payment = createEmptyPayment(PaymentType.REFUND.getLabel(), customerId, amount);
    payment.addEntry(chooseMerchant(random), -1, 0);
    payment.addEntry(chooseAccount(AccountKind.FEE, random), 0, -amount / FEE_DIVISOR);
    payment.addEntry(customerId, 1, amount / FEE_DIVISOR);
    return payment;
  }

  private Payment createTransfer(String label, int amount, int[] accountIds) {
    Payment payment = createEmptyPayment(label, accountIds[0], amount);
    for (int i = 0; i < accountIds.length; i++) {
      payment.addEntry(accountIds[i], i == 0 ? 1 - accountIds.length : 1, 0);
    }
    payment.lockedCount = accountIds.length;
    return payment;
  }

  private Payment createOrderedTransfer(int amount, RandomGenerator random) {
    int[] walletIds = chooseWallets(random);
    Arrays.sort(walletIds);
    Payment payment = createTransfer(PaymentType.ORDERED_TRANSFER.getLabel(), amount, walletIds);
    payment.rollbackAfterLocks = random.nextInt(5) == 0 ? 1 + random.nextInt(walletIds.length) : 0;
    // One in ten outlasts the detector's 250 ms period, so that repeated probes and shortcuts run
    // too.
    payment.lockTimeoutMs =
        random.nextInt(10) == 0 ? random.nextInt(250, 600) : random.nextInt(5, 50);
    return payment;
  }

  private Payment createSettlement(String label, int merchantIndex, int balanceDivisor) {
    Payment payment = createPayout(label, merchantIndex, 0);
    payment.lockedCount = 1;
    payment.balanceDivisor = balanceDivisor;
    return payment;
  }

  private Payment createPayout(String label, int merchantIndex, long amount) {
    int merchantId = accounts.getId(AccountKind.MERCHANT, merchantIndex);
    Payment payment = createEmptyPayment(label, merchantId, amount);
    payment.addEntry(merchantId, -1, 0);
    payment.addEntry(accounts.getId(AccountKind.PAYOUT, merchantIndex), 1, 0);
    return payment;
  }

  private Payment createEmptyPayment(String label, int payerId, long amount) {
    Payment payment =
        new Payment(label, new RecordId(payerId, nextRecordNumber.getAndIncrement()), amount);
    if (mix.api() == PaymentApi.IDEMPOTENT) {
      payment.api = PaymentApi.IDEMPOTENT;
    }
    return payment;
  }

  private int chooseMerchant(RandomGenerator random) {
    return merchantSampler == null
        ? chooseAccount(AccountKind.MERCHANT, random)
        : accounts.getId(AccountKind.MERCHANT, merchantSampler.sampleIndex(random));
  }

  private int[] chooseWallets(RandomGenerator random) {
    return chooseDistinct(AccountKind.WALLET, random.nextInt(2, 6), random);
  }

  private int[] chooseDistinct(AccountKind kind, int count, RandomGenerator random) {
    IntArrayList accountIds = new IntArrayList(count);
    while (accountIds.size() < count) {
      int accountId = chooseAccount(kind, random);
      if (!accountIds.contains(accountId)) {
        accountIds.add(accountId);
      }
    }
    return accountIds.toIntArray();
  }
}
