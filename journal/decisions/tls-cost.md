# BoringSSL takes a third of the JDK's time for a record, and a sixth for a handshake

**Problem.** TLS was 2% of the servers' CPU samples at saturation, and more with small batches. A handshake took 5 ms on one thread, so 1,500 clients
needed 9 s to reconnect.

[TlsCost.java](../experiments/TlsCost.java) sends records between two `SslHandler`s in one thread, with P-256 and AES-128-GCM. These are the CPU times of
all rounds on JDK 17, on a busy machine. The first rounds include compilation.

| µs | JDK | BoringSSL, through netty-tcnative |
|---|---|---|
| The server's side of a mutual handshake | 10,942, 6,268, 6,498 | 2,664, 1,744, 951 |
| Encrypt and decrypt 200 bytes | 24.0, 13.6, 17.1, 11.2 | 10.4, 6.2, 4.6, 4.2 |
| 2,000 bytes | 11.7, 21.2, 29.0, 22.5 | 4.3, 3.9, 3.4, 3.0 |
| 16,000 bytes | 21.2, 17.2, 19.2, 23.0 | 7.3, 8.0, 7.3, 7.6 |
| Heap bytes a record | 3,152 | 560 |

Servers now use BoringSSL. The Java client keeps the JDK's TLS, because its API takes an `SSLContext` and applications bring their own Netty.
A native JCE provider was not tried: it would replace the ciphers but keep the JDK's engine.

**Cost.** The library adds about 9 MB to the archive.

## Clients with other keys

BoringSSL's request for a certificate lists only RSA, P-256 and P-384. `ClientKeyTypesTest` confirmed that a client with an Ed25519 or Ed448 key then
sends none, and one with P-521 fails its handshake, although 1.1.0 accepted them. A server selects its provider before it sees the key.

| Option | Result |
|---|---|
| Set BoringSSL's verification algorithms | netty-tcnative 2.0.85 has no such call, and its library exports no symbol of BoringSSL. |
| Use the JDK after a host's first failure | Each such client fails once after every restart. |
| Use the JDK unless `probekv certs` created the authority | `openssl` can issue any key from that authority. |
| Use the JDK unless the client announces common keys, by ALPN | Chosen. Peers and `withCredentials` announce them, so `payments-production` keeps BoringSSL. |

**Costs.** Stock RESP clients, clients of 1.1.0 and `withSslContext` announce nothing, and pay the table's JDK column again, as in 1.1.0. `--resp-native-tls` restores the gain for RESP.
While a server's certificate is renewed from a common key to another, a server that still has the old files cannot open a new connection to it.

## Renewed client certificates

`withCredentials` loaded its files once, so a client that outlived its certificate could not reconnect. It now compares the files before each new
connection, which costs three small reads. Polling would need a thread for an options object that has no `close`.
