package front

import (
	"crypto/md5"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
)

func TestAPartIsHeldOnlyWhileThereIsRoom(t *testing.T) {
	const part = 64 << 20
	for name, c := range map[string]struct {
		most, free, want int64
		err              error
	}{
		"a large upload":   {DefaultHold, 1 << 40, maxWhole, nil},
		"a low limit":      {2 * part, 1 << 40, 2 * part, nil},
		"a full disk":      {DefaultHold, spareTemp + 3*part, 3 * part, nil},
		"a missing TMPDIR": {DefaultHold, 1 << 40, 0, os.ErrNotExist},
	} {
		room, u := &tempRoom{mostHeld: c.most, free: func() (int64, error) { return c.free, c.err }}, new(upload)
		for room.hold(u, part) != nil {
		}
		if room.held != c.want || room.hold(u, 1) != nil {
			t.Errorf("with %s, %d bytes are held, not %d", name, room.held, c.want)
		}
	}
}

func TestADamagedSpoolDoesNotEnd(t *testing.T) {
	for text, want := range map[string]error{"sent": nil, "bent": errSpoolDamaged, "sen": errSpoolDamaged} {
		if _, err := io.ReadAll(&checkedSpool{strings.NewReader(text), md5.New(), md5.Sum([]byte("sent"))}); !errors.Is(err, want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
