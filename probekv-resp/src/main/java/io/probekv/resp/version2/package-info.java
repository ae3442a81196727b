/**
 * Bounds how long a command has waited in its socket. That matters only while a server of cluster
 * version 2 may run, because it stores the record of a resend for no more than its {@code EX}.
 * Delete this package, and the users of {@code mayHaveVersion2Servers}, together with that version.
 */
package io.probekv.resp.version2;
