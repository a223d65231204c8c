package scale

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
)

const (
	// columns are sets of consecutive hosts, of which a group has at most one each. Two make a region.
	columns = 2 * regions
	// maxPackedHosts is how many loopback addresses a subnet has for them.
	maxPackedHosts = 256 * 250
	// firstPort is that of the first host of a machine.
	firstPort = 8000
	// fileSize leaves most of a slot as zeros, so that a file takes 1.6 kB of a [memDisk]. Among 60 million files, two are alike in one layout of 10,000.
	fileSize = 8
	// stuckGap before a file has [slowRebuilds] take weeks to reach it.
	stuckGap = 1 << 30
)

// Layout says where the packed hosts of a swarm are, and which shelves each has at the start. It follows from
// these fields alone, so processes on many machines agree on it without a word.
//
// The groups come in rounds. In each round the hosts stand in a new random order, and every n in a row make a group.
type Layout struct {
	Hosts   int
	Shelves int // on each host, but for a few that a round leaves over
	Files   int // in each group
	// Stuck is how many groups have a last file at which every rebuild hangs, so that their lost seats never heal.
	Stuck int
	Seed  uint64
	// Machines has their addresses, and each runs an equal share of the hosts, on ports from 8000 up.
	// If there are none, each host has an address of its own in 127.Subnet.0.0/16.
	Machines []string
	Subnet   uint8
}

func (l Layout) validate() error {
	switch {
	case l.Hosts < columns || l.Hosts > maxPackedHosts || l.Hosts%columns != 0:
		return fmt.Errorf("the hosts must be a multiple of %d, up to %d", columns, maxPackedHosts)
	case l.Shelves < 0:
		return errors.New("a host cannot have fewer than no shelves")
	case l.Shelves > 0 && (l.Files < 1 || l.Files > group.MaxFiles):
		return fmt.Errorf("a group must have 1 to %d files", group.MaxFiles)
	case len(l.Machines) > 0 && l.Hosts%len(l.Machines) != 0:
		return errors.New("every machine must have as many hosts as the others")
	}
	return nil
}

func (l Layout) addr(host int) string {
	if len(l.Machines) == 0 {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, l.Subnet, byte(host / 250), byte(1 + host%250)}), 17400).String()
	}
	each := l.Hosts / len(l.Machines)
	return net.JoinHostPort(l.Machines[host/each], strconv.Itoa(firstPort+host%each))
}

// region puts consecutive hosts together, so that whole packs or machines make one.
func (l Layout) region(host int) string { return fmt.Sprint("region-", host*regions/l.Hosts) }

// lostRegion is the one that a storm takes.
const lostRegion = "region-0"

// groups returns how many there are, under a code of n slots.
func (l Layout) groups(n int) int { return l.Shelves * (l.Hosts / n) }

func (l Layout) isStuck(group int) bool { return group < l.Stuck }

// seat is a host's place in one of a layout's groups.
type seat struct{ host, group, index int }

// seats yields those of some consecutive hosts, round by round.
func (l Layout) seats(n, first, count int) iter.Seq[seat] {
	return func(yield func(seat) bool) {
		rows, perRound := l.Hosts/columns, l.Hosts/n
		for round := range l.Shelves {
			rng := load.NewRand(l.Seed+4, uint64(round))
			order, shifts := rng.Perm(columns), make([]int, columns)
			for i := range shifts {
				shifts[i] = rng.IntN(rows)
			}
			for host := first; host < first+count; host++ {
				column := host / rows
				place := (host+shifts[column])%rows*columns + order[column]
				if place/n < perRound && !yield(seat{host, round*perRound + place/n, place % n}) {
					return
				}
			}
		}
	}
}

// madeUp ends the ID of each of a layout's groups, which tells their shelves from those of real stores.
const madeUp = "made"

func (l Layout) groupID(number int) (id group.ID) {
	rng := load.NewRand(l.Seed, uint64(number))
	binary.LittleEndian.PutUint64(id[:], rng.Uint64())
	binary.LittleEndian.PutUint32(id[8:], rng.Uint32())
	copy(id[12:], madeUp)
	return id
}

// files returns those of a group, without their content IDs.
func (l Layout) files(number int) []load.File {
	files := make([]load.File, l.Files)
	for i := range files {
		files[i] = load.File{Seed: l.Seed<<32 + uint64(number*l.Files+i), Size: fileSize}
	}
	return files
}

// file returns the one that stands for a group.
func (l Layout) file(number int) load.File { return l.files(number)[number%l.Files].Named() }

// flags names the layout to a piece on this machine.
func (l Layout) flags() []string {
	return strings.Fields(fmt.Sprintf("--hosts %d --shelves %d --files %d --seed %d --subnet %d", l.Hosts, l.Shelves, l.Files, l.Seed, l.Subnet))
}
