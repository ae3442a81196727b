package io.probekv.protocol.wire;

/**
 * A component or variant that has a {@link Since}.
 *
 * @param version its number among the {@link EnvelopeVersions}
 * @param codec the erased codec of its type
 */
record Addition(int version, boolean isIgnorable, TypeCodec codec) {}
