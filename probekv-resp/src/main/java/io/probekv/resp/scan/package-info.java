/** The plain {@code SCAN}: its integer cursors and its patterns. */
package io.probekv.resp.scan;
