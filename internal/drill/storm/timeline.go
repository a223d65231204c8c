package storm

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/field"
)

// timeline is what was done to a swarm from outside.
type timeline struct {
	calm   time.Time
	losses []loss // in order of time
	liars  map[string]bool
}

type loss struct {
	at   time.Time
	host string
}

// readTimeline reads lines of "TIME calm", "TIME lost TARGET..." and "TIME lies
// TARGET...", with times in Unix seconds. A target is a host's address, a machine
// or a region.
func readTimeline(r io.Reader, hosts []client.HostReport) (timeline, error) {
	t, lines := timeline{liars: map[string]bool{}}, bufio.NewScanner(r)
	for number := 1; lines.Scan(); number++ {
		text, _, _ := strings.Cut(lines.Text(), "#")
		if err := t.add(strings.Fields(text), hosts); err != nil {
			return t, fmt.Errorf("line %d of the timeline: %w", number, err)
		}
	}
	slices.SortStableFunc(t.losses, func(a, b loss) int { return a.at.Compare(b.at) })
	if lines.Err() == nil && (t.calm.IsZero() || len(t.losses) == 0 || !t.calm.Before(t.losses[0].at)) {
		return t, errors.New("the timeline needs a calm, and after it a loss")
	}
	return t, lines.Err()
}

func (t *timeline) add(words []string, hosts []client.HostReport) error {
	if len(words) == 0 {
		return nil
	}
	seconds, err := strconv.ParseFloat(words[0], 64)
	if err != nil || len(words) < 2 || !slices.Contains([]string{"calm", "lost", "lies"}, words[1]) {
		return errors.New("want a time in Unix seconds, and then calm, lost or lies")
	}
	at := time.UnixMilli(int64(seconds * 1000))
	if words[1] == "calm" {
		t.calm = at
	}
	for _, target := range words[2:] {
		named := slices.DeleteFunc(slices.Clone(hosts), func(h client.HostReport) bool {
			machine, _, _ := net.SplitHostPort(h.Addr)
			return target != h.Addr && target != machine && target != h.Region
		})
		if len(named) == 0 {
			return fmt.Errorf("no record has a host at, or in, %q", target)
		}
		for _, h := range named {
			if id := field.Name(h.ID); words[1] == "lies" {
				t.liars[id] = true
			} else if !t.isLost(id) {
				t.losses = append(t.losses, loss{at, id})
			}
		}
	}
	return nil
}

func (t *timeline) isLost(host string) bool {
	return slices.ContainsFunc(t.losses, func(l loss) bool { return l.host == host })
}
