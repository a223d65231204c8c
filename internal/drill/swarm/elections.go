package swarm

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ElectionWinners returns the keepers that have led etcd, in order, by their logs.
func (s *Swarm) ElectionWinners() (winners []*Node) {
	type win struct {
		line   string // begins with the time
		keeper *Node
	}
	var wins []win
	for _, keeper := range s.Keepers() {
		for _, log := range keeper.logFiles() {
			text, _ := os.ReadFile(log) // Only one need exist.
			for line := range strings.Lines(string(text)) {
				if strings.Contains(line, "this member now leads etcd") {
					wins = append(wins, win{line, keeper})
				}
			}
		}
	}
	slices.SortFunc(wins, func(a, b win) int { return strings.Compare(a.line, b.line) })
	for _, w := range wins {
		winners = append(winners, w.keeper)
	}
	return winners
}

// logFiles returns where a node's output goes if the drill has started it, and if dev has.
func (n *Node) logFiles() []string { return []string{n.LogFile(), filepath.Join(n.Dir, "log")} }
