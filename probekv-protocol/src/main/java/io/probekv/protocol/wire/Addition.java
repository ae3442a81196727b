package io.probekv.protocol.wire;

/**
 * A component or variant that has a {@link Since}.
 *
 * @param codec the erased codec of its type
 */
record Addition(int version, boolean isIgnorable, TypeCodec codec) {}
