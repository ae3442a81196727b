# A password in the log

**Found by** a model tester. A client without its TLS option sent `AUTH`, and the server logged the packet in hexadecimal.

**Cause.** Netty puts the input into the message of `NotSslRecordException`, and `ChannelErrors` logged that message.

**Fix.** A fixed text is logged. A failed `AUTH` whose user name is somebody's password, as with swapped arguments, is logged
without the name. There is no cost.

**Tests.** `ChannelErrorsTest`; checks/bugs/resp/password-in-log.py.
