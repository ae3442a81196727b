package io.probekv.core.txn.context;

import io.probekv.core.flow.FlowSettings;
import io.probekv.core.flow.PeerHealth;
import io.probekv.core.flow.PrepareLimit;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.runtime.Interval;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardBroadcast;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * A coordinator's knowledge of which shards answer. It searches for the leader of an unresponsive
 * shard with one small message per replica, however many calls wait for it.
 */
public final class ShardLinks {
  // This server is not partitioned if at least this many shards answered in the last period, and
  // this
  // many for each suspected one.
  private static final int MIN_ANSWERED_SHARD_COUNT = 32;
  private static final int ANSWERED_SHARDS_PER_SUSPECTED = 4;
  private static final long ANSWER_PERIOD_MS = 400;

  /** Well below the age of a shard's floor, which a start timestamp must not fall behind. */
  private static final long MAX_CLOCK_AGE_MS = 5000;

  private static final long MAX_REPLY_GAP_MS = 275;
  private static final long LIVENESS_CHECK_PERIOD_MS = 25;
  private static final long DISK_FULL_RETRY_MS = 1000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A coordinator of a large cluster calls each server about once a second. */
  private static final long DELAY_REPORT_LIFETIME_MS = 5000;

  /** The queueing delay in one server's latest answer. */
  private static final class DelayReport {
    long delayMicros;
    long expiryMs;
  }

  /** What is known of one shard. */
  public final class Link {
    private final PrepareLimit prepareLimit = new PrepareLimit(settings);

    /**
     * The sequence numbers of the latest call that was sent, and of the latest that was answered.
     */
    private long sentSequence;

    private long answeredSequence;

    private final int shardId;
    private final PeerHealth health = new PeerHealth();

    /** Has an unanswered request from the leader's report of a backlog until that of its end. */
    private final PeerHealth backlog = new PeerHealth();

    private long checkBackoffMs;
    private long answeredMs = NEVER;
    private long diskFullUntilMs;
    private int reporterId;

    /** That of {@link #reporterId}. */
    private DelayReport report = new DelayReport();

    private long newLeaderUntilMs;

    private Link(int shardId) {
      this.shardId = shardId;
    }

    public long allocateSequence() {
      return ++sentSequence;
    }

    public void recordAnsweredSequence(long sequence) {
      answeredSequence = Math.max(answeredSequence, sequence);
    }

    public boolean hasAnsweredAfter(long sequence) {
      return answeredSequence > sequence;
    }

    public void addPendingPrepares(int delta) {
      prepareLimit.addPending(delta, runningMs);
    }

    /** The longer the queueing delays, the later a missing answer counts as a failure. */
    public void recordCall() {
      if (!health.hasUnansweredRequest()) {
        health.recordRequest(getTimeoutExtensionMs(), runningMs);
      }
    }

    /** Returns how much this server's or the leader's queueing may delay an answer. */
    long getTimeoutExtensionMs() {
      DelayReport latest = reportsByServer.get(router.getLeader(shardId));
      long reportedMicros = latest == null || runningMs >= latest.expiryMs ? 0 : latest.delayMicros;
      return Math.max(loop.getTimeoutExtensionMs(), Loop.computeTimeoutExtensionMs(reportedMicros));
    }

    /** Returns how much longer to wait before repeating a call or a search. */
    public long getBackoffMs() {
      return Math.max(getTimeoutExtensionMs(), loop.getRepairBackoffMs());
    }

    /** Returns how much later than usual the shard's next report of a queued call is due. */
    public long getCheckBackoffMs() {
      return checkBackoffMs;
    }

    public void setCheckBackoffMs(long backoffMs) {
      checkBackoffMs = backoffMs;
    }

    public void recordAnswer() {
      health.recordAnswer();
      answeredMs = runningMs;
    }

