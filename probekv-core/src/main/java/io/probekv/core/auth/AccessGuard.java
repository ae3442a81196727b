package io.probekv.core.auth;

import io.probekv.protocol.Utf8;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decides and audits what one authenticated connection does, for both client protocols. Not
 * thread-safe.
 */
public final class AccessGuard {
  private static final char PATTERNS_SEPARATOR = '\0';

  private final Grant grant;
  private final String address;
  private final @Nullable KeyChecks keyChecks;
  private final @Nullable SharedStateChecks sharedStateChecks;
  private final String principal;
  private final AuditLog auditLog;

  public AccessGuard(Grant grant, String address, AuditLog auditLog) {
    this.auditLog = auditLog;
    this.grant = grant;
    this.address = address;
    keyChecks = grant.keys().isLimited() ? new KeyChecks(grant.keys()) : null;
    sharedStateChecks =
        keyChecks == null && grant.role().compareTo(Role.ADMIN) >= 0
            ? null
            : new SharedStateChecks(grant.user());
    CRC32C checksum = new CRC32C();
    checksum.update(Utf8.encodeText(grant.keys().toString()));
    principal =
        keyChecks == null ? grant.user() : grant.user() + PATTERNS_SEPARATOR + checksum.getValue();
  }

  public Grant getGrant() {
    return grant;
  }

  public String getAddress() {
    return address;
  }

  /** Returns a name of the user that changes with its key patterns. */
  public String getPrincipal() {
    return principal;
  }

  /** Returns whether two results of {@link #getPrincipal} name one user. */
  public static boolean isSameUser(String principal, String otherPrincipal) {
    return principal.equals(otherPrincipal)
        || parseUser(principal).equals(parseUser(otherPrincipal));
  }

  private static String parseUser(String principal) {
    int index = principal.indexOf(PATTERNS_SEPARATOR);
    return index < 0 ? principal : principal.substring(0, index);
  }

  /** Like {@link #checkRequest} without an event, for a request that is split after a denial. */
  public @Nullable String findDenial(Request request) {
    String denial = grant.role().checkRequest(request);
    denial = denial == null && keyChecks != null ? keyChecks.checkRequest(request) : denial;
    return denial == null && sharedStateChecks != null
        ? sharedStateChecks.checkRequest(request)
        : denial;
  }

  /** Returns null if the connection may send {@code request}, and otherwise the error message. */
  public @Nullable String checkRequest(Request request) {
    String denial = findDenial(request);
    if (denial == null && auditLog.isFull() && AuditEvents.isAdministration(request)) {
      denial = "this server refuses administration until it can write its audit log";
    }
    if (denial != null) {
      recordDenial(denial);
    } else if (!auditLog.equals(AuditLog.NONE)) {
      AuditEvents.Activity activity = AuditEvents.findActivity(request);
      if (activity != null) {
        recordActivity(activity.name(), activity.detail());
      }
    }
    return denial;
  }

  /** Returns what to execute for {@code request}, which {@link #checkRequest} has allowed. */
  public Request restrictRequest(Request request) {
    return sharedStateChecks == null ? request : sharedStateChecks.restrictRequest(request);
  }

  /**
   * Audits a successful authentication. Servers connect to each other all the time, and are
   * omitted.
   */
  public void recordLogin() {
    if (grant.role() != Role.SERVER) {
      recordEvent(AuditEvents.LOGIN, AuditLog.Result.SUCCESS, "role " + grant.role().getLabel());
    }
  }

  public void recordDenial(String message) {
    recordEvent(AuditEvents.ACCESS_DENIED, AuditLog.Result.DENIED, message);
  }

  /** Audits one request of a long job. The log shows it once a minute for each connection. */
  public void recordActivity(String name, String detail) {
    auditLog.recordEvent(
        new AuditLog.Event(grant.user(), address, name, AuditLog.Result.REQUESTED, detail, true));
  }

  /** Audits an administrative request, and returns the callback that also audits its reply. */
  public Consumer<Reply> recordAdministration(Request request, Consumer<Reply> onReply) {
    String name = AuditEvents.getName(request);
    String detail = AuditEvents.describeRequest(request);
    recordEvent(name, AuditLog.Result.REQUESTED, detail);
    return reply -> {
      String failure = AuditEvents.findFailure(request, reply);
      if (failure != null) {
        recordEvent(name, AuditLog.Result.FAILURE, failure + " for " + detail);
      } else {
        recordEvent(name, AuditLog.Result.SUCCESS, detail);
      }
      onReply.accept(reply);
    };
  }

  /** {@code detail} must contain no secret and no stored value. */
  public void recordEvent(String name, AuditLog.Result result, String detail) {
    auditLog.recordEvent(new AuditLog.Event(grant.user(), address, name, result, detail));
  }

  public ReportFilter createReportFilter() {
    return new ReportFilter(grant.user(), grant.keys());
  }

  /** Returns the filter of one session's replies, or null if the user may see every key. */
  public @Nullable ReplyFilter createReplyFilter(
      RandomGenerator random, ReplyFilter.ScanSender scanSender) {
    return keyChecks == null ? null : new ReplyFilter(grant, random, scanSender);
  }
}
