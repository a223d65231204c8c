package admin

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// remove opens the folder anew, as each command does.
func remove(dir, name string) error {
	network := must(Open(dir))
	i, err := network.FindKeeper(name)
	if err != nil {
		return err
	}
	return network.RemoveKeeper(i)
}

func TestAPlainKeeperTakesARemovedMembersPlace(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, config.DefaultSettings, []string{"a", "b", "c"}, 0))
	if err := remove(dir, "b"); rpc.CodeOf(err) != rpc.Usage {
		t.Fatalf("a member was removed with nobody to follow it: %v", err)
	}
	must(must(Open(dir)).AddKeeper("d"))
	must(must(Open(dir)).AddKeeper("e"))
	must(0, os.RemoveAll(filepath.Join(dir, "keeper-3"))) // It has been moved to its machine.
	must(0, remove(dir, "b"))
	must(0, remove(dir, "keeper-5"))
	must(must(Open(dir)).AddKeeper("f"))

	network := must(Open(dir))
	var folders []string
	for i, peer := range network.Invitation().Keepers {
		folders = append(folders, filepath.Base(network.KeeperDir(i)))
		settings := must(config.LoadKeeper(network.KeeperDir(i)))
		var members []string
		for _, m := range settings.Members {
			members = append(members, m.Addr)
		}
		if settings.Addr != peer.Addr || !slices.Equal(members, []string{"a:7400", "c:7400", "d:7400"}) {
			t.Errorf("the keeper at %s has %+v", peer.Addr, settings)
		}
	}
	if want := []string{"keeper-1", "keeper-3", "keeper-4", "keeper-6"}; !slices.Equal(folders, want) {
		t.Errorf("the folders are %v, want %v", folders, want)
	}
}

func TestTheCatalogIsNeverLeftWithoutAMember(t *testing.T) {
	dir := t.TempDir()
	must(Init(dir, config.DefaultSettings, []string{"a", "b", "c"}, 1))
	for what, err := range map[string]error{
		"removing the only one": remove(dir, "a"), "removing a stranger": remove(dir, "z"),
		"none": must(Open(dir)).SetMembers(0), "two": must(Open(dir)).SetMembers(2), "five of three": must(Open(dir)).SetMembers(5),
	} {
		if rpc.CodeOf(err) != rpc.Usage {
			t.Errorf("%s: %v", what, err)
		}
	}
	if network := must(Open(dir)); network.Members() != 1 || len(network.Invitation().Keepers) != 3 {
		t.Errorf("a refusal changed the record: %+v", network.record)
	}
}

func TestAChangeOfMembersSignsTheNextSet(t *testing.T) {
	network := must(Init(t.TempDir(), config.DefaultSettings, []string{"a", "b", "c"}, 1))
	must(0, network.SetMembers(3))
	set := must(must(config.LoadKeeper(network.KeeperDir(1))).Set.Open(network.Invitation().Network))
	if set.Number != 2 || set.Members != 3 {
		t.Errorf("set %d has %d members", set.Number, set.Members)
	}
}

// Nothing undoes a revocation, and it voids every label that the keeper has signed.
func TestACurrentKeeperCannotBeRevoked(t *testing.T) {
	network := must(Init(t.TempDir(), config.DefaultSettings, []string{"127.0.0.1:1"}, 0))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := network.Revoke(ctx, network.Invitation().Keepers[0].ID); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("revoking the only keeper: %v", err)
	}
}

func TestKeepersAreToldOfTheFormerMembersThatAreLeft(t *testing.T) {
	dir := t.TempDir()
	must(0, must(Init(dir, config.DefaultSettings, []string{"a", "b", "c"}, 3)).SetMembers(1))
	must(0, must(Open(dir)).SetMembers(3))
	must(0, must(Open(dir)).SetMembers(1))
	must(0, remove(dir, "b"))
	network := must(Open(dir))
	want := []identity.FormerMembers{{Until: 3, Count: 1, Left: []uint{0}}, {Until: 4, Count: 3, Left: []uint{0, 1}}}
	set, left := must(must(config.LoadKeeper(network.KeeperDir(1))).Set.Open(network.Invitation().Network)), network.Invitation().Keepers
	if !reflect.DeepEqual(set.Former, want) || !reflect.DeepEqual(set.Addrs, []string{left[0].Addr, left[1].Addr}) {
		t.Errorf("got %+v, want %+v", set, want)
	}
}

// B2304. That release refuses a setting that it does not know.
func TestAChangeOfMembersLeavesSettingsThatRelease010Reads(t *testing.T) {
	network := must(Init(t.TempDir(), config.DefaultSettings, []string{"a", "b", "c"}, 3))
	must(0, network.SetMembers(1))
	var released struct {
		Addr     string             `toml:"addr"`
		Set      identity.SignedSet `toml:"set"`
		Settings config.Settings    `toml:"settings"`
		Members  []config.Member    `toml:"members"`
	}
	if err := config.Load(filepath.Join(network.KeeperDir(0), "keeper.toml"), &released); err != nil {
		t.Error(err)
	}
}

// B2050.
func TestAnEmptyCatalogFearsARivalUnlessTheMembersAreKnownNeverToHaveChanged(t *testing.T) {
	for name, change := range map[string]func(*Network){
		"no change": nil,
		"a change":  func(n *Network) { must(0, n.SetMembers(3)) },
		"a change by release 0.1.0": func(n *Network) {
			set := n.currentSet()
			set.Number, set.Members, n.record.Members = 2, 3, 3
			n.record.Sets = append(n.record.Sets, identity.SignSet(n.self, set))
		},
	} {
		n := must(Init(t.TempDir(), config.DefaultSettings, []string{"a", "b", "c", "d", "e"}, 1))
		if change != nil {
			change(n)
		}
		for _, plain := range []int{4, 3} {
			must(0, n.RemoveKeeper(plain))
			if set := n.currentSet(); set.LeavesQuorum(identity.Set{}) != (change != nil) {
				t.Errorf("after %s, the set is %+v", name, set)
			}
		}
	}
}
