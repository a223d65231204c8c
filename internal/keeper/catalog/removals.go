package catalog

import (
	"bytes"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// An operator at its quota must still be able to take paths out of a name, which takes a version. A keeper reads no version, so
// it cannot tell that one only removes. So such versions are charged to a second account of the operator, whose quota is fixed
// and is never renewed. That is all that a client can gain by lying. See journal/removing-and-mirroring.md.

// RemovalQuota is the quota of that account.
const RemovalQuota = api.RemovalQuota

// removalPrefix is too long for anyone to find a key whose ID begins so.
const removalPrefix = "removals of "

// RemovalAccount returns the ID under which an operator's removals beyond its quota are charged.
func RemovalAccount(operator identity.ID) identity.ID {
	copy(operator[:], removalPrefix)
	return operator
}

func isRemovalAccount(id identity.ID) bool { return bytes.HasPrefix(id[:], []byte(removalPrefix)) }
