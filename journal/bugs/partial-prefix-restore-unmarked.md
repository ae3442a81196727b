# A partial restore of a prefix was not marked

A model tester found that `backup` accepted the target of `restore --allow-partial --prefix`, which had 80 of 20,000 keys.

The prefix excluded the marker keys of the source's incomplete restore. The transaction that ends such a restore now writes
`{probekv:restore}:partial-source`. As after any partial restore, `backup` and a further `restore` refuse the cluster until that key is deleted.

`checks/bugs/backup/partial-prefix-restore-unmarked.py` shows it.
