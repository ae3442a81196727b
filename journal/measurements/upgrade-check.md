# Upgrades after a crash, the archive, and the shortened manual

Committed fixtures show that old formats open. This check used what three released builds leave on disk when they are killed under load.
The new build was the archive of 8f122c5. All processes shared three CPUs. The scripts were temporary, and are not committed.

## Upgrades

1. The old archive's launcher started three servers with two loops each.
2. 32 threads of the old Java client paid with `runIdempotent`. 12 RESP connections paid under idempotency keys, in each form that the
   build has, and wrote plain keys, keys with TTLs of 3 s and 1 h, and deletes. Every payment credited one fee account and wrote a
   receipt. Clients recorded each payment that they sent, and each acknowledgement.
3. The old `backup` ran under that load. Then all servers got `SIGKILL`, at 1,600 to 3,600 acknowledged writes a second.
4. The new `cluster start` ran on the same directory. Afterwards the new `restore` loaded the backup into a new cluster.

Both clusters had to pass these checks, the restored one for what was acknowledged before the backup began:

- Every acknowledged write is there, and every acknowledged delete holds.
- A payment has its receipt if and only if it has its idempotency record, and each of the 507 balances equals the sum of its receipts.
- A repeat of each acknowledged payment changes nothing. In Java it returns the first result.
- The long TTLs are not shortened, and the short ones expire.

| Old build | Zone round trip | Java payments | RESP payments | Other writes | Committed without a reply | Keys restored | Lost or wrong |
|---|---|---|---|---|---|---|---|
| eea03ff | 0 | 26,950 | 8,991 | 8,985 | 18 | 37,659 | 0 |
| eea03ff | 2 ms | 45,625 | 9,172 | 9,166 | 55 | 44,139 | 0 |
| c272b4d | 0 | 53,067 | 14,345 | 14,339 | 24 | 53,234 | 0 |
| c272b4d | 2 ms | 42,871 | 9,168 | 9,164 | 25 | 39,265 | 0 |
| f4813b2 | 0 | 42,573 | 11,581 | 11,573 | 21 | 63,384 | 0 |
| f4813b2 | 2 ms | 43,171 | 9,382 | 9,374 | 21 | 62,243 | 0 |

The Java figures include 8 s of payments after the upgrade. That client was then killed, which adds to the commits without a reply.
`SIGKILL` keeps the page cache, so this is no test of power loss.

- The Java clients of c272b4d and f4813b2 kept running through the crash and the upgrade, and no call failed. Their `execute`, declines,
  scans and deadlock cycles work. That of eea03ff is refused, and each old `status` fails, as the changelog says.
- c272b4d and f4813b2 had striped counters before the crash.
- A continuous backup of f4813b2 was killed with the servers. The new build resumed its directory, and a restore of it had every acknowledged write.
- The upgrade lengthened TTLs by 4 to 8 s, about the downtime.
- One repeated `TXN.BEGIN` got the retryable `UNAVAILABLE` instead of `DUPLICATE`. The log shows a leadership transfer of its shard. Its record was there.
- In the first run only 45 payments followed the upgrade, while another cluster started on the same CPUs. The second had 3,247.
- Plain values of eea03ff that have a record's form, such as `Sam`, `N` and `L42`, read back unchanged (second runs).

## The archive

It was unpacked in a directory with a space in its name, and run through symlinks to the launcher and to the directory.
Help, invalid options, the commands of docs/security.md, role changes and revocation behaved as documented. The unit's `ExecStart` line
ran from a shell, with `probekv.env` and other paths, addresses and heap; systemd itself and its sandbox options were not run.
`@file` arguments are off and undocumented.

| Defect | Fix | Test |
|---|---|---|
| The launcher ignored every line of `PROBEKV_JAVA_OPTS` after the first, so `-Xmx` in a YAML block scalar had no effect. | It splits at any whitespace, as `cluster start` did for its servers. | `.ci/check-archive` |
| A mistyped `--tls-dir` printed `java.nio.file.NoSuchFileException`. | File errors print the path and the reason. | `FileErrorMessageTest` |

`users.txt`, `jvm.options`, `tls.crt` and `tls.key` were rewritten in 56 ways, as editors on other systems save them. Of the 52 that
keep the content, 51 worked. A certificate with trailing spaces on its lines is refused by Netty's parser, with the file's name. That stays,
since certificates are generated. An empty `users.txt` admits no user.

## The manual

The eight user-facing pages were compared with those of 3c7f0d9.

| False statement | True |
|---|---|
| `probekv feed --end-leases` ends leases. | It needs `--retention`. |
| The default 10 s of `TXN.EXEC` count from its arrival. | Only `TIMEOUT` does. A command that delays others is not retried. |
| Client buffers have a quarter of the heap (older than the rewrite). | They are part of the memory budget. |

Restored: records of disk format 1, the seed rule of `init`, the idle timeout of a token, the guarantee of `SCAN`, the time of a large plain
command, the Java client's send buffer and its limits without a deadline, and the default `--threads`.
