package io.probekv.sim.oracle;

import io.probekv.sim.oracle.PolicyComparison.Result;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/** Prints a Markdown table with one row for each workload and policy. */
public final class ComparisonTable {
  private static final long DURATION_MS = 10_000;

  private ComparisonTable() {}

  public static void printTable(List<Policy> policies, int seedCount) {
    System.out.println(
        "| Workload | Policy | Commits/s (range) | p99 ms (worst) | Aborts per 1,000 commits | Needless | Messages per commit |");
    System.out.println("|---|---|---|---|---|---|---|");
    for (ComparisonWorkload workload : ComparisonWorkload.values()) {
      policies.parallelStream()
          .map(policy -> measureRow(workload, policy, seedCount))
          .forEachOrdered(System.out::println);
    }
  }

  private static String measureRow(ComparisonWorkload workload, Policy policy, int seedCount) {
    List<Result> results =
        LongStream.range(0, seedCount)
            .mapToObj(seed -> new PolicyComparison(seed, workload, policy).runWorkload(DURATION_MS))
            .toList();
    DoubleSummaryStatistics goodput =
        results.stream().mapToDouble(Result::commitsPerSecond).summaryStatistics();
    DoubleSummaryStatistics p99Ms = results.stream().mapToDouble(Result::p99Ms).summaryStatistics();
    return String.format(
        Locale.ROOT,
        "| %s | %s | %,.0f (%,.0f to %,.0f) | %,.0f (%,.0f) | %,.1f | %,.1f | %,.2f |",
        workload,
        policy,
        goodput.getAverage(),
        goodput.getMin(),
        goodput.getMax(),
        p99Ms.getAverage(),
        p99Ms.getMax(),
        1000 * divideByCommits(results, Result::abortCount),
        1000 * divideByCommits(results, Result::needlessAbortCount),
        divideByCommits(results, Result::messageCount));
  }

  private static double divideByCommits(List<Result> results, ToDoubleFunction<Result> getCount) {
    return results.stream().mapToDouble(getCount).sum()
        / results.stream().mapToDouble(Result::commitCount).sum();
  }
}
