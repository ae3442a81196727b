# The late stall was the log waiting behind background writes
