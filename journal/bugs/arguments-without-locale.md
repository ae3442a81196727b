# A prefix that is not ASCII matched nothing without a locale

Model testers ran `restore --prefix` and `changes --prefix` in the POSIX locale. The JVM decoded each other byte as
U+FFFD, and both commands succeeded without a key.

The launcher now selects `C.UTF-8` if the locale's character set is ASCII, which also covers a locale that is named but
not installed. Every command refuses an argument that still has U+FFFD.

Tests: `RestoreProcessTest.argumentThatTheLocaleCouldNotDecodeIsRefused`,
`checks/bugs/backup/prefix-in-posix-locale.py`, `checks/bugs/client/changes-prefix-locale.py`.
