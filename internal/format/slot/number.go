package slot

import (
	"crypto/subtle"
	"encoding/binary"
	"math"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

const (
	// MaxNumber is the highest number of a version. Any reader of JSON takes those up to it exactly.
	MaxNumber = 1<<53 - 1
	// MaxShortNumber is the highest that has the short form of an entry.
	MaxShortNumber = math.MaxUint32
	// ResumeStep divides the number of every version that resumes a name. Otherwise numbers count up by one.
	ResumeStep = 1_000_000

	// resumeChoices leaves a name numbers for 536 resumes at least, and for twice as many on average.
	resumeChoices = 1 << 24
)

// LeastResume returns the lowest number at which any release resumes a name, given the highest that was found.
// It skips at least 100,000, which versions on hosts that are away may have.
func LeastResume(highest uint64) uint64 {
	return ((highest+ResumeStep/10)/ResumeStep + 1) * ResumeStep
}

// ResumeNumber returns the number at which a name goes on after a loss, which is above [MaxShortNumber]. Hosts that are away may have an
// earlier resume, so a random draw chooses among the next 2^24 steps, or among a quarter of those that are left. It returns false if none is left.
func ResumeNumber(highest uint64, draw uint32) (uint64, bool) {
	first, last := LeastResume(max(highest, MaxShortNumber))/ResumeStep, uint64(MaxNumber/ResumeStep)
	if first > last {
		return 0, false
	}
	return (first + uint64(draw)%min(resumeChoices, (last-first)/4+1)) * ResumeStep, true
}

// LongResumesID returns the ID that all of a name's resumes above [MaxShortNumber] share. They have too many
// possible numbers to be asked for in turn, so a reader with no keeper finds them by this, and reads the numbers in their entries.
func (n Name) LongResumesID() ContentID { return n.Version(0).ID() }

// maskWithNumber is its own inverse.
func maskWithNumber(id Hash, number uint64) Hash {
	input := []byte("holdfast number v1")
	switch {
	case number <= MaxShortNumber:
		input = binary.LittleEndian.AppendUint32(input, uint32(number))
	case number%ResumeStep == 0: // See [Name.LongResumesID].
		input = binary.LittleEndian.AppendUint32(input, 0)
	default:
		input = binary.LittleEndian.AppendUint64(input, number)
	}
	mask := merkle.Sum(input)
	subtle.XORBytes(id[:], id[:], mask[:])
	return id
}
