package io.probekv.core.auth;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Removes other users' keys and labels from the replies of one session. A reply of a type that is
 * not listed here is replaced by an error.
 */
public final class ReplyFilter {
  /** Stands for a key of another user in a deadlock cycle. */
  private static final Key HIDDEN_KEY = Key.of("(hidden)");

  /** Shards know no transaction's user, so this stands for every label that they report. */
  private static final String HIDDEN_LABEL = "(hidden)";

  /** Sends a further request for a scan's page, after the current call has returned. */
  public interface ScanSender {
    void sendScan(long requestId, TxnRequest request);
  }

  private final ReportFilter reports;
  private final UserKeyFilter keyFilter;
  private final RandomGenerator random;
  private final ScanSender scanSender;
  private final Map<Long, FilteredScan> scansByRequestId = new HashMap<>();

  ReplyFilter(Grant grant, RandomGenerator random, ScanSender scanSender) {
    this.random = random;
    reports = new ReportFilter(grant.user(), grant.keys());
    keyFilter = new UserKeyFilter(grant.keys());
    this.scanSender = scanSender;
  }

  public void recordRequest(long requestId, Request request) {
    recordRequest(requestId, request, () -> false);
  }

  /** Once {@code isPastDeadline}, the cursor of a scan's page may contain another user's key. */
  public void recordRequest(long requestId, Request request, BooleanSupplier isPastDeadline) {
    if (request instanceof TxnRequest.Scan scan) {
      scansByRequestId.put(
          requestId, new FilteredScan(keyFilter, scan, null, random, isPastDeadline));
    } else if (request instanceof TxnRequest.LongScan longScan) {
      scansByRequestId.put(
          requestId,
          new FilteredScan(keyFilter, longScan.scan(), longScan, random, isPastDeadline));
    }
  }

  /** Returns what the user may see of {@code reply}, or null if the request gets another one. */
  public @Nullable Reply filterReply(long requestId, Reply reply) {
    FilteredScan scan = scansByRequestId.isEmpty() ? null : scansByRequestId.remove(requestId);
    if (scan == null || !(reply instanceof TxnReply.Page page)) {
      return removeKeys(reply);
    }
    TxnReply.Page filtered = scan.addPage(page);
    if (filtered == null) {
      scansByRequestId.put(requestId, scan);
      scanSender.sendScan(requestId, scan.createContinuation(page));
    }
    return filtered;
  }

  private Reply removeKeys(Reply reply) {
    if (hasOnlyRequestedKeys(reply)) {
      return reply;
    }
    if (reply instanceof Reply.Failure failure) {
      if (failure.cycle() == null) {
        return failure;
      }
      DeadlockCycle cycle = redactCycle(failure.cycle(), true);
      return new Reply.Failure(failure.code(), cycle.toString(), failure.age(), cycle);
    }
    if (reply instanceof ClusterReply.Feed feed) {
      return new ClusterReply.Feed(filterFeed(feed.reply()));
    }
    if (reply instanceof ClusterReply.FeedPages push) {
      return new ClusterReply.FeedPages(
          push.pages().stream()
              .map(
                  page ->
                      new ClusterReply.FeedPages.ShardPage(
                          page.firstSlot(), filterFeed(page.reply())))
              .toList(),
          push.isLast());
    }
    return reply instanceof InspectReply report ? filterReport(report) : createDenial(reply);
  }

  private static boolean hasOnlyRequestedKeys(Reply reply) {
    return reply instanceof Reply.Ok
        || reply instanceof TxnReply.Values
        || reply instanceof TxnReply.Locked
        || reply instanceof TxnReply.Pong
        || reply instanceof ClusterReply.CurrentMap
        || reply instanceof ClusterReply.Snapshots
        || reply instanceof InspectReply.Version;
  }

  private static Reply createDenial(Reply reply) {
    return Reply.Failure.of(
        ErrorCode.ERR,
        "permission denied: a user with key patterns cannot receive "
            + reply.getClass().getSimpleName());
  }

