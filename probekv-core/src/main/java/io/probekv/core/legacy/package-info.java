/** Converts the records of earlier disk formats to the current ones, when they are read. */
package io.probekv.core.legacy;
