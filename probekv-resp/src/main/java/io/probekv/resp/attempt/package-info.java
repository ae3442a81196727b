/** Runs one transaction attempt at the loop's coordinator, with the permissions of its client. */
package io.probekv.resp.attempt;
