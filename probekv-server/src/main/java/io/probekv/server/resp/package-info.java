/**
 * Serves the Redis wire protocol: reads each connection and turns its commands into scheduled jobs.
 * No sub-package depends on this one.
 */
package io.probekv.server.resp;
