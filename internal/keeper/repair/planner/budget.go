package planner

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// Floor returns the least time in which links that total rate bytes a second
// could rebuild so many lost bytes.
func Floor(code erasure.Code, lost, rate int64) time.Duration {
	return forecast.TransferTime(float64(lost)*code.RepairCost(), float64(rate))
}

// Early reports whether to rebuild the shelves of silent hosts before the grace
// is over, given the floor for all that is lost or at risk. Waiting saves the
// traffic of every reboot, but a backlog this large marks the start of a storm,
// and a storm needs the whole deadline.
func Early(d settings.Deadline, floor time.Duration) bool { return floor > d.StormBacklog() }
