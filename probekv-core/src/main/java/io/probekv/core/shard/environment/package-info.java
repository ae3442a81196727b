/** What the shards of one loop share, and a leader's access to its log. */
package io.probekv.core.shard.environment;
