package client

import (
	"context"

	"github.com/ferrowood/holdfast/internal/client/verify"
)

// Stat reports on the slots of a file. It is [Client.ReadAndStat] if the content ID has several roots, or
// may have, or if the file seems readable by a root that this client has neither stored nor read. Any
// operator can store other bytes under a content ID. Each part of a large file is treated so.
//
// It reports on a temporary copy only if the keepers know of no permanent one, and the report then has a Term.
func (c *Client) Stat(ctx context.Context, cid ContentID) (FileReport, error) {
	return c.parts().Verifier.Stat(ctx, cid)
}

// StatStored is [Client.Stat] for the copies that count for a file: those of its term, or else permanent ones.
func (c *Client) StatStored(ctx context.Context, file Stored) (FileReport, error) {
	return c.parts().Verifier.StatStored(ctx, verify.Stored(file))
}

// ReadAndStat reads the copies under a content ID in full until it finds the file's own,
// and reports on that. So a file is whole only by a root that hashes to its ID.
func (c *Client) ReadAndStat(ctx context.Context, cid ContentID) (FileReport, error) {
	return c.parts().Verifier.ReadAndStat(ctx, cid)
}

// QuickStat is [Client.Stat] without any read in full, so the report may be on other bytes that were stored under the content ID.
func (c *Client) QuickStat(ctx context.Context, cid ContentID) (FileReport, error) {
	return c.parts().Verifier.QuickStat(ctx, cid)
}

// AddFullReads asks the hosts of the slots that are held when they last read them in full, and sets each FullRead.
// That stays nil for a host that does not know, as after a restart, or does not answer within two seconds.
func (c *Client) AddFullReads(ctx context.Context, slots []SlotReport) {
	c.parts().Verifier.AddFullReads(ctx, slots)
}

// AwaitRepair waits while keepers repair some files, which a store would otherwise send and be charged for again. It promises
// nothing of them: it returns after the network's deadline at the latest, or after half of the time that ctx has left.
func (c *Client) AwaitRepair(ctx context.Context, cids []ContentID) {
	c.parts().Verifier.AwaitRepair(ctx, cids)
}
