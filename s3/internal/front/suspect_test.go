package front

import (
	"testing"

	"github.com/ferrowood/holdfast/client"
)

// B5153. A stranger can make every part of a snapshot suspect, and those must not take all of the room.
func TestSuspectPartsKeepTheirRoomUpToABound(t *testing.T) {
	for suspects, wantKept := range map[int32]bool{2: true, 3: false} {
		f := &front{life: t.Context(), room: tempRoom{free: ampleDisk}}
		u := &upload{parts: map[int32]*part{}, spooled: map[int32]*part{}, partSearch: partSearch{search: new(client.SecretSearch), searched: 4}}
		for number := range u.searched {
			u.keep(number+1, &part{size: maxSuspect / 2, isSuspect: number < suspects, isTended: true}) // No request of this test is to store it.
		}
		if err := f.makeRoom(u); err != nil || u.parts[1].isSuspect != wantKept {
			t.Errorf("with %d suspect parts, the first is kept back: %v (%v)", suspects, u.parts[1].isSuspect, err)
		}
	}
}
