# Clients without credentials filled the memory budget

**Found by** a model tester. 1,200 connections each announced an argument of 128 KiB and took 87% of the budget, so that
users' writes got `OVERLOADED`.

**Cause.** The RESP parser allocated any announced length before authentication, and nothing closed such a connection.

**Fix.** Until it authenticates, a connection has 10 s and 64 commands of 4 KiB each. The count also bounds its unread
replies. The parser's line buffer, of up to 16 KiB, is now charged, and freed after a long line.

**Cost.** A client that connects long before it sends `AUTH` must reconnect.

**Tests.** `ConnectionAuthenticationTest`; checks/bugs/resp/unauthenticated-buffers.py.
