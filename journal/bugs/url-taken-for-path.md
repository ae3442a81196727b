# A backup to `s3://` reported success, and stayed on the local disk

`Path.of("s3://bucket/prefix")` is the relative path `s3:/bucket/prefix`, and a continuous backup creates its directory.

A check in `backup` would have left `restore`, `--data-dir`, `--tls-dir`, `--dir` and every later option open to the same
mistake. So the command line's converter for `Path` refuses any argument that starts with a scheme and a slash, with exit
code 2. One slash is enough, because scripts that join paths reduce two to one. `./s3://bucket` still names the local
directory, which is how an operator reaches a backup that an earlier release wrote there.
