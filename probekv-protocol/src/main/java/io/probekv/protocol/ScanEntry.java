package io.probekv.protocol;

/** A key and its value; {@code expiresAtMicros} is a Unix time, or 0 if the key never expires. */
public record ScanEntry(Key key, byte[] value, long expiresAtMicros) {}
