package marks

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

var keeper = rpc.Peer{ID: identity.ID{1}}

var networks = map[byte]identity.Network{1: rpctest.NewNetwork().Admin.Network(), 2: rpctest.NewNetwork().Admin.Network()}

func mark(generation uint64, revision int64) api.ClientMark {
	return api.ClientMark{Mark: group.Mark{Generation: generation, Revision: revision}, Keeper: keeper.ID}
}

func open(network byte, paths ...string) *Jar {
	j := New(identity.NewTrust(networks[network]), []rpc.Peer{keeper})
	j.Open("", paths...)
	return j
}

func give(j *Jar, m api.ClientMark, replaces ...api.ClientMark) {
	j.Receive(keeper, func(into any) error {
		*into.(*api.NewMark) = api.NewMark{Mark: m, Replaces: replaces}
		return nil
	})
}

func want(t *testing.T, j *Jar, marks ...api.ClientMark) {
	t.Helper()
	if got := j.Cookie(keeper).(api.ClientMarks).Marks; !slices.Equal(got, marks) {
		t.Errorf("got %v, want %v", got, marks)
	}
}

func TestProcessesThatShareAConfigKeepEachOthersMarks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marks")
	first, second := open(1, path), open(1, path)
	give(first, mark(1, 5))
	give(first, mark(1, 4)) // a reply that came late
	want(t, open(1, path), mark(1, 5))
	give(second, mark(2, 1))
	want(t, open(1, path), mark(2, 1), mark(1, 5))
	give(second, mark(3, 1), mark(2, 1), mark(1, 5))
	want(t, open(1, path), mark(3, 1))
}

func TestAFileThatIsDamagedOrOfAnotherNetworkIsIgnored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marks")
	if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	j := open(1, path)
	want(t, j)
	give(j, mark(1, 1))
	want(t, open(1, path), mark(1, 1))
	want(t, open(2, path))
}

func TestAFloodOfMarksLeavesTheOldest(t *testing.T) {
	j := open(1)
	for generation := range uint64(100) {
		give(j, mark(generation, 1))
	}
	if len(j.marks) != api.MaxClientMarks || j.marks[0] != mark(0, 1) || j.marks[api.MaxClientMarks-1] != mark(99, 1) {
		t.Error(j.marks)
	}
}

func TestAHostIsShownNoMarks(t *testing.T) {
	if cookie := open(1).Cookie(rpc.Peer{ID: identity.ID{2}}); cookie != nil {
		t.Error(cookie)
	}
}

func TestMarksGoInTheNextFileWhileTheFirstCannotBeWritten(t *testing.T) {
	first, next := filepath.Join(t.TempDir(), "marks"), filepath.Join(t.TempDir(), "state", "marks")
	if err := os.Mkdir(first, 0o700); err != nil {
		t.Fatal(err)
	}
	j := open(1, first, next)
	give(j, mark(1, 1))
	want(t, open(1, first, next), mark(1, 1))

	if err := os.Remove(first); err != nil {
		t.Fatal(err)
	}
	j = open(1, first, next)
	give(j, mark(2, 1))
	want(t, open(1, first), mark(1, 1), mark(2, 1))
	want(t, open(1, next))
}

// B55: the process may be killed as soon as it has printed an acknowledgement.
func TestEachMarkIsSavedBeforeItsCallReturns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marks")
	j := open(1, path)
	for revision := range int64(300) { // The file grows twice.
		give(j, mark(1, revision))
		want(t, open(1, path), mark(1, revision))
	}
}
