# The structure of the coordinator and the RESP adapter

## Problem

At `3c7f0d9`, 25 of the 31 classes of `core.txn` formed one dependency cycle. Every class reached the loop, router and clock through `Coordinator`'s fields,
`Coordinator` created sessions, and sessions created operations. `Transaction` also dispatched responses, enforced timeouts and adopted direct locks.
`server.resp` had 45 classes in one package.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| An interface with `Coordinator`'s members | It hides the cycle from the tools, and changes no dependency. |
| Separate state and lifecycle objects for each transaction and session | More allocations for each payment, since RESP opens a session for each attempt. |
| A context of services, state classes below `Transaction`, and one handler for each coordinator above it | Chosen. A payment creates the same number of objects. |

A transaction sees its operations only as `PendingRequest` and `CommitAttempt`. `BulkQueue` sees them as tasks. Moving it to `core.flow` was a mistake, because it uses the loop, which uses that package.
`ClientSession` extends `Session` instead of holding one, to avoid that allocation. In RESP, autocommit commands got their own context, which ended the only cycle across jobs.

## Results

Cycles are strongly connected components of top-level classes, from `jdeps -v -filter:none`.

| | Before | After |
|---|---|---|
| Class cycles in `core.txn` | 25 | 4, 3, 2 and 2 |
| Class cycles in `server.resp` | 5 and 2 | 2 and 2 |
| Packages, without a cycle | 1 and 1 | 6 and 8 |

The largest remaining cycle is a transaction with the three collections that hold it: `Session`, `TransactionTable` and `StartQueue`. The next is the loop of a commit's attempts.

`bin/simulate --seed K --count 40 --coverage` gave identical counts before and after the coordinator's change, for K = 1000, 300000, 600000, 800000 and 1000000000000.
Throughput was not measured.
