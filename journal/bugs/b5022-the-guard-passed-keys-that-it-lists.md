# B5022: the guard published keys that its guide lists

Status: fixed.

## How it showed
Four models, three as users and one by reading, had these stored with exit 0, and deleted by `--remove`.

| what passed | cause | fix |
|---|---|---|
| One raw key in 35 | A key with no control byte was "text" | Only printable UTF-8 is |
| gpg's export as a backup | A trust packet follows the key | That is allowed, and so are keys of version 5 and 6, and RSA of any size |
| A Cosmos keyring, from within its folder | The path was judged as it was typed | It is made absolute, and judged with and without its links. The files are also known by their header |
| `publisher.key`, `checkpoint-signer.hex` | `pub` or `checkpoint` anywhere in a name excused it | Only words such as `pubkey` and `.pub` do, and `signer` says key |
| S3 credentials in `.s3cfg`, `compose.yml` or a command; a `NODE_SEED` with no quotes | One spelling was known | Any case, separator and quotes |
| PKCS #8 under PBES1, RSA of 512 bits, a `~~~` fence | Not listed | Listed |
| Tars with Ant's magic | The version was compared too | Only the five letters are |

The old tests had one made-up key of each kind, with the bytes that their author had thought of.
Some digests were refused, such as `*.b3sum` and `private-testnet.checksum.txt`. They now pass.

The client's own secrets are now found anywhere in any file: see [B2901](b2901-a-secret-in-a-terse-note.md).

## Tests
`tools_test.go` in `internal/secrets` makes new keys at each run, with OpenSSL, ssh-keygen and GnuPG, and thousands of random ones. No tool of Cosmos or of any other chain was run, nor a GnuPG that makes version 5.
`TestAKeyIsKnownByItsFolderHoweverItsPathIsWritten` and `TestEveryWayInRefusesAKeyUnlessSecretsAreAllowed` are in `internal/client/upload`.
