package record

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// outsideFaults are the kinds that a timeline may name.
var outsideFaults = map[string][]Effect{
	"down":     {Down, Unwatched},
	"lost":     {Down, Unwatched},
	"lies":     {Dishonest},
	"forgets":  {Down, Unwatched, Forgets},
	"isolated": {Isolated},
	"blind":    {Blind},
	"full":     {Full},
	"note":     nil,
}

// AddTimeline adds faults that were injected from outside the drill. Each line is
// "keepers MACHINE...", "FROM calm", or "FROM TO KIND TARGET...". Times are in Unix
// seconds, and TO is "-", or left out, for never. A target is a node's name or address,
// or a machine or a region with all its nodes. cmd/drill/doc.go has an example.
func (r *Record) AddTimeline(timeline io.Reader) error {
	lines := bufio.NewScanner(timeline)
	for number := 1; lines.Scan(); number++ {
		text, _, _ := strings.Cut(lines.Text(), "#")
		if err := r.addLine(strings.Fields(text)); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	return lines.Err()
}

func (r *Record) addLine(words []string) error {
	switch {
	case len(words) == 0:
		return nil
	case words[0] == "keepers":
		for _, machine := range words[1:] {
			r.Nodes = append(r.Nodes, Node{Name: "keeper@" + machine, Role: Keeper, Machine: machine})
		}
		return nil
	case len(words) == 2 && words[1] == "calm":
		from, err := parseTime(words[0])
		r.Storms = append(r.Storms, Storm{Calm: from})
		return err
	case len(words) > 1 && unicode.IsLetter(rune(words[1][0])):
		words = slices.Insert(words, 1, "-")
	}
	if len(words) < 4 {
		return errors.New("want FROM TO KIND TARGET, and any more targets")
	}
	effects, known := outsideFaults[words[2]]
	if !known {
		return fmt.Errorf("unknown fault %q: use down, lost, lies, forgets, isolated, blind, full or note", words[2])
	}
	from, errFrom := parseTime(words[0])
	to, errTo := parseTime(words[1])
	nodes, errNodes := r.resolve(words[3:])
	if err := errors.Join(errFrom, errTo, errNodes); err != nil {
		return err
	} else if to <= from {
		return errors.New("the fault ends before it begins")
	}
	r.Faults = append(r.Faults, Fault{Span: Span{from, to}, Kind: words[2], Effects: effects, Nodes: nodes})
	return nil
}

func parseTime(word string) (Time, error) {
	if word == "-" {
		return Forever, nil
	}
	seconds, err := strconv.ParseFloat(word, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a time in Unix seconds", word)
	}
	return Time(seconds * float64(time.Second)), nil
}

func (r *Record) resolve(targets []string) ([]string, error) {
	var names []string
	for _, target := range targets {
		before := len(names)
		for _, node := range r.Nodes {
			if slices.Contains([]string{node.Name, node.Addr, node.Machine, node.Region}, target) {
				names = append(names, node.Name)
			}
		}
		if len(names) == before {
			return nil, fmt.Errorf("no record names a node, machine or region %q", target)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
