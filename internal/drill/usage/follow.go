package usage

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/host"
)

// Follow records what the host in a folder is doing, whenever it answers, until ctx ends. If it is alone on
// its machine, it also records what the processors and the disk have done.
func Follow(ctx context.Context, dir string, alone bool, every time.Duration, out *record.Writer) (err error) {
	var recorded record.Time // the latest end of a rebuild that is in the record
	for load.Sleep(ctx, every) == nil {
		s := volunteer.Folder(dir).Running()
		if s == nil {
			continue
		}
		work := record.Work{
			At: record.Now(), Addr: s.Addr, Up: s.Up.Total, Down: s.Down.Total,
			Shares: s.Rebuilders.Sent, Read: s.Rebuilders.Read, Helping: s.Helping, AtDisk: s.HelpingAtDisk,
		}
		if alone {
			if work.Machine, err = readTotals(); err != nil {
				return err
			}
		}
		news := record.Record{Work: []record.Work{work}, Rebuilds: endedSince(s, recorded)}
		for _, r := range news.Rebuilds {
			recorded = max(recorded, r.Ended)
		}
		out.Write(news)
	}
	return nil
}

func endedSince(s *host.Status, since record.Time) (ended []record.Rebuild) {
	for _, t := range s.Rebuilds {
		if record.TimeOf(t.Ended) > since {
			ended = append(ended, record.Rebuild{
				Addr: s.Addr, Group: t.Group.String(), Index: t.Index, Bytes: t.Bytes, Made: t.Made, Extra: t.Extra,
				Ordered: record.TimeOf(t.Ordered), Fetched: record.TimeOf(t.Fetched), Written: record.TimeOf(t.Written), Ended: record.TimeOf(t.Ended),
				OnDisk: time.Duration(t.OnDisk * float64(time.Second)),
			})
		}
	}
	return ended
}
