package keeper

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
)

func TestAMoveEndsWhenItsNewHostIsConvicted(t *testing.T) {
	k, v := new(Keeper), new(view)
	v.add(hostState{Host: placement.Host{Num: 1}, record: catalog.Host{Num: 1, Convictions: 1, ConvictedMS: 1000}})
	k.view.Store(v)
	if _, _, err := k.wanted(&move{Move: new(repair.Move), to: catalog.Host{Num: 1}}); !errors.Is(err, errAbandoned) {
		t.Errorf("got %v", err)
	}
}
