# Event loops and transport

## Problem

Preliminary studies put a replicated entry at about 300 µs of CPU alone and 1.2 µs in a large batch. The
cost is per system call and wake-up, so the loop must batch, without delaying a lightly loaded cluster.

## Decisions

Only pacing was measured against its alternative. The other choices are reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a turn end? | Our thread drives Netty's `ManualIoEventLoop` and flushes after each call. | A flush task on a stock loop runs somewhere among the other tasks, and the loop cannot sleep without being woken. |
| When to batch? | A minimum turn interval that grows while the loop is over 40% busy, up to 1 ms. | A fixed interval, or one from the message rate, lengthens every exclusive lock hold even when CPU is spare. |
| Which loop serves a connection? | An acceptor thread does TLS and the handshake, then moves the channel to the matching loop. | A port per loop breaks the fixed port layout. A random loop adds a thread hop to most messages. |
| One connection or two? | Both sides send on the newest connection. | One-way streams need separate TCP acknowledgements, which matters when 400 peers hardly batch. |
| Silent partitions | `TCP_USER_TIMEOUT` of 3 s, and a new dial every 0.9 s. | Pings on every connection would grow with the cluster. |
| Partitions in local tests | A polled local file of blocked server ids. | A request would give the network a way to cause partitions. Firewall rules need root. |

## Measurements

A first comparison of pacing and TLS at 10,000 payments/s ran on 16 CPUs that other work had saturated
(load average 45 to 76). Two runs of one configuration gave 9,988/s and 3,528/s, so it was abandoned.

Silent partition: three servers in two network namespaces, with all packets to and from one server
discarded for 30 s. A write through that server succeeded 391, 188 and 100 ms after three heals.

## Bugs found

- The first cluster did not start. The Java client put its first ping in the handshake's frame, and the
  server discarded the rest of that frame. The first guess, that moving a channel between loops lost its
  read interest, was wrong; a logging proxy showed the frame.
- 2,000 pipelined reads of one 1 MiB value exhausted a 512 MiB heap. The buffer budget did not help: the
  shard completed all reads in one callback and copied each value before any reply reached the
  connection. The bound has to be where the copy is made. With that bound the server survived, but the
  client stayed below the buffer budget and kept its buffers indefinitely, so connections now have a
  write stall timeout.
- `status` with a non-admin credential showed every server as down instead of failing with the refusal.
- A first `cluster start` with a mistyped server option saved it, so no later start could succeed.
