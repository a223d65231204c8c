package keeper_test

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
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1448
func TestALostPartNeedsOnlyItsOwnRoomInTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(5*testPart)
		s.client = s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 8 * testPart}))
		s.putLarge(f)
		other, before := append(make([]byte, 4*testPart), f.data[4*testPart:]...), s.anyStatus().Files
		if _, err := s.client.Put(t.Context(), bytes.NewReader(other), 5*testPart); client.CodeOf(err) != client.Denied || s.anyStatus().Files != before {
			t.Errorf("a file with four new parts: %v", err)
		}
		s.spoilSlots(s.packPart(f, 0).Entry)
		s.putLarge(f)
	})
}

func TestAStreamOfKnownSizeThatIsOverTheQuotaUsesNoneOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(9*testPart) // more than a stream is held back for
		poor := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 3 * testPart}))
		put := func() error {
			_, _, err := poor.PutStream(t.Context(), bytes.NewReader(f.data), client.WithExpectedSize(9*testPart))
			return err
		}
		if err := put(); client.CodeOf(err) != client.Denied {
			t.Fatal(err)
		}
		var spent error
		if parts := s.anyStatus().Files; parts > 0 {
			spent = fmt.Errorf("%d parts were stored", parts)
		}
		s.putLarge(f)
		s.must(put()) // A duplicate is free.
		knownbug.Shows(t, "B2283", spent)
	})
}

// B2283
func TestFilesInPartsThatFitTheQuotaOnlyAloneDoNotShareIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWithSmallParts(t)
		poor := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 14 * testPart}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		codes := make(chan client.Code)
		for range 3 {
			f := largeFile(10 * testPart)
			go func() {
				_, err := poor.Put(ctx, bytes.NewReader(f.data), 10*testPart)
				codes <- client.CodeOf(err)
			}()
		}
		got := []client.Code{<-codes, <-codes, <-codes}
		if slices.Sort(got); !slices.Equal(got, []client.Code{"", client.Denied, client.Denied}) {
			t.Errorf("the stores ended with %q", got)
		}
		s.client = poor
		s.putLarge(largeFile(2 * testPart)) // The two that were refused have used none of it.
	})
}

func TestAnotherStoreLeavesAFileInPartsItsQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmWithSmallParts(t), largeFile(12*testPart)
		poor := s.clientOf(s.network.Admin.Issue(identity.Operator, identity.Grant{Quota: 14 * testPart}))
		stream, feed := io.Pipe()
		var otherErr error
		var other sync.WaitGroup
		other.Go(func() {
			defer feed.Close()
			feed.Write(f.data[:9*testPart])
			time.Sleep(time.Second)
			_, _, otherErr = poor.PutStream(t.Context(), bytes.NewReader(largeFile(3*testPart).data))
			feed.Write(f.data[9*testPart:])
		})
		_, _, err := poor.PutStream(t.Context(), stream, client.WithExpectedSize(12*testPart))
		stream.Close()
		if other.Wait(); err != nil && (otherErr != nil || client.CodeOf(err) != client.Denied) {
			t.Fatalf("the first store gave %v, and the other %v", err, otherErr)
		}
		knownbug.Shows(t, "B2283", err)
	})
}
