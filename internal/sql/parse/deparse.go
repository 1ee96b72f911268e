package parse

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/parse/child"
)

// Deparse returns a text that parses to the expression.
//
// The library's text leaves out some brackets that matter: (a AND b) IS NULL becomes a AND b IS NULL,
// which as a stored CHECK would quietly be another constraint. So the text is parsed again, and if it
// has changed its meaning, every operation is put in brackets.
func Deparse(expr *pg.Node) (string, error) {
	text, err := deparse(expr)
	if err != nil || means(text, expr) {
		return text, err
	}
	marker := "brackets"
	for strings.Contains(text, marker) {
		marker += "_"
	}
	marked := proto.CloneOf(expr)
	walk(marked.ProtoReflect(), func(m protoreflect.Message) {
		if n, ok := m.Interface().(*pg.Node); ok && isOperation(n) {
			n.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(marker)}, []*pg.Node{{Node: n.Node}}, 0).Node
		}
	})
	if text, err = deparse(marked); err != nil {
		return "", err
	}
	if text = strings.ReplaceAll(text, marker, ""); !means(text, expr) {
		return "", pgerr.New(pgerr.NotSupported, "the expression %s is not supported in a definition", text)
	}
	return text, nil
}

func isOperation(n *pg.Node) bool {
	call := n.GetFuncCall()
	return n.GetAExpr() != nil || n.GetBoolExpr() != nil || n.GetNullTest() != nil || n.GetBooleanTest() != nil ||
		n.GetCollateClause() != nil || call != nil && Names(call.Funcname)[len(call.Funcname)-1] == "timezone"
}

// deparse returns the library's text, or "" if it has none.
func deparse(expr *pg.Node) (string, error) {
	// The deparser insists on a tree with its own version, which only the parser knows.
	tree, _, err := Parser{}.parseTree("SELECT 1")
	if err != nil {
		return "", err
	}
	tree.Stmts[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val = expr
	encoded, err := proto.Marshal(tree)
	if err != nil {
		return "", nil
	}
	text, err := child.Deparse(encoded, MaxBytes)
	if errors.Is(err, child.ErrUnavailable) {
		return "", clientError(err)
	}
	return strings.TrimPrefix(string(text), "SELECT "), nil
}

func means(text string, expr *pg.Node) bool {
	parsed, err := Expr(text)
	return err == nil && proto.Equal(essence(parsed), essence(expr))
}

// Same reports whether two queries were written alike.
func Same(a, b *pg.SelectStmt) bool {
	wrap := func(s *pg.SelectStmt) *pg.Node { return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: s}} }
	return a != nil && b != nil && proto.Equal(essence(wrap(a)), essence(wrap(b)))
}

// essence returns a copy of a tree without what only says where and how it was written.
func essence(n *pg.Node) *pg.Node {
	n = proto.CloneOf(n)
	walk(n.ProtoReflect(), func(m protoreflect.Message) {
		for _, name := range []protoreflect.Name{"location", "funcformat", "row_format"} {
			if field := m.Descriptor().Fields().ByName(name); field != nil {
				m.Clear(field)
			}
		}
		if n, ok := m.Interface().(*pg.Node); ok {
			foldBoolean(n)
		}
		if t, ok := m.Interface().(*pg.TypeName); ok && len(t.Names) > 1 && Names(t.Names)[0] == "pg_catalog" {
			t.Names = t.Names[1:]
		}
	})
	return n
}

// foldBoolean makes true of 't'::boolean, as the deparser does.
func foldBoolean(n *pg.Node) {
	cast := n.GetTypeCast()
	text := cast.GetArg().GetAConst().GetSval().GetSval()
	if (text == "t" || text == "f") && slices.Equal(Names(cast.TypeName.Names), []string{"bool"}) && len(cast.TypeName.ArrayBounds) == 0 {
		n.Node = &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: text == "t"}}}}
	}
}

// Walk visits the statement's nodes, children first.
func (s *Statement) Walk(visit func(node any)) {
	walk(s.Node.ProtoReflect(), func(m protoreflect.Message) { visit(m.Interface()) })
}

// walk visits a tree's messages, children first.
func walk(m protoreflect.Message, visit func(protoreflect.Message)) {
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				walk(v.List().Get(i).Message(), visit)
			}
		default:
			walk(v.Message(), visit)
		}
		return true
	})
	visit(m)
}
