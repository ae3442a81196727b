# The Java client could not load an Ed25519 key

**Found by** a model tester, with only the client's documented dependencies on the class path. The message blamed the file.

**Cause.** Netty parses only RSA, DSA and EC keys by itself, and others with Bouncy Castle. The server's tests and the archive have that library, so no test noticed.

**Fix.** The client reads a PKCS #8 key with the JDK's factory for its certificate's algorithm. Other formats still go to Netty.

**Test.** `ClientTlsTest`, in a module without Bouncy Castle, fails without it for Ed25519 and RSASSA-PSS.
