/**
 * Exclusion records, which let a voter recover from one other voter while the third is down. See
 * journal/decisions/exclusion-records.md.
 */
package io.probekv.core.replication.exclusion;
