/** Measures the load and the latencies that a server reports, and sets how often it reports. */
package io.probekv.core.placement.report;
