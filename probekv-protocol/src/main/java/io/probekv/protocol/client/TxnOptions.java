package io.probekv.protocol.client;

/**
 * The settings of one attempt, sent with its first request.
 *
 * @param readOnly reads a snapshot and takes no locks
 * @param age the age of the failed attempt that this one retries, or 0; smaller is older
 * @param lockTimeoutMs the limit of one lock wait, or 0 for the server's default
 * @param label appears in deadlock cycles and lock listings; may be empty
 */
public record TxnOptions(boolean readOnly, long age, int lockTimeoutMs, String label) {
  public static final TxnOptions DEFAULT = new TxnOptions(false, 0, 0, "");
  public static final TxnOptions READ_ONLY = new TxnOptions(true, 0, 0, "");
}
