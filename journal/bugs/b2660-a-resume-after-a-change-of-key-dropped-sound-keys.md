# B2660: after a change of key, one lost leaf made `name resume` drop sound keys

Status: fixed.

## How it showed
Two models that tested the fix of [B2492](b2492-one-lost-leaf-hid-a-whole-name.md) each found it on real processes. An operator's key was replaced and revoked, and then a leaf was lost (P169, P180).
If no version was whole, the resume began the name empty, and exited 0. If one was, it advised going back to that one, which kept 301 of 6,300 keys. A resume from the latest kept the lost leaf, so `ls` still failed.

## Cause
A damaged version that a revoked key had signed was passed over in silence. A resume from `@N` did not look at that version's nodes.

## Fix
A revoked signer is refused whether or not its version is whole, and the advice names the highest version that is partly readable.
A resume from a damaged `@N` follows the same rule as any other, but goes back only through N's known ancestors, and not past an earlier resume.
It first went through every lower version. A model that tested that got back the files of a revoked key's version, which the owner had once rejected.

Since [a lost node is a gap](../a-lost-node-is-a-gap.md), a resume goes on from the damaged version itself, and takes nothing from any other.

## Test
`TestAResumeAsksBeforeItKeepsWhatARevokedKeySignedBesideALostLeaf` and `TestAResumeFromADamagedVersionTakesNothingFromOneThatWasRejected` in `internal/keeper/tests/names`.
