package admin

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// unfoundedFile is in the folder from [Init] until the first end-wait. It cannot be in a keeper's
// folder, since the copy of that which Init made is also what a lost keeper is restored from.
func (n *Network) unfoundedFile() string { return filepath.Join(n.dir, "unfounded") }

func (n *Network) noteUnfounded() error {
	return config.WriteFile(n.unfoundedFile(), []byte(time.Now().UTC().Format(time.RFC3339)+"\nThis network was made then. `holdfast end-wait` founds its catalog, and removes this file.\n"+
		"Once that has been done, remove the file from every copy of this folder too.\n"))
}

// IsNew reports whether the network's first catalog has yet to be founded.
func (n *Network) IsNew() bool { return exists(n.unfoundedFile()) }

// foundingTime is how long after [Init] a folder that says that its network is new is believed.
const foundingTime = 24 * time.Hour

// MayBeEarlyCopy reports whether the folder has said for so long that its network is new, that another copy may have founded it.
func (n *Network) MayBeEarlyCopy() bool {
	text, err := os.ReadFile(n.unfoundedFile())
	date, _, _ := strings.Cut(string(text), "\n")
	made, _ := time.Parse(time.RFC3339, date) // Release 0.1.0 wrote no date, which passes for long ago.
	return !errors.Is(err, os.ErrNotExist) && time.Since(made).Abs() > foundingTime
}

// ConfirmNew records the admin's word that no copy of the folder has founded the network, if this one has not.
func (n *Network) ConfirmNew() error {
	if !n.IsNew() {
		return nil
	}
	return n.noteUnfounded()
}

var errResuming = rpc.Errorf(rpc.Unavailable, "the keepers have yet to end their wait")

// EndWait founds the catalog of a new network, or has the keepers go on without the hosts that are away. If that would
// end not_found for good, it is an [api.ErrWouldLoseCatalog] unless acceptLoss is set. Keepers that have only
// restarted need neither: it waits for them, and if ctx ends first, that is no error.
func (n *Network) EndWait(ctx context.Context, acceptLoss bool) (ended api.WaitEnded, err error) {
	req := api.EndWaitRequest{NewNetwork: n.IsNew() && !n.MayBeEarlyCopy(), AcceptLoss: acceptLoss}
	err = n.retryOrder(ctx, "the wait may not have ended", func(keepers *api.Keepers) error {
		reply, err := api.Ask(ctx, keepers, api.EndWait, req)
		if err == nil || ctx.Err() == nil { // A call that ctx cuts off says nothing new.
			ended = reply
		}
		if reply.Resuming {
			return errResuming
		}
		return err
	})
	if err != nil && !ended.Resuming {
		return ended, err
	} else if n.IsNew() {
		return ended, disk.RemoveFile(disk.Existing(n.dir), filepath.Base(n.unfoundedFile()))
	}
	return ended, nil
}
