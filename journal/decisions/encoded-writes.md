# Writes stay encoded, and a follower's entry decodes in 0.17 µs a payment

## Problem

A commit's writes were decoded into a `Write`, a `Key` and up to two arrays each on the coordinator, the shard's leader and
both followers, and encoded again at each hop. Each decoding hashed every key again. A follower allocated 2.1 KB a payment.

## Design

`WriteList` has the bytes of a `List<Write>` and three integers for each write: its end, its key's hash and its slot.
Decoding validates and hashes in one pass, and encoding is one copy. `WriteCursor` reads it, and is a `KeyView`, as `Key`
is. So the lock table and the value table look up a key inside a message without an object.

- **No format changed.** `WriteListTest` compares bytes and fields with the codec of `List<Write>` on 20,000 random lists, and
  requires both to accept and refuse the same 100,000 corrupted ones, at each cluster version.
- **Additions.** `AddStripes` keeps two components in the message's envelope, outside its own bytes. Inside a list they are in
  line, and a list that has such a write goes through the generic codec in both directions. Only restriping sends them.
- **It is still a `List<Write>`,** which decodes on each `get`. That kept about 60 callers compiling while they were converted,
  and remains for cold paths. An allocation profile of `payments` attributes 17 bytes a payment to it.
- **A follower's lists refer to the log entry** instead of copying from it. A prepare that waits 200 ms gets a copy, so that an
  in-doubt transaction cannot keep an entry of a MiB alive. After one tick, 25 ms, a saturated follower copied 200 bytes a payment.

Its cost does not depend on the number of servers.

## Gains

See the table in [value-table.md](value-table.md). The list by itself made a follower worse, 3.2 KB instead of 2.1, while
its users still decoded it. Sharing the entry and the empty lists took it from 1,053 to 430 bytes.

## Not built: flat tables of prepares

The plan was to keep waiting prepares and outcomes in slabs, and to parse an entry without any object. What remains allocated
is one `Prepare`, `TxnId`, participant array and list header for each prepare, and a map node for each that waits.

With all data in the CPU's cache, the best of 3,000 short rounds takes 0.17 µs a payment to decode, including validation and
hashing, and 1.15 µs in all. The map of prepares is 2% of the profile. So a second, flat form of a prepare could gain about
0.1 µs on each follower. The leader would still need the record, and every vote, checkpoint and recovery would need both forms.

Outcomes were already arrays. Their first search sorted a whole checkpoint's commits on the loop, which was 0.16 µs a payment in
an overloaded cluster. It now builds a hash index in linear time, for 12 bytes a commit instead of 4. That gain was not timed.

## Mistakes

- Encoding moved into the constructor of `Commit`, so a put with a null kind failed as an internal error of the client instead
  of a refused argument. `Limits.checkWrite` now refuses it.
- `select` changed from group numbers to indexes with the same signature, while the feed's prefix filter began to use it. Both
  changes compiled, and the filter delivered wrong writes until `ChangeFeedTest` ran on the merge.
