package mutate_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/mutate"
)

type message struct {
	Number int64
	Flag   bool
	Name   string
	Hash   [4]byte
	Lists  [][]int
	Inner  *message
}

func example() message {
	return message{Number: 7, Name: "a", Lists: [][]int{{1, 2}, {3}}, Inner: &message{Number: 8}}
}

func TestEveryFieldIsChangedInTimeAndOneAtOnce(t *testing.T) {
	rng, original := rand.New(rand.NewPCG(1, 1)), example()
	seen := map[int]bool{}
	for range 200 {
		before, after := reflect.ValueOf(original), reflect.ValueOf(mutate.Message(rng, original))
		var changed []int
		for i := range before.NumField() {
			if !reflect.DeepEqual(before.Field(i).Interface(), after.Field(i).Interface()) {
				changed, seen[i] = append(changed, i), true
			}
		}
		if len(changed) != 1 {
			t.Fatalf("%+v differs in fields %v", after, changed)
		}
	}
	if len(seen) != reflect.TypeFor[message]().NumField() {
		t.Errorf("only fields %v were changed", seen)
	}
	if !reflect.DeepEqual(original, example()) {
		t.Errorf("the original became %+v", original)
	}
}
