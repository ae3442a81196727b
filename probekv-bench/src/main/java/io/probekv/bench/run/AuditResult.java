package io.probekv.bench.run;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the audit checked and found.
 *
 * @param payments committed payments, warm-up and search trials included
 * @param feedPayments payments that the change feed delivered, if the workload consumes it
 * @param sampledRecords records of committed payments whose existence was checked
 * @param resolvedOutcomes payments whose outcome was still unknown when the run ended
 * @param examples descriptions of the first violations
 */
public record AuditResult(
    long accounts,
    long payments,
    long feedPayments,
    long sampledRecords,
    long resolvedOutcomes,
    long violations,
    List<String> examples) {
  private static final int MAX_EXAMPLES = 20;

  public boolean hasPassed() {
    return violations == 0;
  }

  public String formatVerdict() {
    return hasPassed() ? "PASS" : "FAIL";
  }

  AuditResult mergeWith(AuditResult other) {
    return new AuditResult(
        accounts + other.accounts,
        payments + other.payments,
        feedPayments + other.feedPayments,
        sampledRecords + other.sampledRecords,
        resolvedOutcomes + other.resolvedOutcomes,
        violations + other.violations,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList());
  }
}
