package quorum

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

// FuzzStatuses checks that nothing that the members say has one found a cluster
// without a majority, or on a lesser log, or copy a member that is in no cluster.
func FuzzStatuses(f *testing.F) {
	f.Add(codec.MustMarshal(view{{Phase: idle, Nonce: 1, Log: logEnd{2, 5}}, {Phase: idle, Nonce: 2, Log: logEnd{2, 4}}, {}}))
	f.Add(codec.MustMarshal(view{{Phase: idle, Nonce: 1}, {Phase: leaderless, Cluster: 7, Invited: []uint64{1}}}))
	f.Add(codec.MustMarshal(view{{Phase: leaderless, Cluster: 6}, {Phase: led, Cluster: 7}, {Phase: idle}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var v view
		if codec.Unmarshal(data, &v) != nil || len(v) == 0 || len(v) > 9 {
			return
		}
		idlers := v.count(func(s status) bool { return s.Phase == idle })
		for self, me := range v {
			better := v.count(func(s status) bool { return s.Phase == idle && s.Log.compare(me.Log) > 0 })
			switch d := v.decide(self); {
			case d.step == found && (2*idlers <= len(v) || better > 0),
				d.step == join && v[d.from].Phase != led,
				d.step == follow && !v[d.from].invites(me),
				d.step != wait && me.Phase == led:
				t.Errorf("member %d of %+v decided on %+v", self, v, d)
			}
		}
	})
}

// FuzzReadLog checks that a damaged log yields only entries that raft can follow.
func FuzzReadLog(f *testing.F) {
	const name = "0000000000000000-0000000000000000.wal"
	dir, applied := filepath.Join(f.TempDir(), "wal"), logEnd{Term: 1, Index: 1}
	if err := writeLog(dir, image{Term: 2, applied: applied, Tail: []entry{{Term: 2, Index: 2, Data: []byte("x")}}}, someMember); err != nil {
		f.Fatal(err)
	}
	seed, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed[:len(bytes.TrimRight(seed, "\x00"))+16]) // The file is made far longer than its records.
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
		_, tail, _ := readLog(dir, applied)
		for i, e := range tail {
			if e.Index != applied.Index+uint64(i)+1 || e.Term < applied.Term {
				t.Fatalf("raft would be given %+v", tail)
			}
		}
	})
}

// blankDatabase makes a database, and returns its path and the part that is in use.
func blankDatabase(t testing.TB) (path string, data []byte) {
	path = filepath.Join(t.TempDir(), "db")
	err := refoundDatabase(path, "", []Member{someMember})
	if err == nil {
		data, err = os.ReadFile(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	size := os.Getpagesize()
	return path, data[:(len(bytes.TrimRight(data, "\x00"))/size+1)*size]
}

func checkDamaged(t *testing.T, path string, sound []byte, at int, damage ...byte) (logEnd, error) {
	data := bytes.Clone(sound)
	copy(data[at:], damage)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return checkDatabase(path, nil)
}

// One of these makes an inline bucket's page a branch, which leads to itself.
func TestALeafThatRotsIntoABranchIsFound(t *testing.T) {
	path, sound := blankDatabase(t)
	found := 0
	for at := 2 * os.Getpagesize(); at < len(sound); at++ {
		if sound[at] != leafPage {
			continue
		}
		if _, err := checkDamaged(t, path, sound, at, leafPage|branchPage); err != nil {
			found++
		}
	}
	if found == 0 {
		t.Error("no damage was found")
	}
}

// FuzzCheckDatabase damages one spot of a database. That must end in an answer,
// and never in a crash or a hang.
func FuzzCheckDatabase(f *testing.F) {
	path, sound := blankDatabase(f)
	for at := 0; at < len(sound); at += os.Getpagesize() {
		f.Add(uint32(at+8), []byte{0xff, 0xff, 0xff})
	}
	f.Add(uint32(0), []byte{})
	f.Fuzz(func(t *testing.T, at uint32, damage []byte) {
		applied, err := checkDamaged(t, path, sound, int(at)%len(sound), damage...)
		if len(damage) == 0 && (err != nil || applied != logEnd{1, 1}) {
			t.Errorf("a sound database read as %+v, %v", applied, err)
		}
	})
}
