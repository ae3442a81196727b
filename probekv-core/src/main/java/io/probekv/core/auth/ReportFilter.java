package io.probekv.core.auth;

import io.probekv.protocol.DeadlockReport;
import io.probekv.protocol.Key;
import io.probekv.protocol.SlowAttempt;
import io.probekv.protocol.TransactionReport;

/** Selects the rows of a user's reports. It applies before a report's limits. Immutable. */
public record ReportFilter(String user, KeyPatterns keys) {
  public boolean selectsKey(Key key) {
    return keys.allows(key);
  }

  public boolean selectsAttempt(SlowAttempt attempt) {
    return !keys.isLimited() || attempt.user().equals(user);
  }

  public boolean selectsDeadlock(DeadlockReport deadlock) {
    return !keys.isLimited()
        || deadlock.cycle().members().stream().anyMatch(member -> keys.allows(member.key()));
  }

  public boolean selectsTransaction(TransactionReport transaction) {
    return transaction.keys().isEmpty()
        ? !keys.isLimited() || transaction.user().equals(user)
        : transaction.keys().stream().allMatch(keys::allows);
  }
}
