# Native libraries and a noexec temporary directory

RocksDB, Netty's epoll transport and zstd extract their libraries into `java.io.tmpdir`. On a `noexec` mount, a server
listened, accepted `init`, and then exited in RocksDB's loader, and `backup` failed with `UnsatisfiedLinkError`.
Netty's failure is not reported, because the server then selects the portable transport.

| Option | Result |
|---|---|
| Extract into the data directory | Not built. Hardened hosts mount it `noexec` too, it may be full, and `backup` has none. |
| Try several directories | Not built. Which one works would differ between hosts. |
| **Unpack at build time into `lib`** | The installation already allows execution, since the launcher runs from it. |

The launcher sets `java.library.path`, which RocksDB and Netty search first, and `ZstdNativePath`. The build unpacks the
libraries for Linux on x86-64 and arm64, with glibc and musl: 68 MB, which makes the archive 154 MB. Other platforms extract as before.
Only x86-64 with glibc was run.

`.ci/check-archive` fails at the server's start without the first option, and at `backup` without the second.
A server now also loads RocksDB before it listens, so `init` cannot succeed with a server that is unable to load it.
