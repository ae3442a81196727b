import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.probekv.core.auth.*;
import io.probekv.core.txn.context.UserMetrics;
import io.probekv.protocol.*;
import io.probekv.protocol.client.*;
import io.probekv.protocol.feed.*;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.function.IntConsumer;

/** Prints the CPU time that one checkout spends in the guard, the metrics and the feed's filter. */
public class AccessCost {
  static final int COUNT = 4096;
  static long sum;

  public static void main(String[] args) {
    Request[] reads = new Request[COUNT];
    Request[] commits = new Request[COUNT];
    List<FeedEntry> entries = new ArrayList<>();
    for (int i = 0; i < COUNT; i++) {
      Key balance = Key.of("_bench:{customer:" + i * 241 + "}:b");
      Key record =
          Key.of("_bench:{customer:" + i * 241 + "}:p:" + Long.toHexString(i * 7919L << 24));
      List<Write> writes =
          List.of(
              new Write.Put(balance, new byte[7], 0),
              new Write.Put(record, new byte[150], 60_000),
              new Write.Add(Key.of("_bench:{merchant:" + i + "}:b"), 5, Write.NO_FLOOR),
              new Write.Add(Key.of("_bench:{fee:" + i % 16 + "}:b"), 1, Write.NO_FLOOR));
      reads[i] =
          new TxnRequest.Read(
              i, new TxnOptions(false, 0, 0, "checkout"), true, List.of(record, balance));
      commits[i] = new TxnRequest.Commit(i, null, writes);
      entries.add(FeedEntry.ofWrites(i + 1, new TxnId(1, 0, 1, i), writes));
    }
    KeyPatterns patterns = KeyPatterns.parseList("a:*,{*}:refund:*,_bench:{*}:*");
    Map<String, IntConsumer> cases = new LinkedHashMap<>();
    for (String name : List.of("role only", "audit log", "audit log and patterns")) {
      AccessGuard guard =
          new AccessGuard(
              new Grant(
                  "shop",
                  Role.READ_WRITE,
                  "",
                  name.endsWith("patterns") ? patterns : KeyPatterns.ALL,
                  false),
              "",
              name.startsWith("audit") ? event -> sum++ : AuditLog.NONE);
      cases.put(
          name,
          i ->
              sum +=
                  guard.checkRequest(reads[i]) == null && guard.checkRequest(commits[i]) == null
                      ? 0
                      : 1);
    }
    UserMetrics metrics = new UserMetrics(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    byte[] label = "checkout".getBytes(StandardCharsets.UTF_8);
    Reply ok = new Reply.Ok();
    cases.put(
        "metrics",
        i -> metrics.recordAttempt("shop", new String(label, StandardCharsets.UTF_8), ok, i));
    FeedReply.Page page =
        new FeedReply.Page(
            List.of(), entries.get(0).getPosition(), FeedEntry.encodeEntries(entries));
    cases.put(
        "feed with patterns",
        i -> sum += i == 0 ? page.selectKeys(patterns::allows).computeSizeBytes() : 0);
    for (int round = 0; round < 6; round++) {
      cases.forEach(
          (name, checkout) -> {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int i = 0; i < 100 * COUNT; i++) {
              checkout.accept(i % COUNT);
            }
            long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            System.out.printf("%s %d ns; ", name, nanos / (100 * COUNT));
          });
      System.out.println();
    }
  }
}
