/**
 * Assembles one loop's coordinator, shards, replicas and placement, and dispatches their messages.
 */
package io.probekv.core.node;
