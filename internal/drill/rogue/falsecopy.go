package rogue

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// FalseCopy returns data with one byte changed, under the content ID and tree of the true bytes.
func FalseCopy(code erasure.Code, data []byte, wrongAt int) (Encoded, error) {
	changed := slices.Clone(data)
	changed[wrongAt]++
	genuine, err := PackFrom(code, bytes.NewReader(data), int64(len(data)))
	other, otherErr := PackFrom(code, bytes.NewReader(changed), int64(len(data)))
	if err = errors.Join(err, otherErr); err != nil {
		return Encoded{}, err
	}
	return other.Impersonate(genuine.Head), nil
}

// StoreFalseCopy commits a [FalseCopy] with an operator's config.
func StoreFalseCopy(ctx context.Context, configFile string, data []byte, wrongAt int) error {
	operator, err := config.LoadClient(configFile)
	if err != nil {
		return err
	}
	set, err := operator.Set.Open(operator.Network)
	if err != nil {
		return err
	}
	p, err := FalseCopy(set.Code, data, wrongAt)
	if err != nil {
		return err
	}
	c := New(operator.Self, operator.Keepers)
	defer c.Close()
	return c.Store(ctx, p)
}
