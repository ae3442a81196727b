# The Kafka example gave every key a TTL of 0

Its manual promised writes "as in `probekv changes`", but it had an encoder of its own. That wrote `"ttl_ms":0` for a key
without expiry, omitted `idempotency_record`, and always used `value_base64`. Its reconciler was written against the same
encoder, so the check passed. It also could not pass credentials.

Correcting the second encoder would have let the two diverge again. Both now use `WriteFields`, which returns a map and so
adds no JSON library to the client. The reconciler follows the manual: any `ttl_ms` field means that the key expires. With the
old publisher it therefore loses every key that was put.

Text can grow sixfold when JSON escapes it, so the publisher divides a value by its encoded size, no longer by its length.
