/** The write-ahead log that all of a server's groups share, without its file I/O. */
package io.probekv.core.storage.log;
