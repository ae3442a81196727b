"""Checks payments to hot, often locked counters against the change feed and restored backups."""
