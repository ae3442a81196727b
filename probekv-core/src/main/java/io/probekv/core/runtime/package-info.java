/**
 * What a state machine gets from its event loop: time, timers, randomness, messages and routing.
 */
package io.probekv.core.runtime;
