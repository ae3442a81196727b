package io.probekv.core.auth;

import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedReply;
import io.probekv.protocol.feed.FeedRequest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Names the requests that the {@link AuditLog} shows. */
public final class AuditEvents {
  public static final String LOGIN = "login";
  public static final String ACCESS_DENIED = "access_denied";
  public static final String BACKUP = "backup";
  public static final String RESTORE = "restore";
  public static final String FEED_SUBSCRIPTION = "feed_subscription";

  /** A part of a long job, such as one page of a backup. */
  record Activity(String name, String detail) {}

  private AuditEvents() {}

  /** Returns whether {@code request} changes the cluster or ends another client's transaction. */
  public static boolean isAdministration(Request request) {
    if (request instanceof ClusterRequest.ToShard toShard) {
      return toShard.request().isAdministration();
    }
    if (request instanceof ClusterRequest.Feed feed) {
      return feed.isAdministration();
    }
    return request instanceof InspectRequest.Kill
        || (request instanceof ClusterRequest
            && Role.READ_WRITE.checkRequest(request) != null
            && !(request instanceof ClusterRequest.GetInventory
                || request instanceof ClusterRequest.GetIdentity
                || request instanceof ClusterRequest.ListBackupJobs
                || request instanceof ClusterRequest.ProcessRanges));
  }

  /** Returns the event of an administrative request, such as {@code set_server_state}. */
  static String getName(Request request) {
    if (request instanceof ClusterRequest.ToShard toShard) {
      return toShard.request() instanceof StandbyRequest ? "configure_standby" : "set_write_mode";
    }
    return request instanceof ClusterRequest.Feed
        ? "set_feed_retention"
        : request
            .getClass()
            .getSimpleName()
            .replaceAll("(?<=.)(?=\\p{Upper})", "_")
            .toLowerCase(Locale.ROOT);
  }

  /**
   * Describes an administrative request. Only types that are known to hold no secret show their
   * components.
   */
  public static String describeRequest(Request request) {
    boolean isPublic =
        request instanceof InspectRequest.Kill
            || request instanceof ClusterRequest.Initialize
            || request instanceof ClusterRequest.Join
            || request instanceof ClusterRequest.SetServerState
            || request instanceof ClusterRequest.Split
            || request instanceof ClusterRequest.TrustDisk
            || request instanceof ClusterRequest.LossRequest
            || request instanceof ClusterRequest.FinalizeUpgrade
            || request instanceof ClusterRequest.TransferLeader
            || request instanceof ClusterRequest.SnapshotRequest
            || request instanceof ClusterRequest.BackupJobRequest
            || request instanceof ClusterRequest.ToShard
            || request instanceof ClusterRequest.Feed;
    return isPublic ? request.toString() : request.getClass().getSimpleName();
  }

  /** Returns why the administrative {@code request} did not have its full effect, or null. */
  static @Nullable String findFailure(Request request, Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      return failure.code().toString();
    }
    if (reply instanceof InspectReply.Killed killed) {
      return killed.result() == InspectReply.Killed.Result.KILLED ? null : killed.result().name();
    }
    if (reply instanceof ClusterReply.Feed feed) {
      return feed.reply() instanceof FeedReply.Redirect ? "NOT_LEADER" : null;
    }
    if (reply instanceof ClusterReply.Resumed resumed) {
      return resumed.refusedGroupIds().isEmpty()
          ? null
          : "REFUSED by " + resumed.refusedGroupIds().size() + " replicas";
    }
    if (request instanceof ClusterRequest.Initialize initialize
        && reply instanceof ClusterReply.Assigned assigned) {
      return assigned.plan().equals(initialize.plan()) ? null : "ALREADY_INITIALIZED";
    }
    if (request instanceof ClusterRequest.ToShard toShard
        && reply instanceof ClusterReply.FromShard fromShard) {
      return hasApplied(toShard.request(), fromShard.result()) ? null : "NOT_APPLIED";
    }
    return null;
  }

  private static boolean hasApplied(ShardRequest request, ShardResult result) {
    if (request instanceof StandbyRequest standbyRequest) {
      return result.standby() != null && result.standby().id() == standbyRequest.standbyId();
    }
    return !(request instanceof ShardRequest.SetWriteMode setting)
        || setting.mode().equals(result.mode());
  }

  /** Returns the job to which {@code request} belongs, or null. A client chooses its labels. */
  static @Nullable Activity findActivity(Request request) {
    if (request instanceof TxnRequest.LongScan longScan) {
      return findExport(longScan.scan());
    }
    if (request instanceof TxnRequest.Scan scan) {
      return findExport(scan);
    }
    if (request instanceof ClusterRequest.StreamFeed
        || (request instanceof ClusterRequest.Feed feed
            && feed.request() instanceof FeedRequest.Read)) {
      return new Activity(FEED_SUBSCRIPTION, "");
    }
    if (request instanceof ClusterRequest.ToShard toShard
        && toShard.request() instanceof ShardRequest.SetWriteMode setting
        && setting.mode().kind() == WriteMode.Kind.RESTORING) {
      return new Activity(RESTORE, "prefix " + setting.mode().prefix());
    }
    if (request instanceof ClusterRequest.Feed feed
        && feed.request() instanceof FeedRequest.SetLease lease) {
      return new Activity(
          lease.isHeld() ? "take_lease" : "end_lease", "lease %016x".formatted(lease.leaseId()));
    }
    if (request instanceof ClusterRequest.ProcessRanges ranges) {
      return new Activity("backup_task", ranges.task().action() + " " + ranges.task().location());
    }
    if (request instanceof ClusterRequest.ToShard toShard
        && (toShard.request() instanceof ShardRequest.Load
            || toShard.request() instanceof StandbyRequest.Stage)) {
      return new Activity("bulk_load", "");
    }
    return request instanceof TxnRequest.RaiseTime
        ? new Activity("raise_time", request.toString())
        : null;
  }

  private static @Nullable Activity findExport(TxnRequest.Scan scan) {
    TxnOptions begin = scan.begin();
    if (begin != null && begin.label().equals(BACKUP)) {
      return new Activity(BACKUP, "prefix " + scan.prefix());
    }
    return scan.prefix().hasHashTag() ? null : new Activity("scan", "prefix " + scan.prefix());
  }
}
