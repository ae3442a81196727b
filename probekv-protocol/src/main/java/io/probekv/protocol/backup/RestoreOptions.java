package io.probekv.protocol.backup;

import io.probekv.protocol.Key;

/**
 * The options of {@code probekv restore}.
 *
 * @param time empty for the latest
 */
public record RestoreOptions(String time, Key prefix, boolean resumes, boolean allowsPartialData) {
  public static final RestoreOptions DEFAULT = new RestoreOptions("", Key.of(""), false, false);
}
