package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"strings"
	"testing"
)

// A record's layout goes by the format that it names. By its length, a record that was cut short passes for an older one,
// and an older release cannot tell a newer record from a damaged one.
func TestNoFormatIsGuessedFromALength(t *testing.T) {
	for path, text := range sources(t) {
		if !strings.Contains(string(text), `"tidewater/internal/base/wire"`) || strings.HasSuffix(path, "_test.go") {
			continue
		}
		for _, at := range lengthTests(t, path, text) {
			t.Errorf("%s asks how much is left to decode, other than in the head of a loop; ask Codec.Since, as docs/internals/formats.md says", at)
		}
	}
}

func TestGuessedFormatIsFound(t *testing.T) {
	for source, guesses := range map[string]int{
		"func (r *r) Fields(c *wire.Codec) { if !c.Decoding() || c.More() { wire.Int(c, &r.n) } }": 1,
		"func (r *r) Fields(c *wire.Codec) { if len(c.Buffer()) > 0 { wire.Int(c, &r.n) } }":       1,
		"func read(row []byte) { c := wire.Decoder(row); if c.More() { wire.Int(&c, &n) } }":       1,
		"func read(data []byte) { for c := wire.Decoder(data); c.More(); { r.Fields(&c) } }":       0,
	} {
		if found := lengthTests(t, "example.go", []byte("package p; "+source)); len(found) != guesses {
			t.Errorf("%s: found %v", source, found)
		}
	}
}

// lengthTests finds the calls of More that end no loop, and the calls of Buffer in a function that codes fields.
func lengthTests(t *testing.T, path string, text []byte) (found []token.Position) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, path, text, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, decl := range file.Decls {
		codesFields, loopHeads := false, map[ast.Expr]bool{}
		for node := range ast.Preorder(decl) {
			switch n := node.(type) {
			case *ast.Field:
				codesFields = codesFields || types.ExprString(n.Type) == "*wire.Codec"
			case *ast.ForStmt:
				loopHeads[n.Cond] = true
			case *ast.CallExpr:
				method, ok := n.Fun.(*ast.SelectorExpr)
				if ok && (method.Sel.Name == "More" && !loopHeads[n] || method.Sel.Name == "Buffer" && codesFields) {
					found = append(found, positions.Position(n.Pos()))
				}
			}
		}
	}
	return found
}
