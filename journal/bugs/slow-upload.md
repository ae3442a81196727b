# An `execute` with a slow upload never got its outcome

A model tester sent 3 MiB over a link of 16 Mbit/s. It committed, was uploaded about 17 times, and got `OUTCOME_UNKNOWN` after 31 s.

**Cause.** A client abandons an idempotent request after 1 s without input, and its ping waited behind the upload.

**Fix.** While a frame keeps arriving and the server has replied nothing for 100 ms, it sends a reply that belongs to no request. Released clients
drop that and count it as input. Counting the client's written bytes instead was rejected: socket buffers and proxies accept megabytes for a paused server.

**Cost.** Ten small packets a second during a slow upload.

**Test.** `checks/bugs/storage/slow-upload-execute-no-outcome.py`.
