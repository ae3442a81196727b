"""Checks stock Redis clients, with default settings, through a proxy that drops connections."""
