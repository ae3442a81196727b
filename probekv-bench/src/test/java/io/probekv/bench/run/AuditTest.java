package io.probekv.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.ProcessUsageSampler;
import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.payments.PaymentApi;
import io.probekv.bench.payments.PaymentFactory;
import io.probekv.bench.payments.PaymentMix;
import io.probekv.bench.payments.PaymentType;
import io.probekv.bench.payments.PaymentWorkload;
import io.probekv.bench.run.InMemoryTarget.Fault;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTest {
  private static final Accounts ACCOUNTS = new Accounts(100, 2_000, 4, 10);
  private static final PaymentMix MIX =
      new PaymentMix(
          ACCOUNTS,
          Arrays.stream(PaymentType.values()).collect(Collectors.toMap(type -> type, type -> 1.0)),
          0.99,
          false);
  private static final PaymentMix IDEMPOTENT_MIX =
      new PaymentMix(ACCOUNTS, MIX.shares(), 0.99, false, PaymentApi.IDEMPOTENT);

  @ParameterizedTest
  @CsvSource({
    "NONE,true",
    "COMMIT_BUT_REPORT_UNKNOWN,true",
    "COMMIT_BUT_REPORT_UNKNOWN,false",
    "ABORT_BUT_REPORT_UNKNOWN,true",
    "ABORT_BUT_REPORT_UNKNOWN,false"
  })
  void passesAndCountsEachPaymentOnceWhenRepliesAreTruthful(Fault fault, boolean retries) {
    InMemoryTarget target = new InMemoryTarget(ACCOUNTS, fault, retries);
    AuditResult result = runAndAudit(target, MIX);
    assertThat(result.examples()).isEmpty();
    assertThat(result.payments()).isGreaterThan(2_000).isEqualTo(target.getRecordCount());
    assertThat(result.resolvedOutcomes() > 0).isEqualTo(!retries);
  }

  @ParameterizedTest
  @CsvSource({
    "LOSE_COMMIT,true,expected",
    "APPLY_ADDS_TWICE,true,''",
    "LOSE_RECORD,true,records are missing",
    "COMMIT_BUT_REPORT_ABORT,true,reported as aborted",
    "COMMIT_BUT_REPORT_ABORT,false,expected",
    "IGNORE_EVERY_FLOOR,true,below the floor"
  })
  void failsWhenTheStoreIsFaulty(Fault fault, boolean retries, String expectedText) {
    AuditResult result = runAndAudit(new InMemoryTarget(ACCOUNTS, fault, retries), MIX);
    assertThat(result.formatVerdict()).isEqualTo("FAIL");
    assertThat(result.examples()).anyMatch(example -> example.contains(expectedText));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void paymentsConserveMoney(boolean locksAllAccounts) {
    InMemoryTarget target = new InMemoryTarget(ACCOUNTS, Fault.NONE, true);
    assertThat(
            runAndAudit(target, new PaymentMix(ACCOUNTS, MIX.shares(), 0, locksAllAccounts))
                .examples())
        .isEmpty();
    long expectedTotal =
        Arrays.stream(AccountKind.values())
            .mapToLong(kind -> kind.getInitialBalance() * ACCOUNTS.getCount(kind))
            .sum();
    assertThat(Arrays.stream(target.readBalances(0, ACCOUNTS.countAccounts())).sum())
        .isEqualTo(expectedTotal);
  }

  @ParameterizedTest
  @CsvSource({
    "COMMIT_BUT_REPORT_UNKNOWN,true,PASS",
    "COMMIT_BUT_REPORT_UNKNOWN,false,PASS",
    "ABORT_BUT_REPORT_UNKNOWN,false,PASS",
    "APPLY_RESENDS_AGAIN,true,FAIL",
    "APPLY_RESENDS_AGAIN,false,FAIL",
    "LOSE_COMMIT,true,FAIL"
  })
  void auditsOneShotPayments(Fault fault, boolean retries, String expectedVerdict) {
    PaymentMix mix =
        new PaymentMix(
            ACCOUNTS,
            Map.of(PaymentType.CHECKOUT, 2.0, PaymentType.REFUND, 1.0),
            0.99,
            false,
            PaymentApi.ONE_SHOT);

    assertThat(runAndAudit(new InMemoryTarget(ACCOUNTS, fault, retries), mix).formatVerdict())
        .isEqualTo(expectedVerdict);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE,true",
    "COMMIT_BUT_REPORT_UNKNOWN,true",
    "COMMIT_BUT_REPORT_UNKNOWN,false",
    "ABORT_BUT_REPORT_UNKNOWN,true",
    "ABORT_BUT_REPORT_UNKNOWN,false"
  })
  void takesUnknownOutcomesFromTheFeedAfterTheirRecordsExpired(Fault fault, boolean retries) {
    AuditResult result = runAndAudit(new InMemoryTarget(ACCOUNTS, fault, retries), IDEMPOTENT_MIX);

    assertThat(result.examples()).isEmpty();
    assertThat(result.payments()).isGreaterThan(2_000).isEqualTo(result.feedPayments());
    assertThat(result.sampledRecords()).isEqualTo(result.payments());
    assertThat(result.resolvedOutcomes() > 0).isEqualTo(!retries);
  }

  @ParameterizedTest
  @CsvSource({
    "LOSE_COMMIT,NONE,payments are not the",
    "LOSE_RECORD,NONE,records are missing",
    "APPLY_RESENDS_AGAIN,NONE,payments are not the",
    "COMMIT_BUT_REPORT_ABORT,NONE,reported as aborted",
    "NONE,LOSE_COMMIT,feed's",
    "NONE,REPEAT_COMMIT,feed's",
    "NONE,LOSE_BALANCE_WRITE,is not one whole payment",
    "NONE,REORDER_COMMIT,is outside the timestamps",
    "NONE,OMIT_TTL,without a TTL",
    "NONE,FAIL_POLL,did not reach the last commit"
  })
  void failsWhenIdempotentPaymentsOrTheirFeedAreFaulty(
      Fault fault, InMemoryFeed.Fault feedFault, String expectedText) {
    AuditResult result =
        runAndAudit(new InMemoryTarget(ACCOUNTS, fault, true, feedFault), IDEMPOTENT_MIX);

    assertThat(result.examples()).anyMatch(example -> example.contains(expectedText));
  }

  private static AuditResult runAndAudit(InMemoryTarget target, PaymentMix mix) {
    target.loadAccounts(0, ACCOUNTS.countAccounts(), count -> {});
    Audit audit =
        new Audit(
            new Environment(
                target,
                target,
                new ProcessUsageSampler(List.of()),
                Fleet.SINGLE_MACHINE,
                line -> {},
                line -> {}),
            ACCOUNTS,
            true);
    Ledger ledger = new Ledger(ACCOUNTS);
    if (mix.api() == PaymentApi.IDEMPOTENT) {
      audit.startFeedConsumer(List.of(target.getFeed()), ledger);
    }
    PaymentWorkload workload =
        new PaymentWorkload(target, new PaymentFactory(mix, 1), ledger, false);
    RunRecorder recorder =
        new RunRecorder(
            new Schedule(0, List.of(new Schedule.Step(1, 1))), System.currentTimeMillis());
    Random random = new Random(1);
    for (int i = 0; i < 5_000; i++) {
      workload.handleArrival(random, System.nanoTime(), recorder).join();
    }
    if (mix.api() == PaymentApi.IDEMPOTENT) {
      target.expireRecords();
    }
    return audit.checkLedger(ledger);
  }
}