    /** Takes the queueing delay of the shard's loop on {@code serverId}. */
    public void recordDelay(int serverId, long reportedMicros) {
      if (reporterId != serverId) {
        newLeaderUntilMs = reporterId == 0 ? 0 : runningMs + settings.maxBurstMs();
        reporterId = serverId;
        report = reportsByServer.computeIfAbsent(serverId, unused -> new DelayReport());
      }
      report.delayMicros = reportedMicros;
      report.expiryMs = runningMs + DELAY_REPORT_LIFETIME_MS;
      prepareLimit.recordDelay(reportedMicros, runningMs);
    }

    /** Searches for the leader now, unless a search has just been sent. */
    public void findLeader() {
      recordCall();
      health.expediteProbe(runningMs);
      sendDueSearch();
    }

    /**
     * Returns whether the shard has answered too recently to have been silent for long. If not, it
     * may ask the leader, so that a later call returns true.
     */
    public boolean checkResponsive() {
      if (runningMs - answeredMs <= MAX_REPLY_GAP_MS) {
        return true;
      }
      int leaderId = router.getLeader(shardId);
      if (leaderId != 0 && !isSuspected() && livenessCheckInterval.tryStart(runningMs)) {
        loop.send(leaderId, new ShardMessage.FindLeader(shardId, loop.getLoopIndex()));
      }
      return false;
    }

    /** Returns whether the leader's last word is that it must get no prepare. */
    public boolean isBacklogged() {
      return backlog.hasUnansweredRequest();
    }

    /** Returns whether commits have waited for the backlog's end long enough to be refused. */
    public boolean hasLastingBacklog() {
      return backlog.isUnavailable(runningMs);
    }

    public boolean isDiskFull() {
      return runningMs < diskFullUntilMs;
    }

    public boolean isSuspected() {
      return health.isSuspected(runningMs);
    }

    public boolean isUnavailable() {
      return health.isUnavailable(runningMs);
    }

    /**
     * Most of a shard's clients come to its leader's server, and in a large cluster to any loop
     * there. So those loops share a least limit of their own. The start rate protects this loop's
     * own shards.
     */
    public boolean refusesPrepare() {
      int serverCount = router.getClusterMap().servers().size();
      if (!prepareLimit.isReached(serverCount * loop.getLoopCount())) {
        return false;
      }
      return router.getLeader(shardId) != loop.getServerId()
          || (shardId % loop.getLoopCount() != loop.getLoopIndex()
              && prepareLimit.isReached(loop.getLoopCount()));
    }

    /** Returns whether a recent leader change explains a backlog. */
    public boolean hasNewLeader() {
      return runningMs < newLeaderUntilMs
          || (reporterId != 0 && reporterId != router.getLeader(shardId));
    }

    private void checkLeaderServer() {
      if (loop.getPeerMonitor().isUnresponsive(router.getLeader(shardId))) {
        health.recordServerFailure(runningMs);
      }
    }

    private void tick() {
      if (isBacklogged()) {
        prepareLimit.recordBacklog(runningMs);
      }
      if (backlog.isProbeDue(runningMs)
          && backlog.tryStartProbe(
              router.getClusterMap().servers().size(), loop.getRepairBackoffMs(), runningMs)) {
        findLeader();
      }
      sendDueSearch();
    }

    private void sendDueSearch() {
      if (health.isProbeDue(runningMs)
          && health.tryStartProbe(
              router.getClusterMap().servers().size(), getBackoffMs(), runningMs)) {
        ShardBroadcast.sendToReplicas(
            loop, router, new ShardMessage.FindLeader(shardId, loop.getLoopIndex()));
      }
    }
  }

  private final Loop loop;
  private final ShardRouter router;
  private final HybridClock clock;
  private final FlowSettings settings;
  private final Int2ObjectOpenHashMap<Link> linksByShard = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<DelayReport> reportsByServer = new Int2ObjectOpenHashMap<>();
  private final Interval answerInterval = new Interval(ANSWER_PERIOD_MS);
  private final Interval livenessCheckInterval = new Interval(LIVENESS_CHECK_PERIOD_MS);
  private boolean mayBePartitioned = true;
  private long runningMs;
  private long failoverUntilMs;
  private long clockObservedMs = NEVER;

