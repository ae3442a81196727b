package io.probekv.core.deadlock;

import io.probekv.core.flow.Costs;
import io.probekv.core.runtime.Loop;
import io.probekv.core.runtime.ShardRouter;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.LockIntent;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Tells shards of the locks that a waiting lock holder has yet to request: those of a withdrawn or
 * delayed commit, and of a read's later rounds. The intents on each shard are a pending wait of the
 * transaction, so shortcuts and validation treat them like a queued call.
 */
final class IntentAnnouncer {
  /** Most requests proceed sooner. */
  private static final long INITIAL_DELAY_MS = 100;

  /** Large announcements are renewed less often: a millisecond later for each this many bytes. */
  private static final long BYTES_PER_DELAY_MS = 48 << 10;

  private static final int MAX_BATCH_SIZE = 128;

  /** The announcements of one transaction. */
  static final class State {
    private final Int2IntOpenHashMap waitIdsByShard = new Int2IntOpenHashMap(0);

    /** Falls from the id of direct requests, while the ids of calls rise from 1. */
    private int lastWaitId = Integer.MAX_VALUE;

    private long nextAnnouncementMs;
  }

  private final Loop loop;
  private final ShardRouter router;
  private final Consumer<DetectorMessage.ToShard> sendToShard;
  private final Map<Integer, List<LockIntent.Announcement>> announcementsByShard =
      new LinkedHashMap<>();

  IntentAnnouncer(Loop loop, ShardRouter router, Consumer<DetectorMessage.ToShard> sendToShard) {
    this.loop = loop;
    this.router = router;
    this.sendToShard = sendToShard;
  }

  void announceIfDue(TrackedTransaction txn, Supplier<List<LockIntent>> listIntents) {
    long nowMs = loop.getMonotonicMs();
    if (txn.intentState == null) {
      txn.intentState = new State();
      txn.intentState.nextAnnouncementMs = nowMs + INITIAL_DELAY_MS;
    }
    State state = txn.intentState;
    if (nowMs < state.nextAnnouncementMs) {
      return;
    }
    List<LockIntent> intents = listIntents.get();
    long intervalMs =
        intents.isEmpty()
            ? INITIAL_DELAY_MS
            : DetectorLimits.REFRESH_INTERVAL_MS
                + Costs.estimateIntents(intents) / BYTES_PER_DELAY_MS;
    state.nextAnnouncementMs = nowMs + intervalMs;
    ClusterMap map = router.getClusterMap();
    Map<Integer, List<LockIntent>> intentsByShard =
        intents.stream()
            .collect(
                Collectors.groupingBy(
                    intent -> map.findShard(intent.key().getSlot()).id(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    intentsByShard.forEach(
        (shardId, shardIntents) -> {
          int waitId =
              state.waitIdsByShard.computeIfAbsent(
                  shardId.intValue(), (int unused) -> --state.lastWaitId);
          txn.putOtherWait(waitId, shardId).isReportedQueued = true;
          addAnnouncement(
              shardId,
              new LockIntent.Announcement(
                  txn.getTxnId(),
                  txn.getAge(),
                  txn.getLabel(),
                  waitId,
                  (int) intervalMs + DetectorLimits.SHORTCUT_TTL_MS,
                  shardIntents));
        });
  }

  static boolean hasIntents(TrackedTransaction txn, int waitId) {
    return txn.intentState != null && txn.intentState.waitIdsByShard.containsValue(waitId);
  }

  /** Invalidates the edges of the announced intents of {@code txn}. They expire at their shards. */
  static void retractIntents(TrackedTransaction txn) {
    if (txn.intentState != null) {
      txn.intentState.waitIdsByShard.values().forEach((int waitId) -> txn.removeOtherWait(waitId));
      txn.intentState.waitIdsByShard.clear();
    }
  }

  private void addAnnouncement(int shardId, LockIntent.Announcement announcement) {
    if (announcementsByShard.isEmpty()) {
      loop.runAtTurnEnd(this::flushAnnouncements);
    }
    // Bulk announcements are not batched, which bounds the size of a message.
    if (Costs.estimateIntents(announcement.intents()) >= Costs.BULK_BYTES) {
      sendAnnouncements(shardId, List.of(announcement));
      return;
    }
    List<LockIntent.Announcement> batch =
        announcementsByShard.computeIfAbsent(shardId, unused -> new ArrayList<>());
    batch.add(announcement);
    if (batch.size() == MAX_BATCH_SIZE) {
      announcementsByShard.remove(shardId);
      sendAnnouncements(shardId, batch);
    }
  }

  private void flushAnnouncements() {
    announcementsByShard.forEach(this::sendAnnouncements);
    announcementsByShard.clear();
  }

  private void sendAnnouncements(int shardId, List<LockIntent.Announcement> announcements) {
    sendToShard.accept(new DetectorMessage.BlockingWaits(shardId, 0, List.of(), announcements));
  }
}
