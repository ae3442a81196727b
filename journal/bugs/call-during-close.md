# A call that raced with `close()` never returned

**Found by** a model tester: with 64 calling threads, once in 18 to 92 closes.

**Cause.** Netty's loop neither runs nor rejects a task that is queued just as it terminates.

**Fix.** `NettyRuntime.execute` checks for a shutdown after queuing, and rejects a task that has not started. A flag lets only one
of the two happen. `ServerConnection` had the same race, and now uses that method.

**Cost.** Two small allocations for each task; not measured.

**Tests.** `NettyRuntimeTest` and checks/bugs/client/call-hangs-after-close.py.
