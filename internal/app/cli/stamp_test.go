package cli

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestAFolderIsStampedDurablyOnceItsDiskTakesAFile(t *testing.T) {
	for _, refusal := range []error{syscall.EROFS, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			folder := disktest.New()
			var mended atomic.Bool
			folder.SetHook(func(op disktest.Op) error {
				if op == disktest.Name && !mended.Load() {
					return refusal
				}
				return nil
			})
			outlastsAPowerCut := func() bool {
				_, err := folder.Crash(nil).Open(config.StampName(config.Format))
				return err == nil
			}
			stampSoon(t.Context(), folder, slog.New(slog.DiscardHandler))
			if time.Sleep(time.Hour); outlastsAPowerCut() {
				t.Fatal("the disk took the stamp")
			}
			mended.Store(true)
			if time.Sleep(2 * folderCheckInterval); !outlastsAPowerCut() {
				t.Errorf("no stamp after %v", refusal)
			}
		})
	}
}
