# A key pattern or a truncated user file granted other keys (KB200)

**Found by** model testers: `access/pattern-class-with-final-hyphen` and `leads/truncated-user-file-widens-rights`. Both hold now.

## A class that ends in a hyphen

`acct[:-][0-9]*` granted `acct:card:7`. Like Redis, the matcher reads `:-]` as a range, while the check for an unclosed class was a second parser that did not.

The matcher now reports its own ambiguous classes, and a user's pattern with one is refused: an unclosed class, and a range that ends in `]` or `\` or has only one ASCII end, which Redis orders as signed bytes.
Taking the hyphen literally would have given one text two meanings, here and in `SCAN MATCH`. Loading the file without that user would lock a payment service out at an upgrade; the refusal stops only the first upgraded server.

`KeyPatternsTest` compares 30,000 random patterns with regular expressions from an independent translation.

## A truncated file

A copy that ended after a digest, or after `keys={*`, gave that user all keys or too many. Such a file cannot be told from one that an editor saved without a final line break, and 1.2.0 accepts those.

| File | A last line without a line break |
|---|---|
| With the notice that `add-user` now writes before a user with attributes | Refused, at a start too |
| Any other, at a reload | Refused if it adds or changes a user who has or had attributes |
| Any other, at a start | Accepted, as by 1.2.0 |

**Still possible:** a server starts on a truncated file of 1.2.0; or a new user's line was written by hand without its marker, and the copy ends exactly after the digest. A checksum would close both, but forbid editing the file.

`UserFileTest` tries every length of a file, at a start and at a reload.

## The marker

The unreleased work after 1.2.0 had renamed the marker `#since-1.2`, so every user with attributes became a comment at an upgrade. A model tester showed that too. `readsTheAttributesOfRelease120WithoutAFinalLineBreak` has the released text.
