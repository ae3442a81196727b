package io.probekv.core.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.LockReport;
import io.probekv.protocol.LockWaitReport;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TransactionReport;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedEntry;
import io.probekv.protocol.feed.FeedFilter;
import io.probekv.protocol.feed.FeedPosition;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import io.probekv.protocol.feed.FeedStatus;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessGuardTest {
  private static final Key OWN = Key.of("own");
  private static final Key SECRET = Key.of("secret");
  private static final TxnId TXN_ID = new TxnId(1, 0, 1, 1);

  private final AccessGuard guard =
      new AccessGuard(
          new Grant("refunds", Role.ADMIN, "", KeyPatterns.parseList("own*"), false),
          "",
          AuditLog.NONE);
  private final ReplyFilter filter =
      guard.createReplyFilter(new Random(1), (requestId, request) -> {});

  @Test
  void directLocksAndTheirGrantsAreChecked() {
    Function<Key, List<Request>> createRequests =
        key ->
            List.of(
                new TxnRequest.TryLock(
                    1, AttemptIdentity.of(TXN_ID, 1, false), "", 1, true, List.of(OWN, key)),
                new TxnRequest.Read(
                    1,
                    null,
                    true,
                    List.of(OWN),
                    List.of(new DirectGrant(1, 1, true, List.of(key)))));

    assertThat(createRequests.apply(OWN)).map(guard::checkRequest).containsOnlyNulls();
    assertThat(createRequests.apply(SECRET))
        .map(guard::checkRequest)
        .allMatch(denial -> denial.contains("key secret"));
  }

  @Test
  void unlistedRequestsAndRepliesAreDenied() {
    assertThat(
            List.of(
                new InspectRequest.GetStatus(),
                new InspectRequest.Kill(TXN_ID),
                new ClusterRequest.Split(1),
                new TxnRequest.RaiseTime(1),
                new ClusterRequest.Feed(0, new FeedRequest.SetRetention(0, true))))
        .map(guard::checkRequest)
        .allMatch(denial -> denial.startsWith("permission denied"));
    assertThat(
            filter.filterReply(
                1, new TxnReply.Page(List.of(new ScanEntry(SECRET, new byte[0], 0)), null, 1)))
        .isInstanceOf(Reply.Failure.class);
  }

  @Test
  void pagesNameTheirKeyFilterAndKeepTheMarkerOfARestore() {
    Key marker = Key.of(WriteMode.RESTORE_MARKER_PREFIX + "1");
    long keyFilterId = new UserKeyFilter(guard.getGrant().keys()).getId();
    List<Key> keys = List.of(SECRET, marker);
    filter.recordRequest(1, new TxnRequest.Scan(1, null, Key.of(""), new byte[0], 10));
    List<ScanEntry> entries = keys.stream().map(key -> new ScanEntry(key, new byte[0], 0)).toList();
    FeedEntry commit =
        FeedEntry.ofWrites(1, TXN_ID, keys.stream().<Write>map(Write.Delete::new).toList());
    FeedReply unfiltered =
        new FeedReply.Result(
            new FeedStatus(1, 1, 0, 0, 1, 0),
            new FeedReply.Page(List.of(commit), FeedPosition.createAfter(1), null));

    var page = (TxnReply.Page) filter.filterReply(1, new TxnReply.Page(entries, null, 1));
    var feed = (ClusterReply.Feed) filter.filterReply(2, new ClusterReply.Feed(unfiltered));

    FeedReply.Result result = (FeedReply.Result) feed.reply();
    assertThat(keyFilterId)
        .isEqualTo(page.keyFilterId())
        .isEqualTo(result.status().keyFilterId())
        .isNotIn(
            ReadScope.NO_KEY_FILTER, new UserKeyFilter(KeyPatterns.parseList("own*,a")).getId());
    assertThat(page.entries()).map(ScanEntry::key).containsExactly(marker);
    assertThat(((FeedEntry.Writes) result.page().listEntries().get(0).decodeContent()).writes())
        .map(Write::key)
        .containsExactly(marker);
  }

  @Test
  void onlyAnUnlimitedAdminWritesAReservedKey() {
    Key marker = Key.of(WriteMode.RESTORE_MARKER_PREFIX + "refund:1");
    Request commit = new TxnRequest.Commit(1, null, List.of(new Write.Delete(marker)));

    assertThat(createGuard(Role.ADMIN, KeyPatterns.ALL).checkRequest(commit)).isNull();
    assertThat(
            List.of(
                createGuard(Role.READ_WRITE, KeyPatterns.ALL),
                createGuard(Role.ADMIN, KeyPatterns.parseList("{*}:refund:*"))))
        .map(other -> other.checkRequest(commit))
        .allMatch(denial -> denial.contains("may write a key that starts with"));
  }

  @Test
  void readOfAUserThatIsNoAdminShortensNoLease() {
    FeedRequest.Read read =
        new FeedRequest.Read(
            7, FeedPosition.createAfter(1), FeedFilter.ALL, 1, false, 5, true, 0, true);
    Function<FeedRequest.Read, List<Request>> createRequests =
        next ->
            List.of(
                new ClusterRequest.Feed(0, next),
                new ClusterRequest.StreamFeed(
                    List.of(new ClusterRequest.StreamFeed.ShardRead(0, next))));
    List<Request> requests = createRequests.apply(read);

    assertThat(requests)
        .map(createGuard(Role.ADMIN, KeyPatterns.ALL)::restrictRequest)
        .isEqualTo(requests);
    assertThat(requests)
        .map(createGuard(Role.READ_ONLY, KeyPatterns.ALL)::restrictRequest)
        .isEqualTo(createRequests.apply(read.withoutSavedTimestamp()));
  }

  private static AccessGuard createGuard(Role role, KeyPatterns keys) {
    return new AccessGuard(new Grant("user", role, "", keys, false), "", AuditLog.NONE);
  }

  @Test
  void reportsOfOwnKeysOmitOtherUsersLabels() {
    List<LockReport.Entry> entries =
        List.of(new LockReport.Entry(TXN_ID, "secret", LockMode.ADD, 0));
    var blocker = new ContentionReport.Blocker("secret", 1, 1, TXN_ID, 1);
    var member = new DeadlockCycle.Member(TXN_ID, "secret", OWN, LockMode.SHARED, LockMode.ADD, 1);

    assertThat(
            List.of(
                new InspectReply.Locks(List.of(new LockReport(1, OWN, 1, 1, entries, entries))),
                new InspectReply.Contention(
                    List.of(new ContentionReport(OWN, 1, 1, 1, 1, 1, 1, List.of(blocker)))),
                new InspectReply.Transactions(
                    List.of(
                        new TransactionReport(
                            TXN_ID, 1, "cards", "", "secret", false, 1, List.of(OWN)))),
                new InspectReply.LockWaits(
                    List.of(new LockWaitReport(TXN_ID, 1, false, OWN, 1, 1, TXN_ID, "secret"))),
                new InspectReply.Deadlocks(
                    List.of(new DeadlockReport(1, 1, new DeadlockCycle(List.of(member, member)))))))
        .allSatisfy(
            report ->
                assertThat(filter.filterReply(1, report).toString())
                    .contains("own")
                    .doesNotContain("secret"));
  }

  @Test
  void pageEndsWithinItsFirstSlotOnlyPastItsDeadline() {
    Key hidden = Key.of("{a}secret");
    byte[] cursor = SlotCursor.ofPosition(hidden.getSlot(), hidden.getBytes());
    Reply page = new TxnReply.Page(List.of(new ScanEntry(hidden, new byte[0], 0)), cursor, 1);
    AtomicBoolean isPastDeadline = new AtomicBoolean();
    filter.recordRequest(
        1, new TxnRequest.Scan(1, null, Key.of("{a}"), new byte[0], 10), isPastDeadline::get);

    assertThat(IntStream.range(0, 100).mapToObj(index -> filter.filterReply(1, page)))
        .containsOnlyNulls();
    isPastDeadline.set(true);
    var lastPage = (TxnReply.Page) filter.filterReply(1, page);
    assertThat(lastPage.entries()).isEmpty();
    assertThat(lastPage.nextCursor()).isEqualTo(cursor);
  }

  @Test
  void reportsOmitOtherKeys() {
    List<Key> keys = List.of(OWN, SECRET);
    DeadlockCycle cycle =
        new DeadlockCycle(
            keys.stream()
                .map(
                    key ->
                        new DeadlockCycle.Member(TXN_ID, "", key, LockMode.SHARED, LockMode.ADD, 1))
                .toList());

    assertThat(
            List.of(
                new InspectReply.Locks(
                    keys.stream()
                        .map(key -> new LockReport(1, key, 0, 0, List.of(), List.of()))
                        .toList()),
                new InspectReply.Contention(
                    keys.stream()
                        .map(key -> new ContentionReport(key, 1, 1, 1, 1, 1, 1, List.of()))
                        .toList()),
                new InspectReply.Transactions(
                    keys.stream()
                        .map(
                            key ->
                                new TransactionReport(
                                    TXN_ID, 1, "", "", "", false, 1, List.of(key)))
                        .toList()),
                new InspectReply.LockWaits(
                    keys.stream()
                        .map(key -> new LockWaitReport(TXN_ID, 1, false, key, 1, 1, null, ""))
                        .toList()),
                new InspectReply.SlowAttempts(
                    Stream.of("refunds", "cards")
                        .map(
                            user ->
                                new SlowAttempt(
                                    TXN_ID,
                                    1,
                                    user,
                                    "",
                                    "",
                                    user.equals("cards") ? "secret" : "own",
                                    null,
                                    0,
                                    0,
                                    0,
                                    0,
                                    0,
                                    0))
                        .toList()),
                new InspectReply.Deadlocks(List.of(new DeadlockReport(1, 1, cycle)))))
        .allSatisfy(
            report ->
                assertThat(filter.filterReply(1, report).toString())
                    .contains("own")
                    .doesNotContain("secret"));
  }
}
