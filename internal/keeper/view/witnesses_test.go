package view

import (
	"strconv"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Its session begins a moment before it can write that it is a backup.
func TestABackupHasARivalBeforeItsCatalogSaysSo(t *testing.T) {
	for _, restoring := range []bool{false, true} {
		var v View
		if v.TimeRival(settings.DefaultDeadline, restoring); v.RivalMayDeny() != restoring {
			t.Errorf("restoring is %v, and a rival may deny: %v", restoring, !restoring)
		}
	}
}

func TestQuorumsOverlapAndOutlastNMinusKHosts(t *testing.T) {
	for _, code := range []erasure.Code{{K: 1, N: 2}, {K: 2, N: 4}, {K: 2, N: 10}, {K: 8, N: 24}, {K: 20, N: 24}} {
		for hosts := 1; hosts < 3*code.N; hosts++ {
			witnesses := min(hosts, 2*code.N-1)
			q := QuorumOf(make(group.Holders, witnesses), code)
			read, write := q.Read, q.Write
			if read+write <= witnesses || 2*read <= witnesses {
				t.Errorf("%v, %d witnesses: %d and %d need not overlap", code, witnesses, read, write)
			}
			if gone := max(0, min(code.N-code.K, hosts-code.N)); max(read, write) > witnesses-gone {
				t.Errorf("%v, %d hosts, %d gone: %d and %d witnesses are needed", code, hosts, gone, read, write)
			}
		}
	}
}

func TestOnlyInvitedHostsLengthenTheListOfWitnesses(t *testing.T) {
	for closed, want := range map[bool]int{false: 7, true: 12} {
		v := View{Closed: closed}
		for i := range 20 {
			var h Host
			h.Num, h.Machine, h.Guest, h.Record.Standing = group.HostNum(i+1), strconv.Itoa(i), closed && i >= 12, api.Good
			v.Add(h)
		}
		if got := v.ChooseWitnesses(erasure.Code{K: 2, N: 4}, func(*Host) bool { return true }); len(got) != want {
			t.Errorf("closed is %v, and there are %d witnesses", closed, len(got))
		}
	}
}

// B1906.
func TestTheWitnessesOutlastAMachineWithManyHosts(t *testing.T) {
	for _, code := range []erasure.Code{{K: 2, N: 6}, {K: 8, N: 24}} {
		for others := code.N; others < 2*code.N; others++ {
			v := View{Closed: true}
			for i := range others + 20 {
				var h Host
				h.Num, h.Machine, h.Record.Standing, h.Record.Peer.ID[0] = group.HostNum(i+1), strconv.Itoa(min(i, others)), api.Good, byte(i)
				v.Add(h)
			}
			list := v.ChooseWitnesses(code, func(*Host) bool { return true })
			if read := QuorumOf(list, code).Read; read > others || read > len(list)-(code.N-code.K) {
				t.Errorf("%v, %d other machines: %d of %d witnesses must answer", code, others, read, len(list))
			}
		}
	}
}
