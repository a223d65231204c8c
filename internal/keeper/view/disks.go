package view

import "github.com/ferrowood/holdfast/internal/api"

// ShareDisks finds the hosts that lie on one disk, each of which offers all of its room, and divides that among them.
// It goes by their own word, but only within a machine, so no host can take room from a stranger's.
func (v *View) ShareDisks() {
	type name struct {
		machine string
		id      uint32
	}
	type disk struct {
		free, offered  int64
		hosts, shelves int
	}
	shares := func(h *Host) bool { return h.Status.DiskID != 0 && h.Record.Standing == api.Good }
	// The rest of a host's room is trash that would give way, which is its own.
	offered := func(h *Host) int64 { return min(h.Status.Free, h.Status.FreeOnDisk, maxFree) }
	disks := make(map[name]disk, len(v.Hosts))
	for h := range v.All() {
		if of := (name{h.Machine, h.Status.DiskID}); shares(h) {
			d := disks[of]
			disks[of] = disk{max(d.free, h.Status.FreeOnDisk), d.offered + offered(h), d.hosts + 1, d.shelves + h.Shelves - h.Unfilled}
		}
	}
	for h := range v.All() {
		if d := disks[name{h.Machine, h.Status.DiskID}]; d.hosts > 1 && shares(h) {
			if h.ShelvesBeside = d.shelves - (h.Shelves - h.Unfilled); d.offered > d.free {
				h.OfferedTwice = int64(float64(offered(h)) * (1 - float64(d.free)/float64(d.offered)))
			}
		}
	}
}

// OwnFree returns the host's part of the room on its disk. Those of all hosts may be added up.
func (h *Host) OwnFree() int64 { return max(0, min(h.Status.Free, maxFree)-h.OfferedTwice) }
