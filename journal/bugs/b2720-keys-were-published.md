# B2720: keys were published by pipes, the gateway and S3, and chains' keys by `put`

Status: fixed.

## How it showed
A second model stored an operator's config with `put -`, a private invitation with `aws s3 cp`, and a validator's key with `put node/`. Each exited 0, and a guest read them back.

## Cause
Only the command searched, only files, and only for Holdfast's own keys.

## Fix
`client` searches all that it is given, and knows the usual key files, also in a plain tar. See [the design](../keeping-secrets-out.md), which has the costs.

## What is left
If the Complete of an S3 upload leaves out a part by which later ones were searched, a key in those may have left before the refusal. That is open as [B5153](b5153-a-key-leaves-if-a-complete-omits-a-part.md).
The client's own key and S3 secret no longer depend on that: each part is searched for them, with its neighbours, before it is stored. Only halves that were sent in parts which were not neighbours can leave, and the Complete that would join them is refused.
For other keys it needs an upload too large to be held, of a tar, whose parts as sent are no such tar. To store nothing before the Complete would end it, but takes a disk as large as the upload.

## Tests
`TestNoByteOfAKeyReachesAHost` in `e2e` and in `s3/cmd/holdfast-s3`, `TestEveryWayInRefusesAKeyUnlessSecretsAreAllowed` in `client`, and those of `internal/secrets`.
