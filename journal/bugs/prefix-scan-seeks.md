# A prefix scan sought every run of every partition twice per slot

A scan of a prefix without a hash tag ended its iteration at each other key, and sought the prefix in that slot or the next: up to 131,000 seeks.
Expiry partitions and sorted runs each multiplied the cost of a seek. With many TTLs and 88,000 keys, such scans ran for over 218 s.

The scan now steps over other keys, and seeks only after 64 KiB of them in one slot, which costs about as much as a seek. A page ends after 8 MiB of skipped keys.
Keeping each partition's cursor across seeks was not built: it would not have helped the main partition's runs.

With 60,000 keys and six TTLs, a scan of 100 keys took 0.31 and 0.19 s, against 5.1 to 5.4 s before, and 1.3 to 1.4 s without partitions. The runs were separate, on a busy machine.
A scan of a large store now reads all small slots whole; that was not timed. `PinnedSnapshotTest` counts the seeks and the steps.
