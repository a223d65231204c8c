# B2900: keys passed the search in letters, and in some plain tars

Status: fixed.

## How it showed
A second model stored new keys on a real swarm, and looked for them on the hosts' disks. A node key was there after `tar c -V label`, `tar c --format=v7`, a tar of a folder whose name is in Windows-1251, and a tar that had a `.tar`.
An invitation or config in a pasted email passed too, which ba470c3f refused. So did the key files of Aptos and the exports of Lotus, a config with CR for its line ends, a key in a Markdown fence, and one that OpenSSL printed with `-text -noout`.

## Cause
A first header needed the magic, which GNU tar leaves out of a label, and a name in UTF-8. A member was never a tar, and a letter was no kind of file.

## Fix
The magic may be zeros, and a name shorter than a hash may be in any encoding. Neither helps a stranger much, who could already write the magic: what keeps a block from being a tar is its chain's own first bytes.
A member that is named `*.tar` and begins as one is followed to its end. Emails and notes are [searched within](../keeping-secrets-out.md).
The cost: a format with under 32 bytes of its own before a stranger's, none of them a control character, can be made to look like a tar. Before, those bytes also had to be nearly UTF-8.

## Tests
Those of `internal/secrets/openings_test.go`, and `TestKeysAreKnownHoweverTheyWereSaved`.
