package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/types"
)

// A stored text leaves out the casts that its author left out. Once a column has another type they would come out
// differently, and amount / 100 might no longer be exact. PostgreSQL stores them, so they are written in beforehand.

// implicitCasts collects them while a text is compiled.
type implicitCasts struct {
	// nodes has the place in the tree of each expression that has one.
	nodes map[*expr]*pg.Node
	// types has what a place is cast to, or the zero Type if that differs from use to use, as it may in BETWEEN.
	types map[*pg.Node]types.Type
}

// WithCasts returns a stored text with its implicit casts written out.
func (s *Schema) WithCasts(kind Stored, text string, interrupt Interrupt) string {
	casts := &implicitCasts{map[*expr]*pg.Node{}, map[*pg.Node]types.Type{}}
	d := &definer{next: s.Catalog, interrupt: interrupt, casts: casts}
	tree := s.collect(inUTC{}, requalifying, s.parseStored(kind, text), d, compilerOf(kind))
	d.edit(func() {
		for node, t := range casts.types {
			if t != (types.Type{}) {
				node.Node = d.cast(&pg.Node{Node: node.Node}, t).Node
			}
		}
	})
	return d.text(tree)
}

// collectedCasts returns nil unless WithCasts is compiling.
func (u *Unit) collectedCasts() *implicitCasts {
	if d := u.defining(); d != nil {
		return d.casts
	}
	return nil
}

// at returns e as it stands at one place. All mentions of a column are otherwise one expression.
func (c *implicitCasts) at(node *pg.Node, e *expr) *expr {
	if c == nil || node.GetCollateClause() != nil {
		return e
	}
	if call := node.GetFuncCall(); call.GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX && lastName(call.Funcname) == "extract" {
		delete(c.types, call.Args[0]) // Its field is a word, which takes no cast.
	}
	own := *e
	c.nodes[&own] = node
	return &own
}

// standsFor gives a stand-in the place of its expression.
func (c *implicitCasts) standsFor(standIn, e *expr) {
	if c != nil {
		c.nodes[standIn] = c.nodes[e]
	}
}

// note leaves out the casts among dates and timestamps, which PostgreSQL compares as they are.
func (c *implicitCasts) note(e *expr, to types.Type) {
	if c == nil || c.nodes[e] == nil || scalarOf(to).IsAlias() || scalarOf(to).IsRow() || isCalendar(e.typ) && isCalendar(to) {
		return
	}
	node, to := c.nodes[e], to.Base()
	if earlier, seen := c.types[node]; seen && earlier != to {
		to = types.Type{}
	}
	c.types[node] = to
}

func isCalendar(t types.Type) bool {
	return t.Is(types.Date) || t.Is(types.Timestamp) || t.Is(types.Timestamptz)
}
