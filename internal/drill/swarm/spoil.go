package swarm

import (
	"context"
	"errors"
	"os"
	"slices"
)

// Spoil overwrites the body of every slot of a file, on every host, and so loses that file and no other.
func (s *Swarm) Spoil(ctx context.Context, cid string) error {
	return s.SpoilWhere(ctx, func(slot StoredSlot) bool { return slot.CID == cid })
}

// SpoilWhere overwrites the body of each slot that is chosen.
func (s *Swarm) SpoilWhere(ctx context.Context, chosen func(StoredSlot) bool) error {
	var slots []StoredSlot // All are found first, to leave no time for a repair.
	for _, host := range s.Hosts() {
		held, err := s.Inspect(ctx, host)
		if err != nil {
			return err
		}
		slots = append(slots, slices.DeleteFunc(held, func(slot StoredSlot) bool { return !chosen(slot) })...)
	}
	for _, slot := range slots {
		shelf, err := os.OpenFile(slot.File, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = shelf.WriteAt(make([]byte, slot.Length), slot.Offset)
		if err = errors.Join(err, shelf.Close()); err != nil {
			return err
		}
	}
	return nil
}
