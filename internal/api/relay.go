package api

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// In a relayed store the client sends each stripe once, to one of the ticket's hosts: that stripe's relay. The relay encodes it, and
// gives each other host its block. Hosts tell the client which blocks they have, and the client alone decides what is late, and who sends it again.
//
// A host takes a block from a relay only with a [Tag], which the client makes with a key that it shares with that host alone. So a relay
// can lose a block, but cannot change one. None of these calls is evidence against anyone, since a bad relay, receiver and client look alike.
var (
	// AssembleSlot is [PutSlot] for a slot whose blocks come by [GiveBlocks]. The reply is a stream of [Assembly], which begins once blocks may come.
	// A host takes it once for each ticket. The reports at /v1/assemble were shorter: a host that has only that refuses, and is sent its slot directly.
	AssembleSlot = rpc.Download[AssembleRequest]{Path: "/v2/assemble", From: identity.Operator, Class: rpc.Store, Limit: MaxRelayedHeads + rpc.SmallMessage}
	// RelayStripe has a host that is assembling a slot encode the stripe that follows, and pass its blocks on. A host with other work is Busy.
	RelayStripe = rpc.Upload[RelayRequest, rpc.None]{Path: "/v1/relay-stripe", From: identity.Operator, Class: rpc.Store}
	// GiveBlocks is followed by the blocks that it names. The caller is the ticket's operator, or one of its hosts.
	GiveBlocks = rpc.Upload[GivenBlocks, rpc.None]{Path: "/v1/blocks", Class: rpc.Store}
)

const (
	// MaxRelayedHeads is the most bytes of heads in an [AssembleRequest]. A part's has 33 KiB, and a full batch's about 80.
	MaxRelayedHeads = 128 << 10
	// MaxWindow is the most blocks that a host holds ahead of its disk. It is more than the default code's relays have under
	// way, at [MaxRelaying] each, so a slow stripe holds no other up. journal/a-wider-window.md has the measurements.
	MaxWindow = 96
	// UsualWindow is the window of all but long tickets. At 60 ms a stripe takes half a second to reach all hosts, so this allows a group 30 MB/s.
	UsualWindow = 64
	// A ticket's window grows from UsualWindow to MaxWindow as one in windowShare of its stripes. A shorter one spends most of
	// its time on round trips before and after them, and gains more if hosts have memory for several at once.
	windowShare = 6
	// windowBlock is a block of the default code, rounded up. A code with larger ones has fewer in its window.
	windowBlock = 2700 << 10 / UsualWindow
	// MostToPassOn is how long a relay may take to send a stripe's blocks, besides round trips. The default code needs 4 Mbit/s for that.
	MostToPassOn = 2 * time.Second
	// MaxRelaying is how many stripes of one ticket a client sends one relay at once.
	MaxRelaying = 3
)

// Relays is the part of a [Ticket] that lets its hosts call each other.
type Relays struct {
	Hosts  []rpc.Peer `cbor:"1,keyasint"` // by index
	Serial int64      `cbor:"2,keyasint"` // tells it from an earlier ticket for the same places
}

// AssembleRequest begins a host's part in a relayed store.
type AssembleRequest struct {
	Upload SlotUpload `cbor:"1,keyasint"`
	Key    TagKey     `cbor:"2,keyasint"`
	Heads  []byte     `cbor:"3,keyasint"` // of the ticket's files, end to end
}

// CheckBounds implements [rpc.Bounded].
func (r AssembleRequest) CheckBounds() error { return r.Upload.CheckBounds() }

// RelayRequest precedes a stripe, without its padding.
type RelayRequest struct {
	Ticket TicketID `cbor:"1,keyasint"`
	Stripe int      `cbor:"2,keyasint"` // see [Stripes]
	Tags   []Tag    `cbor:"3,keyasint"` // by index; zero for a host that is to get nothing
}

// GivenBlocks precedes some blocks, end to end.
type GivenBlocks struct {
	Ticket  TicketID `cbor:"1,keyasint"`
	Stripes []int    `cbor:"2,keyasint"`
	Tag     Tag      `cbor:"3,keyasint"` // of a relay's one block. The operator needs none
}

// CheckBounds implements [rpc.Bounded].
func (g GivenBlocks) CheckBounds() error {
	if len(g.Stripes) > MaxWindow {
		return errors.New("it has more blocks than a window")
	}
	return nil
}

