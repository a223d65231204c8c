package api

import (
	"fmt"
	"regexp"
	"runtime/debug"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Version says which program a node runs, by its own word. It is zero if the node has not been heard.
type Version struct {
	Protocol rpc.Protocol `json:"protocol" cbor:"1,keyasint,omitempty"`
	// Build is the release's name or the commit, if that is known. It is only for people to read.
	Build string `json:"build,omitempty" cbor:"2,keyasint,omitempty"`
}

// KeeperVersion is the version of one keeper, in a [SwarmReport].
type KeeperVersion struct {
	ID      identity.ID `json:"id" cbor:"1,keyasint"`
	Addr    string      `json:"addr" cbor:"2,keyasint"`
	Version Version     `json:"version" cbor:"3,keyasint"`
}

// ThisVersion returns the version of the running program.
var ThisVersion = sync.OnceValue(func() Version {
	v := Version{Protocol: rpc.ThisProtocol}
	if info, ok := debug.ReadBuildInfo(); ok {
		v.Build = beforeCommit.ReplaceAllString(info.Main.Version, "")
	}
	return v.Sanitized()
})

// beforeCommit matches the start of the name that Go gives to a build with no tag. Every heartbeat has the rest.
var beforeCommit = regexp.MustCompile(`^v.*\d{14}-`)

// maxBuild is in bytes.
const maxBuild = 32

// Sanitized returns v without a name that is too long to keep for every host, or unfit for a terminal.
func (v Version) Sanitized() Version {
	const allowed = "+-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	if len(v.Build) > maxBuild || strings.TrimLeft(v.Build, allowed) != "" {
		v.Build = ""
	}
	return v
}

// String returns the version as `status` shows it.
func (v Version) String() string {
	switch v = v.Sanitized(); {
	case v.Protocol == 0:
		return "unknown"
	case v.Build == "":
		return fmt.Sprint("protocol ", v.Protocol)
	}
	return fmt.Sprintf("%s (protocol %d)", v.Build, v.Protocol)
}
