package io.probekv.core.auth;

import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Removes other users' keys from the replies of one session. A reply of a type that is not listed
 * here is replaced by an error.
 */
public final class ReplyFilter {
  /** Stands for a key of another user in a deadlock cycle. */
  private static final Key HIDDEN_KEY = Key.of("(hidden)");

  /** Sends a further request for a scan's page, after the current call has returned. */
  public interface ScanSender {
    void sendScan(long requestId, TxnRequest request);
  }

  private final String user;
  private final KeyPatterns keys;
  private final UserKeyFilter keyFilter;
  private final RandomGenerator random;
  private final ScanSender scanSender;
  private final Map<Long, FilteredScan> scansByRequestId = new HashMap<>();

  ReplyFilter(Grant grant, RandomGenerator random, ScanSender scanSender) {
    this.random = random;
    user = grant.user();
    keys = grant.keys();
    keyFilter = new UserKeyFilter(keys);
    this.scanSender = scanSender;
  }

  public void recordRequest(long requestId, Request request) {
    if (request instanceof TxnRequest.Scan scan) {
      scansByRequestId.put(requestId, new FilteredScan(keyFilter, scan, null, random));
    } else if (request instanceof TxnRequest.LongScan longScan) {
      scansByRequestId.put(
          requestId, new FilteredScan(keyFilter, longScan.scan(), longScan, random));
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
      DeadlockCycle cycle = hideKeys(failure.cycle());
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
      return new InspectReply.Locks(selectAllowed(locks.locks(), LockReport::key));
    }
    if (report instanceof InspectReply.Contention contention) {
      return new InspectReply.Contention(selectAllowed(contention.keys(), ContentionReport::key));
    }
    if (report instanceof InspectReply.SlowAttempts slow) {
      return new InspectReply.SlowAttempts(
          slow.attempts().stream().filter(next -> next.user().equals(user)).toList());
    }
    if (report instanceof InspectReply.LockWaits waits) {
      return new InspectReply.LockWaits(selectAllowed(waits.waits(), LockWaitReport::key));
    }
    if (report instanceof InspectReply.Deadlocks deadlocks) {
      return new InspectReply.Deadlocks(
          deadlocks.deadlocks().stream()
              .filter(
                  next ->
                      !selectAllowed(next.cycle().members(), DeadlockCycle.Member::key).isEmpty())
              .map(
                  next ->
                      new DeadlockReport(
                          next.resolvedAtMs(), next.durationMs(), hideKeys(next.cycle())))
              .toList());
    }
    if (report instanceof InspectReply.Transactions open) {
      return new InspectReply.Transactions(
          open.transactions().stream()
              .filter(
                  next ->
                      next.keys().isEmpty()
                          ? next.user().equals(user)
                          : next.keys().stream().allMatch(keys::allows))
              .toList());
    }
    return createDenial(report);
  }

  private DeadlockCycle hideKeys(DeadlockCycle cycle) {
    return new DeadlockCycle(
        cycle.members().stream()
            .map(
                member ->
                    keys.allows(member.key())
                        ? member
                        : new DeadlockCycle.Member(
                            member.txnId(),
                            "",
                            HIDDEN_KEY,
                            member.mode(),
                            member.heldMode(),
                            member.shardId()))
            .toList(),
        cycle.omittedCount());
  }

  private <T> List<T> selectAllowed(List<T> elements, Function<T, Key> getKey) {
    return elements.stream().filter(element -> keys.allows(getKey.apply(element))).toList();
  }
}
