/**
 * A shard leader's lock table: holds, wait queues and the order of grants. It sends no messages.
 */
package io.probekv.core.lock;
