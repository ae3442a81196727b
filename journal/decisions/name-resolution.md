# A failed address is looked up again, past the JVM's cache

## Problem

The JVM caches a lookup for 30 s, and a failed one for 10 s. After all servers restarted on new addresses, the cluster stayed
down for 27 s. A rolling restart onto new addresses stopped a Java client for 14 to 19 s. Both dialers used only a name's first address.

## Options

| Option | Assessment |
|---|---|
| `-Dsun.net.inetaddr.ttl` in `jvm.options` | The JDK's `java.security` sets the negative TTL, and takes precedence. |
| Set the security properties in `main` (chosen for servers and commands) | One second for both. It bounds the lookups of a dead peer too. |
| The same in the client | It changes the application's JVM, and has no effect after its first lookup. |
| Netty's DNS resolver | Two more dependencies for every application, and it ignores `nsswitch.conf`. |
| Servers report their peers' IP addresses | It needs a reachable server, and is wrong behind NAT. |
| Look the name up in another letter case (chosen for the client) | The JVM's cache is case-sensitive, and DNS and glibc's hosts file are not. It runs only once all cached addresses have failed, and the cached ones are still tried after its result. |

The spelling changes each second, so a name costs at most one more lookup a second, and 63 cache entries. A name with fewer than five letters
has under 30 spellings, and is refreshed less often. The JDK's own `jdk.net.hosts.file` is case-sensitive, so with it the client still waits for the cache.

`Dialer` replaces the two lookups of `PeerDialer` and `NettyTransport`. It tries every address, with the failed ones last. A client gives each
1.5 s, and after a timeout resolves again until its connection timeout, because a deleted pod's address drops packets instead of refusing them.

## Results

Three real servers, with names in a private `/etc/hosts`, one run each.

| Scenario | Before | After |
|---|---|---|
| Rolling restart onto new addresses: the Java client's longest pause, and its failures | 12.4 s, 6 | 0.19 s, 0 |
| All servers restart on new addresses: the first write after the names are right | 27 s, with `jdk.net.hosts.file` | 0.3 s |

No DNS server was involved, and an address that drops packets was not tried.
