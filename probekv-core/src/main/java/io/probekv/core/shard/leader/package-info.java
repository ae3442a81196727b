/** What the components of a leader share during one period of leadership. */
package io.probekv.core.shard.leader;
