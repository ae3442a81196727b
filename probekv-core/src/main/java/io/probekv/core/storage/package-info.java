/** The contracts of the key-value store and the log store, and the layout of stored keys. */
package io.probekv.core.storage;
