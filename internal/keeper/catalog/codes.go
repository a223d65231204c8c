package catalog

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// CodeCount is how many of the groups that have seats are under one code.
type CodeCount struct {
	Code   erasure.Code
	Groups int64
}

// Codes has a count for each code that some group is under.
type Codes []CodeCount

// Codes returns the codes of all groups, open or not.
func (c *Catalog) Codes() Codes {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Clone(c.state.codes)
}

// Sum adds up a figure of each group's code.
func (c Codes) Sum(of func(erasure.Code) int) (sum int64) {
	for _, count := range c {
		sum += count.Groups * int64(of(count.Code))
	}
	return sum
}

// Seats returns how many the groups have, held or not.
func (c Codes) Seats() int64 { return c.Sum(func(code erasure.Code) int { return code.N }) }

// count adds a record, or with a negative sign takes it away.
func (c *Codes) count(rec *group.Record, sign int64) {
	if len(rec.Seats) == 0 {
		return
	}
	i := slices.IndexFunc(*c, func(count CodeCount) bool { return count.Code == rec.Code })
	if i < 0 {
		*c = append(*c, CodeCount{rec.Code, sign})
	} else if (*c)[i].Groups += sign; (*c)[i].Groups == 0 {
		*c = slices.Delete(*c, i, i+1)
	}
}
