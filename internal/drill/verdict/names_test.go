package verdict

import "github.com/ferrowood/holdfast/internal/drill/record"

func (s *story) writeName(second float64, version uint64, key, value string) {
	s.NameWrites = append(s.NameWrites, record.NameWrite{Span: span(second, second+1), Key: key, Value: value, Version: version})
}

func (s *story) readName(second float64, version uint64, contents map[string]string) *record.NameRead {
	s.NameReads = append(s.NameReads, record.NameRead{Span: span(second, second+1), Version: version, Contents: contents})
	return &s.NameReads[len(s.NameReads)-1]
}

// nameRead has a key acknowledged in version 2, and then some version read.
func (s *story) nameRead(version uint64, contents map[string]string) *record.NameRead {
	s.writeName(20, 2, "key", "value")
	return s.readName(30, version, contents)
}

var withKey = map[string]string{"key": "value"}

// nameLostWith has a name unavailable at the end, after erasures on some hosts that took no time, as in the simulator.
func (s *story) nameLostWith(hosts ...string) {
	for _, host := range hosts {
		s.fault(host, 25, 25, record.Erased)
	}
	r := s.nameRead(0, nil)
	r.Code, r.Last = record.Unavailable, true
}

// nameDeniedAfterRollback has some nodes go back at 25 seconds to copies of their disks, and a name then not be found.
func (s *story) nameDeniedAfterRollback(copied float64, nodes ...string) {
	s.Faults = append(s.Faults,
		record.Fault{Span: span(copied, copied), Kind: "rollback", Nodes: nodes},
		record.Fault{Span: span(25, 26), Kind: "rollback", Nodes: nodes, Effects: []record.Effect{record.Forgets}})
	s.nameRead(0, nil).Code = record.NotFound
}

// resumeRefusedWith has a name's last resume end in busy, while some hosts cannot write.
func (s *story) resumeRefusedWith(full ...string) *record.NameRead {
	for _, host := range full {
		s.fault(host, 25, 35, record.Full)
	}
	r := s.nameRead(0, nil)
	r.Code, r.Last, r.Unresumed = record.Busy, true, true
	return r
}

// nameResumedWithHostsAway has the catalog lost at 25 seconds, and the name resumed without its acknowledged key.
func (s *story) nameResumedWithHostsAway(from, to float64) {
	s.fault("k", 25, 26, record.Forgets)
	s.fault("x", from, to, down)
	s.fault("y", from, to, down)
	s.nameRead(1_000_000, nil)
}
