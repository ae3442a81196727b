package io.probekv.core.txn;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.txn.commit.AddRanges;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.protocol.Condition;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.SlotCursor;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates client requests. Each method returns a message that names the problem, or null. */
final class RequestChecks {
  private RequestChecks() {}

  static @Nullable String checkRead(Transaction transaction, TxnRequest.Read read) {
    String problem = Limits.checkKeys(read.keys());
    if (problem != null) {
      return problem;
    }
    if (transaction.getOptions().readOnly()) {
      return read.exclusive() ? "a read-only transaction cannot lock keys for update" : null;
    }
    transaction.recordReadSize(read.keys().size());
    return transaction.getLocks().addKeys(read.keys());
  }

  static @Nullable String checkTryLock(TxnRequest.TryLock request) {
    String problem =
        Limits.checkRange("key count", request.keys().size(), 1, TxnRequest.TryLock.MAX_KEY_COUNT);
    problem =
        problem != null
            ? problem
            : Limits.checkRange(
                "label length", request.label().length(), 0, Limits.MAX_LABEL_LENGTH);
    problem =
        problem != null
            ? problem
            : Limits.checkRange(
                "loop index", request.attempt().txnId().loopIndex(), 0, Integer.MAX_VALUE);
    return problem != null ? problem : Limits.checkKeys(request.keys());
  }

  static @Nullable String checkCommit(Transaction transaction, TxnRequest.Commit commit) {
    WriteCursor cursor = transaction.getContext().cursor();
    WriteList writes = commit.writes();
    if (transaction.hasPendingRequests()) {
      return "a transaction cannot commit while one of its reads is pending";
    }
    if (transaction.getOptions().readOnly()
        && !(writes.isEmpty() && commit.conditions().isEmpty())) {
      return "a read-only transaction cannot write or check conditions";
    }

    long writtenKeyBytes = 0;
    for (cursor.reset(writes); cursor.next(); ) {
      String problem = Limits.checkWrite(cursor);
      if (problem != null) {
        return problem;
      }

      writtenKeyBytes += cursor.getKeyLength();
    }
    if (writes.mayRepeatKey() && hasRepeatedKey(writes, cursor)) {
      return "a commit has two writes to one key";
    }
    long totalBytes = writes.getSizeBytes();
    int rangeCheckCount = 0;
    long rangeCheckBytes = 0;
    for (int i = 0; i < commit.conditions().size(); i++) {
      Condition condition = commit.conditions().get(i);
      String problem = Limits.checkOperation(condition);
      if (problem != null) {
        return problem;
      }
      totalBytes += condition.getSizeBytes();
      if (condition instanceof Condition.Addable) {
        rangeCheckCount++;
        rangeCheckBytes += condition.getSizeBytes();
      }
    }
    // A merged add's range check is not the caller's condition. Earlier builds send up to two.
    int conditionCount = commit.conditions().size() - Math.min(rangeCheckCount, 2 * writes.size());
    return Limits.checkTotals(
        writes.size() + conditionCount, totalBytes - Math.min(rangeCheckBytes, writtenKeyBytes));
  }

  /** Returns whether a key has several {@code writes} that the client could have merged. */
  private static boolean hasRepeatedKey(WriteList writes, WriteCursor cursor) {
    Set<Key> unmergedKeys = AddRanges.findUnmergedKeys(writes, cursor);
    Set<Key> keys = new HashSet<>();
    for (cursor.reset(writes); cursor.next(); ) {
      Key key = cursor.toKey();
      if (!keys.add(key) && !unmergedKeys.contains(key)) {
        return true;
      }
    }
    return false;
  }

  /** The commit that it leads to checks the sizes. */
  static @Nullable String checkExecute(TxnRequest.Execute execute, int clusterVersion) {
    byte[] result = execute.result();
    if (result != null && clusterVersion < ClusterVersions.THIRD) {
      return "a result needs cluster version 3; run 'probekv upgrade finalize'";
    }
    if (result != null && result.length > IdempotencyRecord.MAX_RESULT_BYTES) {
      return Limits.describeExcess(
          "result length", result.length, IdempotencyRecord.MAX_RESULT_BYTES);
    }
    for (int i = 0; i < execute.operations().size(); i++) {
      if (execute.operations().get(i).key().equals(execute.idempotencyKey())) {
        return "an operation names the idempotency key " + execute.idempotencyKey();
      }
    }
    return execute.begin().readOnly()
        ? "a read-only transaction cannot execute operations"
        : Limits.checkRange(
            "requestDigest length",
            execute.requestDigest().length,
            0,
            IdempotencyRecord.MAX_DIGEST_BYTES);
  }

  static @Nullable String checkScan(Transaction transaction, TxnRequest.Scan scan) {
    if (!transaction.getOptions().readOnly()) {
      return "a scan requires a read-only transaction";
    }
    String problem = Limits.checkRange("scan limit", scan.limit(), 1, Limits.MAX_SCAN_PAGE_KEYS);
    if (problem != null) {
      return problem;
    }
    byte[] cursor = SlotCursor.removeLimit(scan.cursor());
    if (cursor.length > 0
        && (cursor.length < StoreKeys.DATA_HEADER_BYTES
            || // The position after a key is one byte longer than the key.
            cursor.length > StoreKeys.DATA_HEADER_BYTES + Limits.MAX_KEY_BYTES + 1
            || cursor[0] != StoreKeys.DATA_PREFIX
            || SlotCursor.getSlot(cursor) >= SlotCursor.getEndSlot(scan.cursor())
            || (scan.prefix().hasHashTag()
                && SlotCursor.getSlot(cursor) != scan.prefix().getSlot()))) {
      return "the scan cursor was not returned by a scan of this prefix";
    }
    problem = Limits.checkKeys(List.of(scan.prefix()));
    return problem != null ? problem : scan.bounds().findProblem(scan.prefix());
  }
}
