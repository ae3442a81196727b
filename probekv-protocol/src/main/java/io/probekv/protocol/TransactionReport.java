package io.probekv.protocol;

import java.util.List;

/**
 * An open transaction, as its coordinator knows it.
 *
 * @param user empty on a cluster without authentication
 * @param keys the first keys that it has asked to lock and read, of {@code keyCount}
 */
public record TransactionReport(
    TxnId txnId,
    long ageMs,
    String user,
    String clientAddress,
    String label,
    boolean isCommitting,
    int keyCount,
    List<Key> keys) {}
