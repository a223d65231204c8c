package volunteer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// askTime is how long a person waits for the keepers' account.
const askTime = 10 * time.Second

// newsTime is ample for every keeper to hear that one has reached a host.
const newsTime = 5 * time.Second

// Report is all that is known of a host. Its JSON is what `holdfast host status` prints.
type Report struct {
	Dir     string      `json:"dir"`
	ID      identity.ID `json:"id"`
	Shelves int         `json:"shelves"`
	Used    int64       `json:"bytes_used"` // of the disk, the trash included
	Trash   int64       `json:"bytes_trash"`
	Space   int64       `json:"space"`   // zero for no limit
	Traffic int64       `json:"traffic"` // its monthly budget; zero for none
	Admission

	Running *host.Status `json:"running"` // nil if it is not
	Account *api.Account `json:"account"` // nil if the keepers gave none
	Why     string       `json:"why"`     // it has that standing, or no account

	// NotJoined means that the keepers do not know it, or that none has reached it or can be asked. Its owner has not asked to leave.
	NotJoined bool `json:"not_joined,omitempty"`

	Leaving bool `json:"leaving"`
	Safe    bool `json:"safe_to_switch_off"` // for good
	// NotHandedOver names the shelves that a leaving host still has, once it has no seat.
	NotHandedOver []string `json:"shelves_not_handed_over,omitempty"`
	// Unreadable names the shelves whose files cannot be opened, which only their owner can get rid of.
	Unreadable []string `json:"shelves_unreadable,omitempty"`
	Warnings   []string `json:"warnings,omitempty"`

	denied bool // the keepers refuse its key or its program, so they will never give an account
}

// Report asks the host's disk, the host if it is running, and the keepers. Only
// a folder that cannot be read is an error.
func (f Folder) Report(ctx context.Context) (Report, error) {
	settings, err := config.LoadHost(string(f))
	if err != nil {
		return Report{}, err
	}
	self, err := config.LoadKey(string(f))
	if err != nil {
		return Report{}, err
	}
	// In this order: once it is leaving, no shelf can come that the list lacks.
	r := Report{Dir: string(f), ID: self.ID(), Space: int64(settings.Space), Traffic: int64(settings.Traffic), Leaving: f.Leaving(), Running: f.Running()}
	usage, err := shelf.Measure(config.DataDir(string(f)))
	if err != nil {
		return Report{}, err
	}
	r.Shelves, r.Used, r.Trash = len(usage.Shelves), usage.Total, usage.Trash
	r.Unreadable = namesOf(usage.Unreadable)

	client := rpc.NewClient(self, rpc.ClientOptions{})
	defer client.Close()
	keepers := api.NewKeepers(client, settings.Keepers)
	working, set := host.KnownKeepers(config.DataDir(string(f)))
	keepers.Learn(working)
	for _, set := range []identity.SignedSet{settings.Set, set} {
		_, _ = self.Trust().Adopt(set) // The host ignores a false one too.
	}
	r.conclude(askAccount(ctx, keepers, r.Leaving, api.AccountRequest{Shelves: usage.Shelves, Trashed: usage.Trashed}))
	// A host that has joined has saved a set there. The records of mounts would not do, since they may be another user's.
	if r.Safe && r.Running == nil && len(set) == 0 && r.Shelves == 0 && r.Trash == 0 {
		return Report{}, fmt.Errorf("%s has none of the host's files, so nothing shows what it holds. If its disk is not mounted, mount it. Otherwise start the host. Then run this again",
			config.DataDir(string(f)))
	}
	if r.Account != nil { // A stopped host has not heard whether its invitation has been revoked.
		asking, cancel := context.WithTimeout(ctx, askTime)
		defer cancel()
		_, _ = keepers.Welcome(asking)
	}
	vouchers, err := config.LoadVouchers(string(f), self)
	if r.Admission = admissionOf(vouchers, self.Trust().Set()); err != nil {
		r.Warnings = append(r.Warnings, err.Error()+". Start the host with --join and a private invitation")
	}
	if r.Leaving && !r.Safe && r.Account != nil && r.Account.Seats == 0 {
		r.NotHandedOver = namesOf(usage.Shelves)
	}
	return r, nil
}

func namesOf(shelves []group.ShelfID) (names []string) {
	for _, id := range slices.SortedFunc(slices.Values(shelves), group.ShelfID.Compare) {
		names = append(names, shelf.Name(id))
	}
	return names
}

// Stuck reports whether a leaving host has only shelves that no successor can take, that cannot be opened,
// or whose groups cannot be repaired, or is refused by the keepers, so that waiting will not help.
func (r Report) Stuck() bool {
	a := r.Account
	if a == nil {
		return r.Leaving && r.denied
	} else if !r.Leaving || !a.Complete || a.Seats > 0 || r.Running == nil || r.Shelves == a.Superseded {
		return false
	}
	// A stuck shelf is needed too if the slots that its successor cannot take are listed.
	return a.Needed <= r.Running.Stuck && r.Running.Stuck+len(r.Unreadable)+a.Stranded+a.Superseded >= r.Shelves
}

// askAccount names the shelves only once they can make a difference, and are few.
func askAccount(ctx context.Context, keepers *api.Keepers, leaving bool, held api.AccountRequest) (api.Account, error) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	account, err := api.Ask(ctx, keepers, api.AccountOf, api.AccountRequest{})
	shelves := len(held.Shelves) + len(held.Trashed)
	if err != nil || !leaving || account.Seats > 0 || shelves == 0 {
		return account, err
	}
	if shelves > codec.MaxElements {
		account.Needed = shelves
		return account, nil
	}
	return api.Ask(ctx, keepers, api.AccountOf, held)
}

// conclude takes in the keepers' answer.
func (r *Report) conclude(account api.Account, err error) {
	switch {
	case err == nil:
		r.Account, r.Why = &account, why(account)
		if s := r.Running; account.Standing == api.Silent && s != nil && s.Problem == "" && time.Since(s.PingedAt) < newsTime {
			r.Why = "but a keeper has just reached it, and the others should hear of that in a moment"
		} else if account.Standing == api.Leaving && !r.Leaving && !account.NeedsPublicAddr && s != nil && s.Problem != "" {
			r.Why = s.Problem // Its owner has not asked for that.
		}
		// Until the keepers know that it is going, they may count on it as a witness.
		known := account.Standing == api.Leaving || account.Standing == api.Gone || account.Standing == api.Banned
		r.Safe = r.Leaving && known && account.Complete && account.Seats == 0 && account.Needed == 0 && r.Shelves == account.Superseded
	case rpc.CodeOf(err) == rpc.NotFound: // Keepers that have lost their catalog say so too, and may need its trash.
		r.Why, r.Safe = "it has not joined the swarm", r.Leaving && r.Shelves == 0 && r.Trash == 0
		r.NotJoined = !r.Leaving
	default:
		r.Why, r.NotJoined = err.Error(), !r.Leaving && r.Running != nil && r.Running.PingedAt.IsZero()
		r.denied = rpc.CodeOf(err) == rpc.Denied
	}
	r.Warnings = r.warnings()
}
