# Authentication

Servers need mutual TLS, clients need one of three roles, and a client's credential must not act as a
server. Stock Redis clients support passwords more widely than client certificates.

| Option | Outcome |
|---|---|
| The role in the certificate's OU | The first design. Dropped for users: changing or revoking a role would need revocation lists. |
| Passwords for every client | Needs a second mechanism on the main port, which already verifies certificates for peers. |
| The certificate names the user, and `users.txt` gives the role and a password digest | Chosen. Deleting one line revokes both credentials. |

Only the server role is in the certificate, and `users.txt` cannot grant it. User certificates lack the
server purpose and host names, so they cannot be used to accept connections either.

Passwords are generated with 192 random bits and stored as SHA-256. A slow hash would let an
unauthenticated `AUTH` stall an event loop, and adds nothing at that entropy.

The read-only role may not take shared locks, since a reader could otherwise block payments.

The cost of TLS is in [performance.md](../measurements/one-machine-runs.md#collectors-jdks-tls-and-lock-queues-busy-machine).

## Proving credentials

The reload checked a PKCS #8 key against its certificate, and nothing else. Each further check would have found one more mistake, so a TLS
handshake of the server with itself, in memory, replaces that code. It covers key formats, validity, purposes, the authority and the host.

It cannot show that a consistent directory of another authority locks everyone out. A handshake with the previous credentials would, but it also
fails when those have expired, which is when a renewal matters. So a member requires only that its previous `ca.crt` lists the new issuer.
Refused files are tried again every 10 s, because a certificate may become valid.
