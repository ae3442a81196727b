/**
 * The Redis wire protocol without I/O: turns each connection's commands into scheduled jobs. No
 * sub-package depends on this one.
 */
package io.probekv.resp;
