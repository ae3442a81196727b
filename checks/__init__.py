"""A recorder and checker of probekv's promises that shares no code with the product."""
