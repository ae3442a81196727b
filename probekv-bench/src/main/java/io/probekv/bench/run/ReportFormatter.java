package io.probekv.bench.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.probekv.bench.measure.LatencySummary;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.StepResult;
import io.probekv.bench.measure.TimelineEntry;
import io.probekv.protocol.Printable;
import java.time.Instant;
import java.util.Comparator;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Renders reports as text and as JSON. */
public final class ReportFormatter {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private ReportFormatter() {}

  /**
   * Returns one line. The totals are top-level fields and come last, so that a log's tail shows
   * them.
   */
  public static String formatJson(BenchReport report) {
    ObjectNode root = convertToJson(report);
    root.setAll((ObjectNode) root.remove("total"));
    return root.put("audit", report.auditDetails().formatVerdict()).toString();
  }

  public static ObjectNode convertToJson(Record value) {
    return MAPPER.valueToTree(value);
  }

  public static String formatText(BenchReport report) {
    StepResult total = report.total();
    Formatter text = new Formatter(Locale.ROOT);
    text.format("%n%s, seed %d, %d s%n", report.workload(), report.seed(), total.seconds());
    report.steps().forEach(step -> text.format("  %s%n", formatStep(step)));
    formatTypes(total, text);
    total
        .counters()
        .forEach(
            (name, count) -> {
              if (name.contains(".") && !name.startsWith(Metrics.FAILED_TYPE_PREFIX)) {
                text.format("  %-34s %,12d%n", name, count);
              }
            });
    text.format(
        "Committed: %,.0f/s of %,.0f/s offered; %,d declined, %,d failed, %,d deadlocks%n",
        total.committedPerS(), total.rate(), total.declined(), total.failed(), total.deadlocks());
    text.format(
        "Per payment: %.1f us server CPU, %.1f us client CPU, %.1f messages%n",
        total.serverCpuUsPerTxn(), total.clientCpuUsPerTxn(), total.messagesPerTxn());
    report.timeline().stream()
        .max(Comparator.comparingDouble(TimelineEntry::p99Ms))
        .ifPresent(
            worst ->
                text.format(
                    "Worst second: p99 %.1f ms in second %d, which began at %s%n",
                    worst.p99Ms(),
                    worst.second() + 1,
                    Instant.ofEpochMilli(report.startEpochMs()).plusSeconds(worst.second())));
    text.format(
        "SLO (p99 50 ms, p99.9 250 ms, 0.01%% failed): %s%n", total.sloMet() ? "met" : "missed");
    if (total.generatorLimited()) {
      text.format(
          "The load generator was a limit: see generator_delay and feed_lag. Give it more CPUs,"
              + " --client-threads or --generator-threads.%n");
    }
    return text + formatAudit(report.auditDetails());
  }

  private static void formatTypes(StepResult total, Formatter text) {
    text.format(
        "  %-22s %12s %9s %9s %9s %9s %9s%n",
        "latency in ms", "count", "p50", "p99", "p99.9", "max", "failed");
    Map<String, LatencySummary> latencies = new TreeMap<>(total.latency());
    total
        .failedByType()
        .keySet()
        .forEach(name -> latencies.putIfAbsent(name, LatencySummary.EMPTY));
    latencies.forEach(
        (name, latency) ->
            text.format(
                "  %-22s %,12d %9.1f %9.1f %9.1f %9.1f %9s%n",
                name,
                latency.count(),
                latency.p50Ms(),
                latency.p99Ms(),
                latency.p999Ms(),
                latency.maxMs(),
                Objects.toString(total.failedByType().get(name), "")));
  }

  public static String formatAudit(AuditResult audit) {
    Formatter text = new Formatter(Locale.ROOT);
    text.format(
        "Audit: %s (%,d accounts, %,d payments, %,d unknown outcomes resolved, %,d violations)",
        audit.formatVerdict(),
        audit.accounts(),
        audit.payments(),
        audit.resolvedOutcomes(),
        audit.violations());
    if (audit.feedPayments() > 0) {
      text.format("%n  The change feed delivered %,d payments.", audit.feedPayments());
    }
    audit.examples().forEach(example -> text.format("%n  %s", Printable.escapeText(example)));
    return text.toString();
  }

  static String formatStep(StepResult step) {
    return String.format(
        Locale.ROOT,
        "%,9.0f/s offered: SLO %-6s %,9.0f/s committed, p50 %.1f, p99 %.1f, p99.9 %.1f ms, %d failed, %.0f us CPU%s%s",
        step.rate(),
        step.sloMet() ? "met" : "missed",
        step.committedPerS(),
        step.p50Ms(),
        step.p99Ms(),
        step.p999Ms(),
        step.failed(),
        step.serverCpuUsPerTxn(),
        step.counters().containsKey(Metrics.STOPPED_EARLY)
            ? ", stopped after " + step.seconds() + " s"
            : "",
        step.generatorLimited() ? ", GENERATOR LIMITED" : "");
  }
}
