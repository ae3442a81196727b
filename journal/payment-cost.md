# The CPU cost of a payment

## Problem

Striped counters cut the messages of a payment from 5.0 to 1.7, but three servers on 12 cores still saturated at the rate
of `eea03ff`.

## Inlining limits

On 48 two-core servers, the limits in `jvm.options` cut the C2 compiler from 34% to 5% of a core, and a payment from 930
to 790 µs. On 12 cores, at 90,000/s offered from 10 s after the start, the default limits committed 77,346/s at 133 µs,
and similar limits 89,635/s at 95 µs. These are single runs.
