package view_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A view takes 65 MB at the target, and a new one is made every two seconds. A task may wait a grace for a frozen
// host, so it must not capture the view of the tick that started it. This reads the source of all the keeper's
// packages. It takes any function literal that is given a context for a task.
func TestNoTaskCapturesAView(t *testing.T) {
	files, tasks := token.NewFileSet(), 0
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, decl := range file.Decls {
			for n := range ast.Preorder(decl) {
				if task, ok := n.(*ast.FuncLit); ok && takesContext(task) {
					tasks++
					for _, use := range capturedViews(decl, task) {
						t.Errorf("%v: a task keeps the view %s alive: copy out what it needs, or have it take the latest view", files.Position(use.Pos()), use.Name)
					}
				}
			}
		}
		return nil
	})
	if err != nil || tasks == 0 {
		t.Fatalf("found %d tasks: %v", tasks, err)
	}
}

func takesContext(f *ast.FuncLit) bool {
	return slices.ContainsFunc(f.Type.Params.List, func(p *ast.Field) bool { return types.ExprString(p.Type) == "context.Context" })
}

// capturedViews returns a task's uses of the views that are declared outside it.
func capturedViews(outer ast.Decl, task *ast.FuncLit) (uses []*ast.Ident) {
	all, own := viewsDeclaredIn(outer), viewsDeclaredIn(task)
	for n := range ast.Preorder(task) {
		if id, ok := n.(*ast.Ident); ok && all[id.Name] && !own[id.Name] {
			uses = append(uses, id)
		}
	}
	return uses
}

// viewsDeclaredIn returns the names of the variables that point to a view, or to a host inside one.
func viewsDeclaredIn(scope ast.Node) map[string]bool {
	names := map[string]bool{}
	assign := func(to, from ast.Expr) {
		call, ok := from.(*ast.CallExpr)
		if !ok {
			return
		}
		if f := types.ExprString(call.Fun); f == "v.Host" || f == "v.All" || strings.HasSuffix(f, ".View") || strings.HasSuffix(f, ".View().Host") {
			names[types.ExprString(to)] = true
		}
	}
	for n := range ast.Preorder(scope) {
		switch n := n.(type) {
		case *ast.Field:
			if kind := strings.TrimPrefix(types.ExprString(n.Type), "[]"); kind == "*view.View" || kind == "*view.Host" {
				for _, name := range n.Names {
					names[name.Name] = true
				}
			}
		case *ast.AssignStmt:
			for i, from := range n.Rhs {
				assign(n.Lhs[i], from)
			}
		case *ast.RangeStmt:
			if n.Key != nil {
				assign(n.Key, n.X)
			}
		}
	}
	return names
}
