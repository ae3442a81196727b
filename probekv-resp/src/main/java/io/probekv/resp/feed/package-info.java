/** The command that reads the change feed. */
package io.probekv.resp.feed;
