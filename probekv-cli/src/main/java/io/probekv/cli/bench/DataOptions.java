package io.probekv.cli.bench;

import io.probekv.bench.driver.Accounts;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentType;
import io.probekv.protocol.Limits;
import io.probekv.server.command.OptionChecks;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides of a workload's sizes, skew and shares. */
final class DataOptions {
  @Option(
      names = "--customers",
      paramLabel = "N",
      description = "Customer accounts (payments: 1000000).")
  @Nullable Integer customerCount;

  @Option(
      names = "--merchants",
      paramLabel = "N",
      description = "Merchant accounts (payments: 10000).")
  @Nullable Integer merchantCount;

  @Option(names = "--fee-accounts", paramLabel = "N", description = "Fee accounts (payments: 16).")
  @Nullable Integer feeCount;

  @Option(names = "--wallets", paramLabel = "N", description = "Shared wallets (payments: 200).")
  @Nullable Integer walletCount;

  @Option(
      names = "--skew",
      paramLabel = "X",
      description = "Zipf exponent of merchants; 0 is uniform (payments: 0.99).")
  @Nullable Double skew;

  @Option(
      names = "--shares",
      paramLabel = "TYPE=WEIGHT",
      split = ",",
      description =
          "Weights of checkout, transfer, refund, group_transfer, settlement, balance_read and ordered_transfer. Unlisted types keep the workload's weight.")
  Map<PaymentType, Double> shares = new EnumMap<>(PaymentType.class);

  @Option(
      names = "--old-records",
      paramLabel = "N",
      description = "Old payment records to load per customer (default: 0).")
  int oldRecordsPerCustomer;

  @Option(
      names = "--skip-load",
      description = "Use the accounts of an earlier run, and audit from their current balances.")
  boolean skipLoad;

  PaymentMix createMix(Workload workload) {
    PaymentMix defaults = workload.createDefaultMix();
    Accounts accounts =
        new Accounts(
            resolveCount(
                "--customers", customerCount, defaults.accounts().customerCount(), 2, 200_000_000),
            resolveCount(
                "--merchants", merchantCount, defaults.accounts().merchantCount(), 1, 20_000_000),
            resolveCount("--fee-accounts", feeCount, defaults.accounts().feeCount(), 1, 20_000_000),
            resolveCount(
                "--wallets", walletCount, defaults.accounts().walletCount(), 5, 20_000_000));
    double merchantSkew = Objects.requireNonNullElse(skew, defaults.merchantSkew());
    OptionChecks.requireRange("--skew", merchantSkew, 0, 4);
    OptionChecks.requireRange(
        "--old-records", oldRecordsPerCustomer, 0, Limits.MAX_TRANSACTION_KEYS / 2);
    Map<PaymentType, Double> weights = new EnumMap<>(defaults.shares());
    weights.putAll(shares);
    weights.forEach(
        (type, weight) ->
            OptionChecks.requireRange("--shares " + type.getLabel(), weight, 0, 1_000_000));
    PaymentMix mix =
        new PaymentMix(
            accounts, weights, merchantSkew, defaults.locksAllAccounts(), defaults.api());
    if (!Double.isFinite(mix.computeArrivalsPerPayment())) {
      throw new IllegalArgumentException(
          "--shares needs a positive weight for a type other than balance_read");
    }
    return mix;
  }

  static int resolveCount(
      String option, @Nullable Integer value, int defaultValue, int minimum, int maximum) {
    int count = Objects.requireNonNullElse(value, defaultValue);
    OptionChecks.requireRange(option, count, minimum, maximum);
    return count;
  }
}
