package io.probekv.bench.interference;

import java.util.Locale;

/** Valid but expensive loads of another client. The sizes are those of scale 1. */
public enum Interference {
  /** Keeps 64 puts of 1 MiB in flight. */
  LARGE_PUTS,
  /** Keeps 32 transactions of 10,000 puts in flight. */
  BULK_PUTS,
  /** Keeps 220 transactions open, each with 2,000 locked keys of 4,000 bytes. */
  LARGE_LOCKS,
  /** Repeats one read of 10,000 random customers. */
  LARGE_GETS,
  /** Reads 3,000 random customers a second. */
  RANDOM_GETS,
  /** Scans the 10 keys that follow 5 million deleted ones under one hash tag. */
  SCANS_AFTER_DELETES,
  /** Writes 10 expiring keys a second under that hash tag. */
  TTL_AFTER_DELETES,
  /** Writes 5 MB a second in keys that expire after 5 s. */
  TTL_WRITES,
  /** Sends 3,000 debits and 1,500 credits a second to an account at its floor. */
  FLOOR_ACCOUNT,
  /** Keeps 300 RESP connections that pipeline reads of 1 MiB and read no reply. */
  UNREAD_REPLIES;

  /** Returns its name in options and counters. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
