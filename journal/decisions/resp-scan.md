# The cursor of the plain SCAN

redis-cli, redis-py and go-redis parse `SCAN`'s cursor as an integer, and a position here is a key of up to 4 KiB.

| Option | Result, on paper |
|---|---|
| A slot, with whole slots per page | One hash tag can have millions of keys. |
| A slot and an offset | Omits keys when the caller deletes what it scans, which is the commonest use. |
| A slot and a hash of the last key | Each page searches the slot again: quadratic. |
| A slot, and the id of a position that the server remembers | Chosen. Pages end between slots where they can, so most cursors need no memory. An unknown id restarts the slot with the largest page. |

A comparison with Valkey 9.1.0 found no difference in 8,961 random commands (`SET`, `SETEX`, `PSETEX`, `SETNX`, `INCR`,
`DEL`, `EXPIRE`, `PEXPIRE`, `PERSIST`, `TTL`, `PTTL`, in pipelines and `MULTI`, with invalid arguments), or in the keys that
600 random patterns returned. Error texts were not compared, and lifetimes were rounded to 1,000 s.

## Who keeps a position

The server remembered the latest 1,024 positions, so 1,100 calls of other clients restarted a scan's slot, and a slot that exceeds one page
never ended. Now a scan keeps only its two latest positions, and a connection can fill a quarter of 24 MiB. Two bits of the cursor count
restarts, so a scan that alternates between servers ends with an error instead of running forever.

## The cost of a pattern

Backtracking took the pattern's length times the key's: a second for one page of 4 KB keys. A pattern has at most 128 elements after its
literal prefix, so two words hold all of its states, and a match takes one step for each byte. A call on 250 such keys takes 20 ms at the client.
