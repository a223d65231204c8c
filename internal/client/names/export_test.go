package names

import (
	"context"

	"github.com/ferrowood/holdfast/internal/client/upload"
)

// These are for the tests that need a swarm, which must be outside the package.

func (n *Name) StoreVersion(ctx context.Context, v *upload.Version, encoded []byte) error {
	return n.storeVersion(ctx, v, encoded)
}

func (ns *Names) PutPack(ctx context.Context, pack []byte) error {
	_, err := ns.putSmallFiles(ctx, [][]byte{pack}, nil, 0)
	return err
}
