"""Clusters, RESP clients and helpers for the checks that run real processes. See checks/bugs/README.md."""