  private FeedReply filterFeed(FeedReply reply) {
    if (!(reply instanceof FeedReply.Result result)) {
      return reply;
    }
    return new FeedReply.Result(
        result.status().withScope(result.status().clusterVersion(), keyFilter.getId()),
        result.page() == null ? null : result.page().selectKeys(keyFilter::selectsKey));
  }

  private Reply filterReport(InspectReply report) {
    if (report instanceof InspectReply.Locks locks) {
      return new InspectReply.Locks(
          selectRows(locks.locks(), row -> reports.selectsKey(row.key()), ReplyFilter::redactLock));
    }
    if (report instanceof InspectReply.Contention contention) {
      return new InspectReply.Contention(
          selectRows(
              contention.keys(),
              row -> reports.selectsKey(row.key()),
              row -> row.mergeBlockersAs(HIDDEN_LABEL)));
    }
    if (report instanceof InspectReply.SlowAttempts slow) {
      return new InspectReply.SlowAttempts(
          slow.attempts().stream().filter(reports::selectsAttempt).toList());
    }
    if (report instanceof InspectReply.LockWaits waits) {
      return new InspectReply.LockWaits(
          selectRows(waits.waits(), row -> reports.selectsKey(row.key()), ReplyFilter::redactWait));
    }
    if (report instanceof InspectReply.Deadlocks deadlocks) {
      return new InspectReply.Deadlocks(
          selectRows(
              deadlocks.deadlocks(),
              reports::selectsDeadlock,
              row ->
                  new DeadlockReport(
                      row.resolvedAtMs(), row.durationMs(), redactCycle(row.cycle(), false))));
    }
    if (report instanceof InspectReply.Transactions open) {
      return new InspectReply.Transactions(
          selectRows(open.transactions(), reports::selectsTransaction, this::redactTransaction));
    }
    return createDenial(report);
  }

  private static LockReport redactLock(LockReport lock) {
    UnaryOperator<LockReport.Entry> redact =
        entry -> new LockReport.Entry(entry.txnId(), HIDDEN_LABEL, entry.mode(), entry.waitedMs());
    return new LockReport(
        lock.shardId(),
        lock.key(),
        lock.holderCount(),
        lock.waiterCount(),
        lock.holders().stream().map(redact).toList(),
        lock.waiters().stream().map(redact).toList());
  }

  private static LockWaitReport redactWait(LockWaitReport row) {
    return new LockWaitReport(
        row.txnId(),
        row.waitId(),
        row.isDirect(),
        row.key(),
        row.startMs(),
        row.waitMs(),
        row.holderId(),
        row.holderId() == null ? "" : HIDDEN_LABEL);
  }

  private TransactionReport redactTransaction(TransactionReport row) {
    return row.user().equals(reports.user())
        ? row
        : new TransactionReport(
            row.txnId(),
            row.ageMs(),
            row.user(),
            row.clientAddress(),
            HIDDEN_LABEL,
            row.isCommitting(),
            row.keyCount(),
            row.keys());
  }

  /** Only the victim, which is the first member, keeps its label, and only if it is the user's. */
  private DeadlockCycle redactCycle(DeadlockCycle cycle, boolean isOwnVictim) {
    List<DeadlockCycle.Member> members = new ArrayList<>();
    for (DeadlockCycle.Member member : cycle.members()) {
      members.add(
          new DeadlockCycle.Member(
              member.txnId(),
              isOwnVictim && members.isEmpty() ? member.label() : "",
              reports.selectsKey(member.key()) ? member.key() : HIDDEN_KEY,
              member.mode(),
              member.heldMode(),
              member.shardId()));
    }
    return new DeadlockCycle(members, cycle.omittedCount());
  }

  private static <T> List<T> selectRows(
      List<T> rows, Predicate<T> isSelected, UnaryOperator<T> redact) {
    return rows.stream().filter(isSelected).map(redact).toList();
  }
}
