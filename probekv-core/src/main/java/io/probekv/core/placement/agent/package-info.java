/**
 * Runs on every server: sends reports, forwards requests and executes the placement leader's
 * directives. {@link Placement} is the entry point.
 */
package io.probekv.core.placement.agent;
