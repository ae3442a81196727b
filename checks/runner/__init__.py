"""Runs scripts in parallel, by their declared CPUs, memory and duration. See checks/bugs/README.md."""
