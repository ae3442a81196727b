# Under TLS, a closed connection stayed open for 3 s

A model tester had 200 connections leave 8 MB of replies unread. The server ran out of direct memory, although its budget had closed them.
And a revoked user with unread replies could write for 3.5 s instead of at most 2 s.

**Cause.** `SslHandler` closes only after its closing alert is flushed, or after 3 s. Behind unread replies that is always 3 s,
during which the channel keeps its buffers and runs commands. Every caller of `close` assumed that it is immediate.

**Fix.** `TlsHandler` closes at once, and sends the alert only if the socket takes it. The RESP port, the Java port, both ends of a peer connection
and the Java client use it. `QUIT` closes after its flush instead of inside it, where the alert could not be sent.

**Cost.** A client that is closed with unread replies gets no closing alert. Both protocols delimit their messages, so it sees any truncation.

**Test.** `TlsChannelTest.closeDoesNotWaitForUnreadReplies`. The tester's two scripts pass.
