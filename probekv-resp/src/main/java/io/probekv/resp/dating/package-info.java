/**
 * Bounds how long a command has waited in its socket. That matters only if another copy may have
 * stored its record for no more than its {@code EX}; see {@code JobRunner.needsDating}.
 */
package io.probekv.resp.dating;
