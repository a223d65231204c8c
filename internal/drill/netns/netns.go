// Package netns gives a drill a network of its own, in which the kernel cuts,
// caps and counts the traffic of each loopback address. It needs Linux, and
// the programs ip, tc and nft.
package netns

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// ErrUnsupported means that this machine, or this user, cannot have a private network.
var ErrUnsupported = errors.New("no private network (it takes Linux with ip, tc and nft, and root or user namespaces)")

// Network is the private network of this process and its children. Only
// [Enter] makes one, so the machine's own network is never touched. Its
// methods are safe for concurrent use.
type Network struct {
	// MTU is the largest packet on capped links, or zero for Ethernet's. Set it before [Network.Cap].
	MTU int

	mu       sync.Mutex
	cuts     []*Cut
	counters int

	capped []Link
	queue  time.Duration
	late   atomic.Pointer[lateness]
}

// Packets are dropped on arrival, as a sender would notice a drop on the way
// out. They are counted on the way out, as a dropped one has still been sent.
const tables = `
table ip drill {
	chain cuts { type filter hook input priority 0; }
	chain counters { type filter hook output priority 0; }
}`

func setUp() (*Network, error) {
	if err := errors.Join(ip("link set lo up"), nft(tables)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return new(Network), nil
}

func ip(script string) error  { _, err := run(script, "ip", "-batch", "-"); return err }
func tc(script string) error  { _, err := run(script, "tc", "-batch", "-"); return err }
func nft(script string) error { _, err := run(script, "nft", "-f", "-"); return err }

func run(script, program string, args ...string) ([]byte, error) {
	if _, err := exec.LookPath(program); err != nil {
		program = "/usr/sbin/" + program // An ordinary user's PATH lacks it.
	}
	var stderr bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(script+"\n"), &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, nil
}
