package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
)

// A stored query must go on naming the same columns when others are added, dropped or renamed. Most
// references are written as relation.column, which nothing can take over. Some cannot be, such as
// those in USING. Their names are pinned: a column that has one keeps it, and no other gets it, if need
// be by a list of aliases in FROM.

// pinName notes a name whose meaning depends on which columns have it.
func (u *Unit) pinName(name string) {
	if d := u.defining(); d != nil {
		d.pin(name)
	}
}

func (d *definer) pin(name string) {
	if d.query && !slices.Contains(d.pinned, name) {
		d.pinned = append(d.pinned, name)
	}
}

// formerOrdinal returns where a column of the next catalog is in the present one, or -1. One change
// either drops columns, or else renames them or adds some at the end.
func formerOrdinal(present, next []catalog.Column, i int) int {
	switch {
	case len(next) < len(present):
		return slices.IndexFunc(present, func(c catalog.Column) bool { return c.Name == next[i].Name })
	case i < len(present):
		return i
	}
	return -1
}

// nextNames are the names by which a text will know the columns of a table or a view.
type nextNames struct {
	// byPresent goes by their present ordinals, and aliases is the list that gives the names.
	byPresent, aliases []string
}

// nextNamesOf may be used only by edits, when all that is pinned is known.
func (d *definer) nextNamesOf(r relation) nextNames {
	if len(r.columns) == 0 {
		return d.chooseNames(r)
	}
	if _, known := d.names[&r.columns[0]]; !known {
		d.names[&r.columns[0]] = d.chooseNames(r)
	}
	return d.names[&r.columns[0]]
}

func (d *definer) chooseNames(r relation) nextNames {
	present, next := d.present.ColumnsOf(r.oid), d.next.ColumnsOf(r.oid)
	var n nextNames
	for _, b := range r.columns {
		n.byPresent = append(n.byPresent, b.name)
	}
	taken := func(name string) bool { return slices.Contains(d.pinned, name) || slices.Contains(n.byPresent, name) }
	listed := 0
	for i, column := range next {
		name, former := column.Name, formerOrdinal(present, next, i)
		switch {
		case former < 0 && slices.Contains(d.inWholeJoins, r.oid):
			for suffix := 1; !isOutsideJoin(name) || taken(name) || slices.Contains(n.aliases, name); suffix++ {
				name = outsideJoin + strconv.Itoa(i+suffix)
			}
		case former < 0:
			for suffix := 1; taken(name); suffix++ {
				name = "added_" + strconv.Itoa(i+suffix)
			}
		case former < r.renamed, taken(name), slices.Contains(d.pinned, n.byPresent[former]):
			name = n.byPresent[former]
		default:
			n.byPresent[former] = name
		}
		written := 0 <= former && former < r.renamed
		if n.aliases = append(n.aliases, name); name != column.Name || written {
			listed = i + 1
		}
		if name != column.Name && !written && !isOutsideJoin(name) && slices.Contains(d.wholeRows, r.oid) {
			fail.Unsupported("a column %q that a view or a function would have to know by another name, while it uses the whole row,", column.Name)
		}
	}
	if r.renamed > len(present) { // The last is that of WITH ORDINALITY.
		n.aliases, listed = append(n.aliases, n.byPresent[len(present)]), len(next)+1
	}
	n.aliases = n.aliases[:listed]
	return n
}

// followEntry is follow for an entry of FROM, which keeps the names by which the query knows it and its columns.
func (u *Unit) followEntry(o catalog.Object, n *pg.RangeVar, visible names) {
	d, r := u.defining(), visible.relations[0]
	u.follow(o, func(schema, name string) {
		aliases := n.Alias.GetColnames()
		if r.oid != 0 {
			aliases = nameNodes(d.nextNamesOf(r).aliases...)
		}
		if n.Alias != nil || name != d.nameOf(&r) || len(aliases) > 0 {
			n.Alias = &pg.Alias{Aliasname: d.nameOf(&r), Colnames: aliases}
		}
		n.Schemaname, n.Relname = schema, name
	})
}

// outsideJoin begins the alias of a column that no aliased join passes on. The whole row of a join has no type that could keep its
// members, so this is how a stored text keeps out of it a column that is added later.
const outsideJoin = "?added? "

