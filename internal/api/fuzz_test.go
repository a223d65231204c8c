package api

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// typesOf returns the messages of a call, upload or download, which its Do method takes and returns.
func typesOf(call any) []reflect.Type {
	const requestArgument = 3 // after the context, the client and the peer
	do := reflect.ValueOf(call).MethodByName("Do").Type()
	if reply := do.Out(0); reply.Kind() != reflect.Interface { // a download's is a stream
		return []reflect.Type{do.In(requestArgument), reply}
	}
	return []reflect.Type{do.In(requestArgument)}
}

var calls = []any{
	Ping, PingForMark, LinkTest, PingProbe, Echo, Prove, Verify, Confirm, OpenShelf, PutSlot, DiscardSlot, SealShelf, Inventory, Describe, ListDamage, ScrubShelf,
	DropShelf, CopySlots, ListSuccessor, AskSuccessor, AskOtherShelves, ProveSuccessor, RestoreTrash, SinceScrub, ListDrops, ShowDrop, PurgeShelf, DescribeTrashed, AskNeeded, AskHoles,
	Rebuild, AwaitRebuild, ShowOrders, ShowProgress, EndRebuild, ReadProbe, ReadShelf, AskLoad, Distrust, Unpinged, AdoptSet, GiveVoucher,
	ListSeeds, ShowKeepers, SaveRoster, ShowRoster, Locate, AssembleSlot, RelayStripe, GiveBlocks,
	Hello, Join, Clock, Offer, Renew, BeginCommit, Replace, Commit, ConfirmCopy, Abandon, Reserve, Unreserve, Lookup, Complain,
	ReadName, ListNames, ListHeads, QueueForName, SaveCommitNote, ShowCommitNotes,
	Stat, StatRoot, Terms, Status, LastStatus, AccountOf, Overview, LastOverview, ListHosts, StatHost,
	AnnounceSet, PreviewSet, Revoke, CheckRevocable, Revoked, EndWait, Unban, ConfirmBans, Untrash, LastUntrash, ListPurgeable, OrderPurge, ListAbsent, OrderStrike,
	ListOperators, ShowUsage, SetQuota, ListFailedJoins,
	ProveBySum, PutTags, FetchTags, ShowTags, GiveSecrets,
}

func TestNoCallIsLeftOut(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	declaration, declared := regexp.MustCompile(`= rpc\.(Call|Upload|Download)\[.*\]\{`), 0
	for _, name := range files {
		if source, _ := os.ReadFile(name); !strings.HasSuffix(name, "_test.go") {
			declared += len(declaration.FindAll(source, -1))
		}
	}
	if declared != len(calls) {
		t.Errorf("the package declares %d calls, and %d are listed here to be fuzzed", declared, len(calls))
	}
}

// messageTypes returns all that a peer can make us decode.
func messageTypes() []reflect.Type {
	types := []reflect.Type{reflect.TypeFor[rpc.Error](), reflect.TypeFor[Ticket](), reflect.TypeFor[RosterPage](), reflect.TypeFor[Drop](), reflect.TypeFor[Purge](), reflect.TypeFor[UntrashOrder]()}
	for _, call := range calls {
		types = append(types, typesOf(call)...)
	}
	return types
}

// fill gives every field under v a value other than zero.
func fill(v reflect.Value) {
	switch {
	case !v.CanSet():
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1e9, 1).UTC()))
	case v.Type() == reflect.TypeFor[slot.Entry]():
		v.Set(reflect.ValueOf(slot.Entry{CID: slot.ContentID{7}, Size: 7, Code: erasure.Code{Kind: 1, K: 2, N: 4, D: 2, Symbol: 7}, Root: slot.Hash{7}}))
	case v.Type() == reflect.TypeFor[group.ShelfID]():
		v.Set(reflect.ValueOf(group.ShelfID{Group: group.ID{7}, Index: 7}))
	case v.CanInt():
		v.SetInt(-7)
	case v.CanUint():
		v.SetUint(7)
	case v.CanFloat():
		v.SetFloat(0.5)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("text")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	}
}

func filled(t reflect.Type) any {
	v := reflect.New(t)
	fill(v.Elem())
	return v.Interface()
}

func decodeAs(t reflect.Type, data []byte) (any, error) {
	v := reflect.New(t).Interface()
	return v, codec.Unmarshal(data, v)
}

func TestEveryFieldOfEveryMessageArrives(t *testing.T) {
	for _, typ := range messageTypes() {
		sent := filled(typ)
		if got, err := decodeAs(typ, codec.MustMarshal(sent)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v\n got %+v, %v", sent, got, err)
		}
	}
}

// FuzzMessages checks that whatever decodes can be passed on unchanged.
func FuzzMessages(f *testing.F) {
	types := messageTypes()
	for i, typ := range types {
		f.Add(uint8(i), codec.MustMarshal(filled(typ)))
	}
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		typ := types[int(which)%len(types)]
		first, err := decodeAs(typ, data)
		if err != nil {
			return
		}
		passed := codec.MustMarshal(first)
		if second, err := decodeAs(typ, passed); err != nil || !bytes.Equal(codec.MustMarshal(second), passed) {
			t.Errorf("%+v became %+v, %v", first, second, err)
		}
	})
}
