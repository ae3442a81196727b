"""Checks the promises of placement on a local cluster that grows and fails under load."""