func isOutsideJoin(name string) bool { return strings.HasPrefix(name, outsideJoin) }

// rowTypeOf returns the OID of the table or the view whose columns are a function's results, or 0.
func (u *Unit) rowTypeOf(r *Routine) uint32 {
	if u.defining() == nil || r == nil || r.Def.RowType == 0 || !slices.Equal(r.Def.Results, u.schema.Catalog.ResultsOf(r.Def.RowType)) {
		return 0
	}
	return r.Def.RowType
}

// followFunctionEntry has a function in FROM keep the names by which the query knows it and its columns.
func (u *Unit) followFunctionEntry(n *pg.RangeFunction, r relation) {
	d := u.defining()
	if d == nil {
		return
	}
	d.edit(func() {
		aliases := n.Alias.GetColnames()
		if r.oid != 0 {
			aliases = nameNodes(d.nextNamesOf(r).aliases...)
		}
		if now, _ := columnName(n.Functions[0].GetList().Items[0]); n.Alias != nil || now != r.name || len(aliases) > 0 {
			n.Alias = &pg.Alias{Aliasname: r.name, Colnames: aliases}
		}
	})
}

// followUsing spells out the columns of a NATURAL join.
func (u *Unit) followUsing(n *pg.JoinExpr, shared []string) {
	d := u.defining()
	if d == nil {
		return
	}
	for _, name := range shared {
		d.pin(name)
	}
	d.edit(func() {
		n.IsNatural, n.UsingClause = false, nameNodes(shared...)
		if len(shared) == 0 {
			n.Quals = &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}}
		}
	})
}

func nameNodes(names ...string) (list []*pg.Node) {
	for _, name := range names {
		list = append(list, pg.MakeStrNode(name))
	}
	return list
}

// reference returns what gives an edit the name of a column with its relation's, or nil if it has no such name.
func (d *definer) reference(column *expr, from *scope) func() []*pg.Node {
	for s := from; s != nil; s = s.parent {
		for _, r := range s.relations {
			i := slices.IndexFunc(r.columns, func(b binding) bool { return b.value == column.ungrouped() })
			if i < 0 || !d.canName(&r, from) {
				continue
			}
			name, alone := r.columns[i].name, s.noSubqueries && len(s.relations) == 1
			if r.join {
				d.pin(name)
			}
			return func() []*pg.Node {
				if r.oid != 0 {
					name = d.nextNamesOf(r).byPresent[i]
				}
				if alone {
					return nameNodes(name)
				}
				return nameNodes(d.nameOf(&r), name)
			}
		}
	}
	return nil
}

// canName reports whether the stored text can name a relation from some scope. A table or a view that needs its
// schema there gets an alias, which stays good whatever is later moved or renamed.
func (d *definer) canName(r *relation, from *scope) bool {
	if nearest, owner := from.findRelation(r.name); r.name != "" && slices.Equal(nearest.columns, r.columns) && !owner.isShared(r.name) {
		return true
	}
	return d.setApart(r)
}

func (d *definer) setApart(r *relation) bool {
	if r.schema == "" || r.oid == 0 {
		return false
	}
	if !slices.Contains(d.apart, r.oid) {
		d.apart = append(d.apart, r.oid)
	}
	return true
}

// nameOf is for edits. It returns the name by which the stored text knows a relation.
func (d *definer) nameOf(r *relation) string {
	if r.schema != "" && slices.Contains(d.apart, r.oid) {
		return fmt.Sprintf("%.12s_%d", r.name, r.oid) // which is short enough for a name, in any script
	}
	return r.name
}

// followShared sets apart the relations that have one name.
func (u *Unit) followShared(visible names) {
	for i := 0; u.defining() != nil && i < len(visible.relations); i++ {
		if r := &visible.relations[i]; visible.isShared(r.name) {
			u.defining().setApart(r)
		}
	}
}

// followLocked keeps up a name after FOR UPDATE OF.
func (u *Unit) followLocked(n *pg.RangeVar, r *relation) {
	if d := u.defining(); d != nil {
		d.edit(func() { n.Relname = d.nameOf(r) })
	}
}

func (u *Unit) followColumn(ref *pg.ColumnRef, column *expr, s *scope) {
	d := u.defining()
	if d == nil {
		return
	}
	if fields := d.reference(column, s); fields != nil {
		d.edit(func() { ref.Fields = fields() })
	} else {
		d.pin(lastName(ref.Fields))
	}
}

