/**
 * A replica's change feed: its entries, their storage and retention, and the pages that consumers
 * read.
 */
package io.probekv.core.feed;
