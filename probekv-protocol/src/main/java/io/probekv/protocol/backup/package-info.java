/** Backups and restores that the servers run. */
package io.probekv.protocol.backup;
