package client

import (
	"os"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// FreeTempSpace returns the bytes that are free in [os.TempDir], through which [Client.Upload] passes a large stream.
func FreeTempSpace() (int64, error) { return disk.FreeAt(os.TempDir()) }