  public ShardLinks(Loop loop, ShardRouter router, HybridClock clock, FlowSettings settings) {
    this.settings = settings;
    this.loop = loop;
    this.router = router;
    this.clock = clock;
  }

  /**
   * Returns a time that advances only with ticks, so that a pause of this server is not taken for a
   * shard's failure.
   */
  public long getRunningMs() {
    return runningMs;
  }

  public Link getLink(int shardId) {
    Link link = linksByShard.get(shardId);
    if (link == null) {
      link = new Link(shardId);
      linksByShard.put(shardId, link);
    }
    return link;
  }

  /** Returns whether this server's own network may be the cause of a missing answer. */
  public boolean mayBePartitioned() {
    return mayBePartitioned;
  }

  /** Notes that a shard did not answer, which explains a large burst. */
  public void recordFailover() {
    failoverUntilMs = loop.getMonotonicMs() + settings.maxBurstMs();
  }

  public boolean hasRecentFailover() {
    return loop.getMonotonicMs() < failoverUntilMs;
  }

  public void observeShardClock(long timestamp) {
    clock.observeTimestamp(timestamp);
    clockObservedMs = loop.getMonotonicMs();
  }

  /**
   * Returns whether the clock has recently followed a shard's, whatever this server's wall clock
   * says.
   */
  public boolean isClockCurrent() {
    return loop.getMonotonicMs() - clockObservedMs < MAX_CLOCK_AGE_MS;
  }

  /** Returns whether {@code message} may let waiting transactions continue. */
  public boolean handleLocation(int senderId, CoordinatorMessage.ShardLocation message) {
    int shardId = message.shardId();
    Link link = getLink(shardId);
    // The replicas' detectors may be faster than this loop's.
    boolean hasAwaitedElection =
        message.location() == CoordinatorMessage.Location.LEADER
            && router.getLeader(shardId) != senderId
            && link.health.isAnswerLate(runningMs);
    if (hasAwaitedElection) {
      loop.getPeerMonitor().recordDeposedLeader(router.getLeader(shardId));
    }
    if (link.isSuspected() || hasAwaitedElection) {
      recordFailover();
    }
    boolean enablesProgress = !isClockCurrent();
    observeShardClock(message.timestamp());
    switch (message.location()) {
      case LEADER -> {
        enablesProgress |= link.isSuspected() || router.getLeader(shardId) != senderId;
        router.recordLeader(shardId, senderId);
        link.recordAnswer();
        if (message.isBacklogged()) {
          link.backlog.recordRequest(0, runningMs);
        } else if (link.isBacklogged()) {
          link.backlog.recordAnswer();
          recordFailover();
          enablesProgress = true;
        }
      }
      case FOLLOWER -> {
        // The hint may be stale, or name a server that the map lacks, so the server itself is
        // asked.
        if (message.leaderId() != 0
            && message.leaderId() != senderId
            && message.leaderId() != router.getLeader(shardId)) {
          loop.send(message.leaderId(), new ShardMessage.FindLeader(shardId, loop.getLoopIndex()));
        }
      }
      case DISK_FULL -> link.diskFullUntilMs = runningMs + DISK_FULL_RETRY_MS;
      case MOVED -> router.refreshShard(shardId, senderId);
    }
    return enablesProgress;
  }

  public void tick(long elapsedMs) {
    runningMs += elapsedMs;
    if (answerInterval.tryStart(runningMs)) {
      long suspectedCount = linksByShard.values().stream().filter(Link::isSuspected).count();
      long answeredCount =
          linksByShard.values().stream()
              .filter(link -> runningMs - link.answeredMs <= ANSWER_PERIOD_MS)
              .count();
      mayBePartitioned =
          answeredCount
              < Math.max(MIN_ANSWERED_SHARD_COUNT, ANSWERED_SHARDS_PER_SUSPECTED * suspectedCount);
    }
    if (loop.getPeerMonitor().hasUnresponsivePeers()) {
      linksByShard.values().forEach(Link::checkLeaderServer);
    }
    linksByShard.values().forEach(Link::tick);
  }
}
