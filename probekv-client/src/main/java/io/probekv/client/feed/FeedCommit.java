package io.probekv.client.feed;

import io.probekv.protocol.Write;
import java.util.List;

/**
 * One committed transaction, with at most one write per key.
 *
 * <p>A key's expiry is not a commit. An add to a key that has a TTL appears as a put with the
 * remaining TTL, so an add after a put with a TTL means that the key had expired and counts from 0.
 */
public record FeedCommit(String id, long timestamp, List<Write> writes) {}
