package members

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Every keeper keeps on its own disk the complaints and downtimes that the catalog has refused. Their hosts pass their
// challenges, so a restart of all keepers, which is the cure for a full catalog, would else hide those losses.
const (
	complaintsFile    = "complaints"
	maxComplaintsFile = 32 << 20 // 40,000 hosts, each with the most complaints, take half of this
)

var complaintsTask = &task.Kind{Name: "save the complaints that the catalog refused", Limit: 1}

// hostComplaints is one entry of the file. It names the host by its key, as a new catalog numbers hosts anew.
type hostComplaints struct {
	Host        identity.ID         `cbor:"1,keyasint"`
	Complaints  []catalog.Complaint `cbor:"2,keyasint"`
	DownSinceMS int64               `cbor:"3,keyasint,omitempty"`
}

// savedComplaints is what the file holds.
type savedComplaints struct {
	onDisk atomic.Pointer[[]hostComplaints]
	taken  bool // into the host table; only the tick uses it
}

func (s *Service) loadComplaints() {
	var list []hostComplaints
	data, err := disk.ReadFile(s.Files(), complaintsFile, maxComplaintsFile)
	if err == nil {
		err = codec.Unmarshal(data, &list)
	}
	if err != nil && !disk.IsMissing(err) {
		s.Log.Warn("ignoring the saved complaints", "error", err)
		list = nil
	}
	s.complaints.onDisk.Store(&list)
}

// resumeComplaints gives the saved complaints back to their hosts, once the catalog has been loaded.
func (s *Service) resumeComplaints() {
	unsaved, downSinceMS := map[group.HostNum][]catalog.Complaint{}, map[group.HostNum]int64{}
	for _, entry := range *s.complaints.onDisk.Load() {
		if h, ok := s.Catalog.HostByID(entry.Host); ok {
			unsaved[h.Num], downSinceMS[h.Num] = entry.Complaints, entry.DownSinceMS
		}
	}
	s.table.hearUnsaved(unsaved, downSinceMS)
	s.complaints.taken = true
}

// saveComplaints rewrites the file if a view has other complaints.
func (s *Service) saveComplaints(v *view.View) {
	var list []hostComplaints
	for h := range v.All() {
		if u := h.Status.Unrecorded; len(u.Complaints) > 0 || u.DownSinceMS != 0 {
			list = append(list, hostComplaints{h.Record.Peer.ID, u.Complaints, u.DownSinceMS})
		}
	}
	same := func(a, b hostComplaints) bool {
		return a.Host == b.Host && a.DownSinceMS == b.DownSinceMS && slices.Equal(a.Complaints, b.Complaints)
	}
	if slices.EqualFunc(list, *s.complaints.onDisk.Load(), same) {
		return
	}
	s.Tasks.Start(complaintsTask, nil, func(context.Context) error {
		err := disk.WriteFile(s.Files(), complaintsFile, codec.MustMarshal(list))
		if err == nil {
			s.complaints.onDisk.Store(&list)
		}
		return err
	})
}

// carryDowntime puts a downtime that has reached the limit in the host's status until the catalog has the
// verdict, and takes up one that an earlier keeper left there.
func (m *Monitor) carryDowntime(h *host, limit time.Duration) {
	switch sinceMS := &h.status.Unrecorded.DownSinceMS; {
	case h.retired() || *sinceMS != 0 && h.judgedAfter(*sinceMS):
		*sinceMS = 0
	case m.history.Downtime() >= limit:
		*sinceMS = cmp.Or(*sinceMS, max(m.dateMS(m.history.DownSince()), h.record.SinceMS))
	case *sinceMS != 0 && !m.mostlyDown:
		m.history.ResumeDowntime(limit, m.steady(*sinceMS), false)
	case m.history.Downtime() < limit/2:
		*sinceMS = 0
	}
	m.mostlyDown = h.status.Unrecorded.DownSinceMS != 0
}

// judgedAfter reports whether the catalog has a verdict on the host that replaces a downtime of some date.
func (h *host) judgedAfter(unixMS int64) bool { return h.retired() || h.record.SinceMS > unixMS }
