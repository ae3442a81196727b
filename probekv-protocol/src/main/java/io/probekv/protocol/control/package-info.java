/**
 * Requests that change a shard without a transaction: its write mode, bulk loads and a standby's
 * changes.
 */
package io.probekv.protocol.control;
