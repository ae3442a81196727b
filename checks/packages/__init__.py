"""Checks the Python and Node.js clients, as packages that are installed outside the checkout."""