// TagKey is a secret of the client and one host, for one ticket.
type TagKey [32]byte

// A Tag shows a host that a block is the one that the client means it to have.
type Tag [16]byte

// Tag returns that of a stripe's block.
func (k TagKey) Tag(stripe int, block []byte) Tag {
	hash := merkle.Sum(block)
	sum := merkle.Sum(slices.Concat([]byte("holdfast block tag v1"), k[:], binary.LittleEndian.AppendUint64(nil, uint64(stripe)), hash[:]))
	return Tag(sum[:])
}

// Assembly says how far a host has come with its slot. Each replaces the last.
type Assembly struct {
	State AssemblyState
	Next  uint32    // the first stripe whose block it has yet to write. It takes blocks for a window from there
	Ahead [2]uint64 // bit i, from the first word's lowest, is set if it has the block of stripe Next+i
}

// AssemblyState says whether an [Assembly] is the last.
type AssemblyState uint8

const (
	// Assembling means that more follows.
	Assembling AssemblyState = iota
	// Assembled is the success of [PutSlot].
	Assembled
	// NotAssembled means that the slot must be sent by [PutSlot], which will give the reason if that fails too.
	NotAssembled
)

// Has reports whether the host has a stripe's block.
func (a Assembly) Has(stripe int) bool {
	i := stripe - int(a.Next)
	return i < 0 || i < MaxWindow && a.Ahead[i/64]>>(i%64)&1 != 0
}

// Add records the block of a stripe that lies in the window.
func (a *Assembly) Add(stripe int) {
	i := stripe - int(a.Next)
	a.Ahead[i/64] |= 1 << (i % 64)
}

// Advance records that the next block has been written.
func (a *Assembly) Advance() {
	a.Next, a.Ahead = a.Next+1, [2]uint64{a.Ahead[0]>>1 | a.Ahead[1]<<63, a.Ahead[1] >> 1}
}

// Write sends it.
func (a Assembly) Write(w io.Writer) error { return binary.Write(w, binary.LittleEndian, a) }

// ReadAssembly returns the next in a reply to [AssembleSlot].
func ReadAssembly(r io.Reader) (a Assembly, _ error) {
	err := binary.Read(r, binary.LittleEndian, &a)
	return a, err
}

// Stripes numbers the stripes of all a ticket's files together, from zero.
type Stripes struct {
	Places group.List
	Code   erasure.Code
	ends   []int // by place: the number after its last stripe
}

// StripesOf takes a ticket whose places are valid. It reports false unless that may be relayed.
func StripesOf(t Ticket) (s Stripes, ok bool) {
	if t.Relays == nil || len(t.Places) == 0 {
		return s, false
	}
	s.Places, s.Code = t.Places, t.Places[0].Entry.Code
	count, heads := 0, int64(0)
	for _, p := range t.Places {
		if p.Entry.Code != s.Code {
			return s, false
		}
		count, heads = count+int(p.Entry.Layout().Stripes()), heads+p.Entry.Layout().Head()
		s.ends = append(s.ends, count)
	}
	return s, count > 0 && heads <= MaxRelayedHeads && len(t.Relays.Hosts) == s.Code.N
}

// Count returns how many there are.
func (s Stripes) Count() int { return s.ends[len(s.ends)-1] }

// Find returns which of the places a stripe belongs to, and its number in that file.
func (s Stripes) Find(stripe int) (place int, within int64) {
	place = sort.SearchInts(s.ends, stripe+1)
	return place, s.Places[place].Entry.Layout().Stripes() - int64(s.ends[place]-stripe)
}

// Sizes returns the bytes of a stripe, and of each of its blocks.
func (s Stripes) Sizes(stripe int) (data, block int) {
	place, within := s.Find(stripe)
	_, data, _, block = s.Places[place].Entry.Layout().Stripe(within)
	return data, block
}

// Window returns how many blocks a host holds ahead of its disk.
func (s Stripes) Window() int {
	blocks := min(max(s.Count()/windowShare, UsualWindow), MaxWindow)
	return min(s.Count(), blocks, max(blocks*windowBlock/s.Code.Block(), 1))
}

// Allowance returns how many stripes one host relays at most. Any k hosts can so relay them all, and
// none sends much more than n/k times its slot.
func (s Stripes) Allowance() int { return s.Count()/s.Code.K + 2 }
