/** The operations that read: locking reads, snapshot reads and scans. */
package io.probekv.core.txn.read;
