/**
 * The workers that make a standby cluster follow its primary. They are clients of both clusters and
 * keep no state that matters, so any of them may stop, or run twice, at any time.
 */
package io.probekv.server.standby;
