package members

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// versionAfter returns what is known of a host's version after a ping has failed. A host counts as too old
// only until it has been silent for a grace, so that the warning ends if it is switched off.
func (w *Monitor) versionAfter(now time.Duration, failedPing error, known api.Version) api.Version {
	if old, ok := errors.AsType[rpc.OldPeerError](failedPing); ok {
		w.tooOldAt = now
		return api.Version{Protocol: old.Protocol}
	} else if known.Protocol.Check() != nil && now-w.tooOldAt > w.deadline.Grace() {
		return api.Version{}
	}
	return known
}

func isTooOld(v api.Version) bool { return v.Protocol != 0 && v.Protocol.Check() != nil }

func tooOldHosts(v *view.View) (protocols map[group.HostNum]rpc.Protocol) {
	for i := range v.Hosts {
		if version := v.Hosts[i].Status.Version; isTooOld(version) {
			if protocols == nil {
				protocols = map[group.HostNum]rpc.Protocol{}
			}
			protocols[group.HostNum(i)] = version.Protocol
		}
	}
	return protocols
}

// hearTooOld tells a keeper that has restarted which hosts are too old. It would not ping those that have lost their seats.
func (t *hostTable) hearTooOld(protocols map[group.HostNum]rpc.Protocol) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for num, protocol := range protocols {
		if h := t.hosts[num]; h != nil && h.statusAt.IsZero() && h.status.Version.Protocol == 0 {
			h.status.Version.Protocol = protocol
		}
	}
}

// NoteTooOld takes in a call that was refused as too old. If it was to join, the host is listed among the failed joins.
// One that is enrolled is pinged again by its keeper, so that status warns for as long as it runs.
func (s *Service) NoteTooOld(path string, from rpc.Caller, theirs rpc.Protocol) {
	if path != api.Join.Path {
		return
	}
	s.failedJoins.note(api.FailedJoin{Host: from.ID, From: from.IP.String(), Reason: theirs.Check().Error(), Tries: 1, Last: time.Now()})
	record, enrolled := s.Catalog.HostByID(from.ID)
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if h := s.table.hosts[record.Num]; enrolled && h != nil && h.keeper == s.ID() && h.monitor == nil {
		h.status.Version = api.Version{Protocol: theirs}
	}
}
