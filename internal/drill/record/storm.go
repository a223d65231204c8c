package record

import (
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Storm is the terms of a storm, and when its phases began. The storm itself begins
// with the first host that goes down for good. On many machines each piece of the
// drill records the fields that it knows.
type Storm struct {
	Title    string        `json:",omitempty"` // the swarm, in words
	Deadline time.Duration `json:",omitempty"`
	Link     unit.Rate     `json:",omitempty"` // of a host and of a restore, if they were capped
	Calm     Time          `json:",omitempty"`
	End      Time          `json:",omitempty"` // if the drill itself took the hosts away
	Healed   Time          `json:",omitempty"` // when it read the meters after the last heal, before the roll call that ends a storm

	SlotScale  float64       `json:",omitempty"` // how many times longer a slot is than a kth of its file; zero for one
	RepairCost float64       `json:",omitempty"` // bytes of shares for each byte of a slot; zero for one
	Forecast   time.Duration `json:",omitempty"` // the keepers', as the calm ended, for a loss of 5% at once
	Full       bool          `json:",omitempty"` // they were refusing stores by then
}

// Meter names something that the drill counts.
type Meter string

// The meters. All but memory are running totals.
const (
	Wire         Meter = "wire"         // bytes that hosts have sent to hosts
	ToKeepers    Meter = "to keepers"   // and to keepers
	Uploaded     Meter = "uploaded"     // and to anyone
	HelpersRead  Meter = "helpers read" // from their disks, for rebuilders
	HelpersSent  Meter = "helpers sent" // to rebuilders, without headers
	Overruns     Meter = "overruns"     // packets lost by a machine that could not keep up
	CPU          Meter = "cpu"          // nanoseconds, of all the product's processes
	HostMemory   Meter = "host memory"  // the most anonymous bytes that any one has now
	KeeperMemory Meter = "keeper memory"
	Restored     Meter = "restored" // file bytes that one operator has received
)

// Reading is what a meter showed.
type Reading struct {
	At    Time
	Meter Meter
	Of    string `json:",omitempty"` // which operator
	Value int64
}

// Inspection lists the slots that were intact on a host's disk after a storm.
type Inspection struct {
	Host   string
	Intact []FileSlot
}

// FileSlot is one slot of a file, wherever it lies.
type FileSlot struct {
	CID   string
	Index int
}

// Usage is what one machine's processes cost during a span.
type Usage struct {
	Span
	Machine string
	Roles   map[string]Cost // by command, and [WholeMachine]
}

// WholeMachine is the role of everything on a machine, the kernel included.
const WholeMachine = "machine"

// Cost is that of all the processes in one role.
type Cost struct {
	Count   int
	CPU     float64 // seconds
	Memory  int64   // anonymous, in all
	Largest int64
}

// Work is a sample of one host. All but Helping and AtDisk are running totals.
type Work struct {
	At       Time
	Addr     string
	Up, Down int64 // bytes, with headers
	// Shares is the bytes that it has sent to rebuilders, and Read those that it has read for them.
	Shares, Read    int64
	Helping, AtDisk int                `json:",omitempty"` // rebuilders' reads that it is serving now, and those of them that have a turn at the disk
	Machine         `json:",omitzero"` // if it has one to itself
}

// Machine is the running totals of a machine's processors and disk.
type Machine struct {
	Busy                  float64 `json:",omitempty"` // seconds, as the mean of its cores
	DiskReads, DiskWrites int64   `json:",omitempty"`
	DiskBytes             int64   `json:",omitempty"`
}

// Rebuild is the steps of one rebuild, by its host's clock. One that it did not reach is zero.
type Rebuild struct {
	Addr, Group                      string
	Index                            int
	Bytes, Made                      int64
	Extra                            bool `json:",omitempty"`
	Ordered, Fetched, Written, Ended Time
	OnDisk                           time.Duration
}

// Shelf names the shelf, whichever host rebuilt it.
func (r Rebuild) Shelf() string { return fmt.Sprintf("%s-%d", r.Group, r.Index) }
