/** A shard leader's side of write modes, bulk loads and standby clusters. */
package io.probekv.core.shard.control;
