package e2e

import (
	"fmt"
	"go/ast"
	"go/types"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// encoders are the functions and generic types through which a value reaches CBOR.
var encoders = strings.Fields(`
	codec.Marshal codec.MustMarshal codec.Unmarshal catalog.put catalog.decode
	rpc.Call rpc.Upload rpc.Download identity.Signed identity.Sign identity.Signature
`)

// closed are the structs that are encoded as arrays, and so can never gain a field.
var closed = strings.Fields(`
	erasure.Code group.ShelfID group.plainShelfID group.Spot group.Seat group.Holder identity.Network
	api.TicketID api.Receipt api.ShareRun shelves.Row
`)

// A field without a number would be encoded under its name in Go, and renaming it
// would then change the format.
func TestEveryEncodedFieldHasANumber(t *testing.T) {
	structs := encodedStructs(t)
	for _, name := range []string{"group.Record", "group.Label", "catalog.Host", "api.Welcome", "rpc.Error"} {
		if structs[name] == nil {
			t.Errorf("the search for encoded structs missed %s", name)
		}
	}
	for name, s := range structs {
		if err := checkKeys(s, slices.Contains(closed, name), map[int]bool{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func checkKeys(s *types.Struct, isClosed bool, taken map[int]bool) error {
	for i := range s.NumFields() {
		field, tag := s.Field(i), reflect.StructTag(s.Tag(i)).Get("cbor")
		key, options, _ := strings.Cut(tag, ",")
		number, err := strconv.Atoi(key)
		inner, isStruct := field.Type().Underlying().(*types.Struct)
		switch {
		case field.Embedded() && isStruct && tag == "": // Its fields are encoded as the outer struct's own.
			if err := checkKeys(inner, false, taken); err != nil {
				return err
			}
		case options == "toarray" && isClosed:
			return nil
		case options == "toarray":
			return fmt.Errorf("an array cannot gain a field: number its fields, or list it as closed")
		case !field.Exported() && !field.Embedded() || tag == "-":
		case err != nil || !strings.HasPrefix(options, "keyasint") || taken[number]:
			return fmt.Errorf(`field %s needs a tag cbor:"N,keyasint", with a number that the struct has never used`, field.Name())
		default:
			taken[number] = true
		}
	}
	return nil
}

// encodedStructs returns every struct that the product can pass to an encoder, by name.
func encodedStructs(t *testing.T) map[string]*types.Struct {
	// A pattern of import paths could match in any module, so go would download the go.mod of each.
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, "../client/...", "../internal/...")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("load the packages: ", err)
	}
	found := structSet{}
	for _, pkg := range loaded {
		for name, instance := range pkg.TypesInfo.Instances {
			if isEncoder(pkg.TypesInfo.Uses[name]) {
				for argument := range instance.TypeArgs.Types() {
					found.add(argument)
				}
			}
		}
		for expr := range pkg.TypesInfo.Types {
			if call, ok := expr.(*ast.CallExpr); ok {
				found.addArguments(pkg.TypesInfo, call)
			}
		}
	}
	return found
}

func isEncoder(o types.Object) bool {
	return o != nil && o.Pkg() != nil && slices.Contains(encoders, o.Pkg().Name()+"."+o.Name())
}

type structSet map[string]*types.Struct

// addArguments adds what a call gives an encoder for a parameter of type any.
func (found structSet) addArguments(info *types.Info, call *ast.CallExpr) {
	callee, ok := typeutil.Callee(info, call).(*types.Func)
	if !ok || !isEncoder(callee) {
		return
	}
	for i, argument := range call.Args {
		if params := callee.Signature().Params(); i < params.Len() && params.At(i).Type().String() == "any" {
			found.add(info.TypeOf(argument))
		}
	}
}

// add adds the structs in a type. One that encodes itself has no keys to check.
func (found structSet) add(t types.Type) {
	switch u := t.Underlying().(type) {
	case *types.Map:
		found.add(u.Key())
		found.add(u.Elem())
	case interface{ Elem() types.Type }:
		found.add(u.Elem())
	case *types.Struct:
		name, methods := types.TypeString(types.Unalias(t), (*types.Package).Name), types.NewMethodSet(t)
		if found[name] != nil || name == "time.Time" || methods.Lookup(nil, "MarshalCBOR") != nil {
			return
		}
		found[name] = u
		for i := range u.NumFields() {
			if field := u.Field(i); (field.Exported() || field.Embedded()) && reflect.StructTag(u.Tag(i)).Get("cbor") != "-" {
				found.add(field.Type())
			}
		}
	}
}
