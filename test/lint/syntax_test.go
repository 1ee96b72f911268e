package lint

import (
	"go/ast"
	"go/types"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const syntaxPackage = "github.com/pganalyze/pg_query_go/v6"

// A clause that the parser accepts, and that no code reads, is silently ignored. So of each kind of node that the SQL
// engine looks into, it must read every field, or unread-syntax.txt must say why that is harmless.
func TestNoClauseIsIgnored(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the SQL engine")
	}
	excused := map[string]bool{}
	list, err := os.ReadFile("unread-syntax.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(list)) {
		if !strings.HasPrefix(line, "#") {
			for _, field := range strings.Fields(line) {
				excused[field] = true
			}
		}
	}
	for _, field := range unreadSyntax(t) {
		if !excused[field] {
			t.Errorf("no code reads %s: heed it, refuse it, or say in unread-syntax.txt why it is harmless", field)
		}
		delete(excused, field)
	}
	for _, field := range slices.Sorted(maps.Keys(excused)) {
		t.Errorf("unread-syntax.txt has %s, which is read", field)
	}
}

// unreadSyntax returns the fields that are never selected, of the nodes of which some field is.
func unreadSyntax(t *testing.T) (unread []string) {
	mode := packages.NeedName | packages.NeedTypes | packages.NeedSyntax | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode}, "tidewater/internal/sql/...")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("the SQL engine does not compile", err)
	}
	nodes, read := map[string]*types.Struct{}, map[string]bool{}
	for _, p := range loaded {
		for expr, selection := range p.TypesInfo.Selections {
			if name, fields := syntaxNode(selection); fields != nil {
				nodes[name], read[name+"."+fieldName(expr, selection)] = fields, true
			}
		}
	}
	for name, fields := range nodes {
		for f := range fields.Fields() {
			if field := name + "." + f.Name(); f.Exported() && !strings.HasSuffix(field, "Location") && !read[field] {
				unread = append(unread, field)
			}
		}
	}
	slices.Sort(unread)
	return unread
}

func syntaxNode(selection *types.Selection) (name string, fields *types.Struct) {
	receiver := selection.Recv()
	if pointer, ok := receiver.(*types.Pointer); ok {
		receiver = pointer.Elem()
	}
	if named, ok := receiver.(*types.Named); ok && named.Obj().Pkg() != nil && named.Obj().Pkg().Path() == syntaxPackage {
		fields, _ = named.Underlying().(*types.Struct)
		name = named.Obj().Name()
	}
	return name, fields
}

func fieldName(expr *ast.SelectorExpr, selection *types.Selection) string {
	if selection.Kind() == types.FieldVal {
		return expr.Sel.Name
	}
	return strings.TrimPrefix(expr.Sel.Name, "Get")
}
