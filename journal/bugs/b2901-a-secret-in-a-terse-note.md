# B2901: a secret in a note that neither begins nor is named like one is stored

Status: limit.

## How it showed
`bob.txt`, with `Host 3` on its first line and a private invitation on its second, passes. ba470c3f refused it, and also any block in text that quoted an invitation.

## Why no fix is possible
`Block 3`, and then a stranger's memo, is the same file but for one word that no list can foresee, and must be stored (P335). To refuse only secrets that are valid in this network does not tell them apart either: once one invitation has leaked, anyone can copy it into every block.

## What users see
docs/secrets.md says which text is searched within. Emails, most notes in English, and files with names such as `notes.txt` or `invite*` are.

## Tests
`TestABlockInTextIsNoLetter` in `internal/secrets` has the blocks that must pass.

## The argument, checked
A second model tried to break it, by reading. It holds for invitations and for others' keys. To refuse only unrevoked invitations would still let any holder of one stop the archive until the admin acts.
It does not cover the storing client's own key, which no stranger has. So that one, and the S3 secret that follows from it, are now looked for anywhere in any file. See [the design](../keeping-secrets-out.md#the-clients-own-key), `own_test.go` in `internal/secrets`, and `TestTheFrontsOwnSecretsAreRefusedAnywhereInAnUpload`.
