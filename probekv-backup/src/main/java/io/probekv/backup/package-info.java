/**
 * Backups and restores. A command runs this code for a local path, and the servers run it for an
 * object store.
 */
package io.probekv.backup;
