"""Checks the promises on six local servers under a dense, fixed schedule of faults."""
