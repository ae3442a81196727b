# Generated classes cut the codec by a fifth, and the rest is cache misses

**Problem.** The codec took 4.4 µs a payment on the leading loops, and was [described](../measurements/three-server-profile.md) as generic and interpretive.
It was in fact already one composition of method handles for each record. A profile of three one-loop servers, saturated and scaled to 44 µs for all loops, put 4.5 µs under `Codec`:

| Part | µs |
|---|---|
| Lambda forms, and the checks of `invokeExact` on handles that are not constants | 1.4 |
| Finding a variant's tag through `ClassValue` | 0.24 |
| Boxing of added components, and casts | 0.2 |
| Validating and hashing writes | 0.6 |
| Copying bytes, all fields together | 0.26 |
| Varints, bounds checks and allocation | 1.8 |

Lists, nullable values, variants and additions were shared static methods with a bound codec. The compiler had compiled each once, with a polluted profile, and did not inline it again.

## Options

| Option | Verdict |
|---|---|
| More combinators: `guardWithTest`, `countedLoop`, `tableSwitch` | Not built. Each new shape spins a class, and creating the handles already took 0.8 s of a server's start. |
| A clone of each shared method's class for every use | Not built. It fixes the profiles, and keeps the lambda forms. |
| An annotation processor | Not built. It cannot reach private records, and the tests' own records would need it too. |
| Bytecode from ASM | It would become a dependency of every application that uses the client. |
| **A hidden class for each record, from an assembler of 400 lines** | Chosen. It is a nestmate of its record, and nested codecs are static final fields. The JVM verifies it. |

The declaration is still the only schema, and the bytes are unchanged: `SchemaTest`, `CodecFuzzTest` and the released formats passed without an edit.
The generator replaces `CodecCompiler` and half of `ValueCodecs`. A record must now be in the module of `Codec`, which is true of the class path and of the client's modules.

## Its own gain

| | Method handles | Generated |
|---|---|---|
| Under `Codec`, of 44 µs on the loops; one profile each, on a busy machine | 4.5 | 3.6 |
| Creating the codecs of requests and replies, ms | 514, 481, 427 | 349, 339, 315 |
| Then those of peers' messages, ms | 544, 271, 297 | 158, 148, 154 |

**The goal of half is missed.** The first guess was 2 µs, the sum of the table's first three rows. But much of a lambda form's time was the first touch of the message's fields,
which now falls to the generated method. The largest remaining parts are the lookup of a variant by its class (0.26), copies (0.25) and virtual dispatch (0.22).

## Not built

- **Writing into the socket's direct buffer.** The copy from the heap took 0.13 µs a payment, and `WireWriter` would need a second implementation.
- **Values that refer to their frame.** That saves 0.9 of 7.3 KB of garbage, but one waiting prepare would keep 64 KiB that no budget counts. Instead, peers' frames and
  replies go through one reused buffer for each thread. Frames were 1.0 KB of garbage a payment, of which the clients' requests remain.
- **A generated `instanceof` chain for variants.** It might save 0.3 µs. The compiler prunes branches that it has not seen, so each new kind of message would deoptimize the chain, at the start of a failover.

## A wrong guess: type checks

On JDK 17 a check against an interface writes a cache in the class, which threads then contend for, and every message has several interfaces. So the flat profile might have hidden that.
`perf` sampled instruction addresses, and a script looked for the `repnz scas` of such a check within 45 bytes of each. It found 1.6% of a one-loop server's loop, 2.2% with three loops, and 0.3% in the client.
