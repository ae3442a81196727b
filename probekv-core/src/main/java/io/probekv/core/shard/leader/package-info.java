/**
 * What every part of a leader shares: its command log, key loads, expiry, change feed and replies.
 */
package io.probekv.core.shard.leader;
