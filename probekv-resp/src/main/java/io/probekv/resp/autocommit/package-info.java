/**
 * Runs, groups and retries the commands that are a whole transaction: plain commands, {@code MULTI}
 * blocks and {@code TXN.EXEC}.
 */
package io.probekv.resp.autocommit;
