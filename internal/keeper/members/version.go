package members

import (
	"errors"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// versionAfter returns what is known of a host's version after a ping has failed. A host
// counts as too old only while it runs, so that the warning ends if it is switched off.
func versionAfter(failedPing error, known api.Version) api.Version {
	if old, ok := errors.AsType[rpc.OldPeerError](failedPing); ok {
		return api.Version{Protocol: old.Protocol}
	} else if known.Protocol.Check() != nil {
		return api.Version{}
	}
	return known
}
