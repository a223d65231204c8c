package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1448
func TestALostPartNeedsOnlyItsOwnRoomInTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(5*rig.TestPart)
		s.Client = s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 8 * rig.TestPart}))
		putLarge(s, f)
		other, before := append(make([]byte, 4*rig.TestPart), f.Data[4*rig.TestPart:]...), s.AnyStatus().Files
		if _, err := s.Client.Put(t.Context(), bytes.NewReader(other), 5*rig.TestPart); client.CodeOf(err) != client.Denied || s.AnyStatus().Files != before {
			t.Errorf("a file with four new parts: %v", err)
		}
		s.SpoilSlots(packPart(s, f, 0).Entry)
		putLarge(s, f)
	})
}

func TestAStreamOfKnownSizeThatIsOverTheQuotaUsesNoneOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(9*rig.TestPart) // more than a stream is held back for
		poor := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 3 * rig.TestPart}))
		put := func() error {
			_, _, err := poor.PutStream(t.Context(), bytes.NewReader(f.Data), client.WithExpectedSize(9*rig.TestPart))
			return err
		}
		if err := put(); client.CodeOf(err) != client.Denied {
			t.Fatal(err)
		}
		var spent error
		if parts := s.AnyStatus().Files; parts > 0 {
			spent = fmt.Errorf("%d parts were stored", parts)
		}
		putLarge(s, f)
		s.Must(put()) // A duplicate is free.
		knownbug.Shows(t, "B2283", spent)
	})
}

// B2283
func TestFilesInPartsThatFitTheQuotaOnlyAloneDoNotShareIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		poor := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 14 * rig.TestPart}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		codes := make(chan client.Code)
		for range 3 {
			f := rig.LargeFile(10 * rig.TestPart)
			go func() {
				_, err := poor.Put(ctx, bytes.NewReader(f.Data), 10*rig.TestPart)
				codes <- client.CodeOf(err)
			}()
		}
		got := []client.Code{<-codes, <-codes, <-codes}
		if slices.Sort(got); !slices.Equal(got, []client.Code{"", client.Denied, client.Denied}) {
			t.Errorf("the stores ended with %q", got)
		}
		s.Client = poor
		putLarge(s, rig.LargeFile(2*rig.TestPart)) // The two that were refused have used none of it.
	})
}

func TestAnotherStoreLeavesAFileInPartsItsQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), rig.LargeFile(12*rig.TestPart)
		poor := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Quota: 14 * rig.TestPart}))
		stream, feed := io.Pipe()
		var otherErr error
		var other sync.WaitGroup
		other.Go(func() {
			defer feed.Close()
			feed.Write(f.Data[:9*rig.TestPart])
			time.Sleep(time.Second)
			_, _, otherErr = poor.PutStream(t.Context(), bytes.NewReader(rig.LargeFile(3*rig.TestPart).Data))
			feed.Write(f.Data[9*rig.TestPart:])
		})
		_, _, err := poor.PutStream(t.Context(), stream, client.WithExpectedSize(12*rig.TestPart))
		stream.Close()
		if other.Wait(); err != nil && (otherErr != nil || client.CodeOf(err) != client.Denied) {
			t.Fatalf("the first store gave %v, and the other %v", err, otherErr)
		}
		knownbug.Shows(t, "B2283", err)
	})
}
