package io.probekv.core.storage;

/**
 * Store keys from {@code start} (inclusive) to {@code end} (exclusive): all metadata or all data.
 */
public record KeyRange(byte[] start, byte[] end) {}
