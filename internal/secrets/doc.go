// Package secrets recognises key files, so that they are not published. It does no I/O of its own.
//
// A file is judged by what it is: by its name, which its owner chose, and by how it begins, which its format chose.
// Those two say which kind of file it is, and only a kind that its owner writes, such as a script, is searched within.
// Nothing else is, because anyone can put a key into a transaction, and the block that has it must still be stored.
// The one exception is the storing client's [Own] secrets.
//
// Each member of a plain tar is judged as a file. What is compressed or encrypted is not seen.
// See journal/keeping-secrets-out.md.
package secrets

import "fmt"

// Found is the error for a file that is a secret, or a tar that has one.
type Found struct {
	Kind   string // such as "a private key"
	Member string // its path in the tar, if it is in one
	IsOwn  bool   // the file may be of any kind, and has one of [Own] somewhere in it
}

func (f *Found) Error() string {
	if f.IsOwn {
		return "it has " + f.Kind + " in it"
	} else if f.Member != "" {
		return fmt.Sprintf("the tar's member %q looks like %s", f.Member, f.Kind)
	}
	return "it looks like " + f.Kind
}
