// Package mutate makes a small random change to any message. It goes by
// reflection, so a field that is added to a message is covered at once.
package mutate

import (
	"math"
	"math/rand/v2"
	"reflect"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

// tries bounds the search for a change that alters the encoding, and can be encoded.
const tries = 20

// Message returns a copy of m with one part changed, or m itself if it has no
// part that can be. The copy can be encoded, but need not decode.
func Message[T any](rng *rand.Rand, m T) T {
	before := codec.MustMarshal(m)
	for range tries {
		var changed T
		if codec.Unmarshal(before, &changed) != nil {
			break
		}
		change(rng, reflect.ValueOf(&changed).Elem())
		if after, err := codec.Marshal(changed); err == nil && string(after) != string(before) {
			return changed
		}
	}
	return m
}

func change(rng *rand.Rand, v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		v.SetInt(otherNumber(rng, v.Int()))
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(uint64(otherNumber(rng, int64(v.Uint()))))
	case reflect.Float32, reflect.Float64:
		v.SetFloat(pick(rng, 0, -1, math.Inf(1), math.NaN()))
	case reflect.String:
		v.SetString(pick(rng, "", v.String()+"0", "\x00\n"))
	case reflect.Struct:
		changeField(rng, v)
	case reflect.Array:
		change(rng, v.Index(rng.IntN(v.Len())))
	case reflect.Slice:
		changeList(rng, v)
	case reflect.Pointer:
		changeOptional(rng, v)
	}
}

// otherNumber favours those that sums, sizes and indexes go wrong on.
func otherNumber(rng *rand.Rand, n int64) int64 {
	return pick(rng, 0, -1, n+1, n-1, 2*n, n/2, n+4096, rng.Int64N(32), math.MaxInt32, 1<<40, math.MaxInt64, math.MinInt64)
}

func changeField(rng *rand.Rand, v reflect.Value) {
	for _, i := range rng.Perm(v.NumField()) {
		if v.Field(i).CanSet() {
			change(rng, v.Field(i))
			return
		}
	}
}

func changeList(rng *rand.Rand, v reflect.Value) {
	if v.Len() == 0 {
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	}
	i, j := rng.IntN(v.Len()), rng.IntN(v.Len())
	switch rng.IntN(8) {
	case 0:
		v.SetLen(i)
	case 1:
		v.Set(reflect.AppendSlice(v.Slice(0, i), v.Slice(i+1, v.Len())))
	case 2:
		v.Set(reflect.Append(v, v.Index(i)))
	case 3:
		reflect.Swapper(v.Interface())(i, j)
	case 4:
		v.Index(i).SetZero()
	default:
		change(rng, v.Index(i))
	}
}

func changeOptional(rng *rand.Rand, v reflect.Value) {
	switch {
	case v.IsNil():
		v.Set(reflect.New(v.Type().Elem()))
	case rng.IntN(4) == 0:
		v.SetZero()
	default:
		change(rng, v.Elem())
	}
}

func pick[T any](rng *rand.Rand, among ...T) T { return among[rng.IntN(len(among))] }

// Several returns a copy of m in which any number of parts have changed, each by its own
// draw. Some slips show only when two fields are wrong at once. The copy can be encoded.
func Several[T any](rng *rand.Rand, m T) T {
	var changed T
	if codec.Unmarshal(codec.MustMarshal(m), &changed) != nil {
		return m
	}
	changeSome(rng, reflect.ValueOf(&changed).Elem(), pick(rng, 0.05, 0.2, 0.5))
	if _, err := codec.Marshal(changed); err != nil {
		return m
	}
	return changed
}

// changeSome changes each number and flag under v by the given chance. It mostly spares keys,
// hashes, signatures and the shapes of lists, or few messages would get past their first check.
func changeSome(rng *rand.Rand, v reflect.Value, chance float64) {
	own := chance / 4
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				changeSome(rng, v.Field(i), chance)
			}
		}
		return
	case reflect.Pointer:
		if !v.IsNil() {
			changeSome(rng, v.Elem(), chance)
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			changeSome(rng, v.Index(i), chance)
		}
	case reflect.String:
	default:
		own = chance
	}
	if rng.Float64() < own {
		change(rng, v)
	}
}