// spelt returns a reference to one of the columns for which a star stands.
func (u *Unit) spelt(b binding, s *scope) *pg.Node {
	n := pg.MakeColumnRefNode(nameNodes(b.name), 0)
	u.followColumn(n.GetColumnRef(), b.value, s)
	return n
}

// followWholeRow keeps up the name of a row, and keeps a later column from taking it.
func (u *Unit) followWholeRow(ref *pg.ColumnRef, name []string, s *scope) {
	d := u.defining()
	if d == nil {
		return
	}
	r, _ := u.relationNamed(name, s)
	byName := d.query && d.canName(r, s)
	switch {
	case !d.query && r.oid != 0 && len(s.relations) == 1:
		name = []string{d.next.TableByOID(r.oid).Name}
	case !isStar(ref):
		d.pin(name[0])
	}
	// In a row constructor a star would make several members of one.
	star := isStar(ref) || !d.query && !slices.Contains(d.members, ref)
	d.edit(func() {
		if byName {
			name = []string{d.nameOf(r)}
		}
		if ref.Fields = nameNodes(name...); star {
			ref.Fields = append(ref.Fields, pg.MakeAStarNode())
		}
	})
}

// followMembers spells out the stars of a row constructor.
func (u *Unit) followMembers(n *pg.RowExpr, s *scope) {
	d := u.defining()
	if d == nil {
		return
	}
	var list []*pg.Node
	for _, arg := range n.Args {
		ref := arg.GetColumnRef()
		if !isStar(ref) {
			list, d.members = append(list, arg), append(d.members, ref)
			continue
		}
		for _, b := range u.star(ref, s) {
			list = append(list, u.spelt(b, s))
		}
	}
	d.edit(func() { n.Args = list })
}

// followTarget notes what an entry of a select list has been found to stand for. Stars are spelt out,
// and each entry keeps its name.
func (u *Unit) followTarget(n *pg.Node, columns []binding, s *scope) {
	d := u.defining()
	if d == nil {
		return
	}
	target := n.GetResTarget()
	record := target.Val.GetAIndirection()
	ofRecord := len(record.GetIndirection()) == 1 && record.Indirection[0].GetAStar() != nil
	var list []*pg.Node
	for _, b := range columns {
		entry := n
		switch {
		case isStar(target.Val.GetColumnRef()), ofRecord && u.rowNamed(record.Arg, s) != nil:
			entry = pg.MakeResTargetNodeWithVal(u.spelt(b, s), 0)
		case ofRecord:
			field := &pg.A_Indirection{Arg: record.Arg, Indirection: nameNodes(b.name)}
			entry = pg.MakeResTargetNodeWithVal(&pg.Node{Node: &pg.Node_AIndirection{AIndirection: field}}, 0)
		}
		name := b.name
		if entry == n {
			name, _ = columnName(target.Val)
		}
		list = append(list, entry)
		d.edit(func() {
			target := entry.GetResTarget()
			if now, _ := columnName(target.Val); target.Name == "" && now != name {
				target.Name = name
			}
		})
	}
	d.targets[n] = list
}

// followTargets replaces a select list by what followTarget has made of it.
func (u *Unit) followTargets(stmt *pg.SelectStmt) {
	if d := u.defining(); d != nil {
		var list []*pg.Node
		for _, n := range stmt.TargetList {
			list = append(list, d.targets[n]...)
		}
		d.edit(func() { stmt.TargetList = list })
	}
}

// followOutput replaces the name of an output in ORDER BY, GROUP BY or DISTINCT ON by the column that it is, or by its position.
func (u *Unit) followOutput(n *pg.Node, b *block, output *expr) {
	d := u.defining()
	if d == nil || n.GetColumnRef() == nil {
		return
	}
	position := 1 + slices.IndexFunc(b.targets, func(t binding) bool { return t.value == output })
	fields := d.reference(output, b.scope)
	d.edit(func() {
		n.Node = pg.MakeAConstIntNode(int64(position), 0).Node
		if fields != nil {
			n.Node = pg.MakeColumnRefNode(fields(), 0).Node
		}
	})
}
