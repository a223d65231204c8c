package simrun

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"github.com/ferrowood/holdfast/internal/drill/promises"
)

// PlanFile is where a run leaves its [Plan].
const PlanFile = "plan.json"

// Plan is all that decides a run, apart from the nodes' code.
type Plan struct {
	Bug    string   // the open bug that it shows, if it has been traced to one
	Breaks []string // the promises that it breaks
	// Schedule chooses the nodes' keys and the order of their goroutines. Unlike the
	// faults, that order changes with almost any change to the nodes.
	Schedule uint64
	promises.Simulation
}

// LoadPlan reads a saved plan.
func LoadPlan(path string) (p Plan, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return p, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&p); err != nil {
		return p, fmt.Errorf("read the plan %s: %w", path, err)
	}
	return p, nil
}

func (p Plan) save(path string) error {
	text, err := json.MarshalIndent(p, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// hasFaultsOf reports whether two plans have the same swarm, load and faults.
func (p Plan) hasFaultsOf(other Plan) bool {
	ours, errOurs := json.Marshal(p.Simulation)
	theirs, errTheirs := json.Marshal(other.Simulation)
	return errOurs == nil && errTheirs == nil && bytes.Equal(ours, theirs)
}
