package rig

import (
	"errors"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func (s *Swarm) AwaitStatus(what string, ok func(api.SwarmReport) bool) (status api.SwarmReport) {
	s.Helper()
	s.Await(what, func() bool {
		var err error
		status, err = s.Client.Status(s.Context())
		return err == nil && ok(status)
	})
	return status
}

func LineOf(status api.SwarmReport, n *Node) api.HostReport {
	return status.Hosts[slices.IndexFunc(status.Hosts, func(h api.HostReport) bool { return h.ID == n.Self.ID() })]
}

// FirstWarning passes over the one about keepers that have never been started. A test's network has
// such keepers in its set, and that warning begins a grace after the test does.
func FirstWarning(status client.SwarmReport) string {
	for _, w := range status.Warnings {
		if !strings.Contains(w, "have not worked since they were added") {
			return w
		}
	}
	return ""
}

// AwaitComplete waits until the keeper stops waiting for hosts by itself, and then runs end-wait.
func (s *Swarm) AwaitComplete() {
	s.Helper()
	if s.AwaitSure(); s.EndWait().CatalogLost {
		s.AwaitCatalogLost()
	} else {
		s.AwaitNotFound()
	}
}

func (s *Swarm) AwaitCatalogLost() {
	s.Helper()
	s.Await("a miss to be put down to the lost catalog", func() bool {
		_, err := s.Client.Stat(s.Context(), client.ContentID{1})
		if client.CodeOf(err) == client.NotFound {
			s.Fatalf("a catalog that was lost says: %v", err)
		}
		return errors.Is(err, client.ErrCatalogLost)
	})
}

func (s *Swarm) AwaitSure() api.SwarmReport {
	s.Helper()
	return s.AwaitStatus("the wait for hosts to end", func(r api.SwarmReport) bool { return r.Complete && !r.AwaitsHosts })
}

// WantAllHostsGood asks the swarm's keeper, and no other.
func (s *Swarm) WantAllHostsGood() {
	s.Helper()
	status, err := api.Status.Do(s.Context(), rpctest.Client(s.T, s.Operator), s.Keeper.Peer(), rpc.None{})
	s.Must(err)
	for _, h := range status.Hosts {
		if h.Standing != api.Good {
			s.Errorf("host %s is %s", h.ID.Short(), h.Standing)
		}
	}
}

// AwaitAllWell waits until the files can be fetched, the client's own challenge finds
// all their slots, and status says as much. No host may have been blamed meanwhile.
func (s *Swarm) AwaitAllWell(files ...File) {
	s.Helper()
	var stored []client.Stored
	for _, f := range files {
		s.AwaitFile(f)
		stored = append(stored, client.Stored{CID: f.Cid})
	}
	s.Await("every slot to be proved", func() bool {
		verdicts := slices.Collect(s.Client.Verify(s.Context(), stored, client.ProofsOnly))
		return !slices.ContainsFunc(verdicts, func(v client.Verdict) bool { return v.Err != nil })
	})
	s.AwaitStatus("status to be sure of every file", func(status api.SwarmReport) bool {
		return status.Complete && status.Files >= int64(len(files)) && status.SlotsLost == 0 &&
			!Warns(status, "have been heard") && !Warns(status, "no packing list")
	})
	for _, h := range s.Hosts {
		c := rpctest.Client(s.T, h.Self)
		if account, _ := api.AccountOf.Do(s.Context(), c, s.Keeper.Peer(), api.AccountRequest{}); account.Conduct.Lies+account.Conduct.FailedReads > 0 {
			s.Errorf("an honest host was blamed: %+v", account.Conduct)
		}
	}
}

// IsWorking reports whether the first keeper sends clients to k.
func (s *Swarm) IsWorking(k *Node) bool {
	welcome, err := api.Hello.Do(s.Context(), rpctest.Client(s.T, s.Operator), s.Keeper.Peer(), rpc.None{})
	s.Must(err)
	return slices.Contains(welcome.Keepers, k.Peer())
}

func Warns(status client.SwarmReport, words string) bool {
	return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, words) })
}

func (s *Swarm) AwaitWarning(words string) (status client.SwarmReport) {
	s.Helper()
	s.Await("a warning with "+words, func() bool {
		status, _ = s.Client.Status(s.Context())
		return Warns(status, words)
	})
	return status
}

// These tests are of what a stranger, or one bad file, can do to a repair.

func AnyReport(api.SwarmReport) bool { return true }
