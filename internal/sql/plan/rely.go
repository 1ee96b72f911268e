package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Compiled code is right only for as long as the definitions that went into it stay as they are. So
// a Unit looks names up only through the methods here, which note them, whether or not they are found.

// Definitions returns all that the unit relies on, with the functions that it can reach, unless
// AllEffects says ReadsCatalog. Like AllEffects, it must not be used while a function is being compiled.
func (u *Unit) Definitions() []keys.Definition {
	return u.gather(func(u *Unit) []keys.Definition { return u.definitions })
}

// Checked is Definitions for a transaction to rely on. It leaves out the namesakes that the unit's names cannot lead to.
func (u *Unit) Checked() []keys.Definition {
	return u.gather(func(u *Unit) []keys.Definition { return u.checked })
}

func (u *Unit) gather(of func(*Unit) []keys.Definition) []keys.Definition {
	all := append([]keys.Definition{catalog.Global}, of(u)...)
	if temp := u.schema.at.Temp; temp != "" {
		all = append(all, catalog.TempDefinition(temp))
	}
	for _, r := range reachable(u.calls) {
		all = append(all, of(r.unit)...)
	}
	slices.Sort(all)
	return slices.Clip(slices.Compact(all))
}

// KeptDefinitions returns those of Definitions that a query goes on with when they are Outdated: its own, and those of
// the functions that it can reach without calling a volatile one.
func (u *Unit) KeptDefinitions() (own, ofReaders []keys.Definition) {
	var reached []*Routine
	follow := func(caller *Unit) {
		for _, r := range caller.calls {
			if !r.isRenewable() && !slices.Contains(reached, r) {
				reached = append(reached, r)
			}
		}
	}
	follow(u)
	for i := 0; i < len(reached); i++ {
		reached[i].compile()
		ofReaders = append(ofReaders, reached[i].unit.definitions...)
		follow(reached[i].unit)
	}
	return u.definitions, ofReaders
}

// Mentions reports whether the unit's last statement refers to a table, which is not so of one that only its functions use.
func (u *Unit) Mentions(table uint32) bool {
	for t := range u.mentions {
		if t.OID == table || slices.ContainsFunc(holders(t), func(partition *exec.Table) bool { return partition.OID == table }) {
			return true
		}
	}
	return false
}

// relyOnName notes what one schema has under a name.
func (u *Unit) relyOnName(n catalog.Name, in catalog.Namespace) {
	u.relyOnPart(n.Anywhere(in.Database), u.schema.Catalog.Checked(n, in))
}

func (u *Unit) relyOnRelation(in catalog.Namespace, name string) {
	u.relyOnName(catalog.RelationName(name), in)
}

// relyOnSearch notes the search for a name with that qualifier, or with none. It has ended in the schema last, unless that is "".
// Schemas that are missing or denied count too, since they may not stay so.
func (u *Unit) relyOnSearch(n catalog.Name, qualifier, last string) {
	s := u.schema
	anywhere := n.Anywhere(s.at.Database)
	switch {
	case qualifier != "":
		u.relyOnName(n, s.Namespace(qualifier))
		return
	case !s.Catalog.ChecksBySchema():
		u.relyOn(anywhere)
		return
	case u.naming.stored(): // It looks only among the built-in objects.
		u.relyOnPart(anywhere)
		return
	}
	var checked []keys.Definition
	for _, schema := range s.namedPath() {
		if schema == "" {
			checked = append(checked, n.InHomes(s.at.Database))
		} else if checked = append(checked, n.In(s.Namespace(schema))); schema == last {
			break
		}
	}
	u.relyOnPart(anywhere, checked...)
}

// Locate is Schema.Locate.
func (u *Unit) Locate(name *pg.RangeVar) (in catalog.Namespace, found bool) {
	// A denied schema raises an error, which rests on the search too.
	defer func(qualifier string) { u.relyOnSearch(catalog.RelationName(name.Relname), qualifier, in.Schema) }(name.Schemaname)
	in, found = u.schema.locateIn(u.Path(u.schema.Qualifier(NameParts(name))), name.Relname)
	if u.found != nil && name.Schemaname == "" {
		if o, exists := u.schema.Catalog.Relation(in, name.Relname); exists {
			u.found(o)
		}
	}
	if found && u.naming.writes() {
		name.Catalogname, name.Schemaname = "", in.Schema
	}
	return in, found
}

// tableByOID returns a table that a definition refers to.
func (u *Unit) tableByOID(oid uint32) *exec.Table {
	def := u.schema.Catalog.TableByOID(oid)
	if def.Bound != nil {
		u.relyOn(catalog.PartitionsDefinition(def.Bound.Of))
	} else {
		u.relyOnRelation(def.Namespace, def.Name)
	}
	return u.noteTable(u.schema.tables[qualified{def.Namespace, def.Name}])
}

// noteTable follows the lookup of a table, which may have found none.
func (u *Unit) noteTable(t *exec.Table) *exec.Table {
	if t != nil && t.Partitioning != nil {
		u.relyOn(catalog.PartitionsDefinition(t.OID).Provisional()) // exec.Partitions names those that are used.
	}
	return u.noteColumns(t)
}

// Find is Schema.Find.
func (u *Unit) Find(name *pg.RangeVar) *exec.Table {
	in, _ := u.Locate(name)
	return u.noteTable(u.schema.tables[qualified{in, name.Relname}])
}

// Table is Schema.Table.
func (u *Unit) Table(name *pg.RangeVar) *exec.Table {
	in, found := u.Locate(name)
	t := u.noteTable(u.schema.tables[qualified{in, name.Relname}])
	switch {
	case t != nil:
	case found && catalog.IsSystemSchema(in.Schema):
		fail.Unsupported("changing or locking the system view %s", name.Relname)
	case u.schema.Catalog.View(in, name.Relname) != nil && u.guard != nil:
		fail.Unsupported("writing to the view %s", name.Relname)
	case found:
		fail.With("42809", "%q is not a table", name.Relname)
	case name.Schemaname == catalog.InformationSchema, cmp.Or(name.Schemaname, catalog.CatalogSchema) == catalog.CatalogSchema && strings.HasPrefix(name.Relname, "pg_"):
		fail.Unsupported("the system view %s", name.Relname)
	default:
		fail.With("42P01", "relation %q does not exist", strings.Join(NameParts(name), "."))
	}
	return t
}

// TableForType is Table for the sake of a column's type.
func (u *Unit) TableForType(name *pg.RangeVar) *exec.Table {
	t := u.Table(name)
	u.noteTypeSource(name.Schemaname, t.Object())
	return t
}

// RowType returns the columns of the table or the view that a name means, or nil.
func (u *Unit) RowType(name *pg.RangeVar) []catalog.Column {
	in, _ := u.Locate(name)
	if o, found := u.schema.Catalog.Relation(in, name.Relname); found {
		u.noteTypeSource(name.Schemaname, o)
		return u.schema.Catalog.ColumnsOf(o.OID)
	}
	return nil
}

// systemView returns the view that a name means, or nil.
func (u *Unit) systemView(name *pg.RangeVar) *Routine {
	in, _ := u.Locate(name)
	if n := u.schema.library.view(in.Schema, name.Relname); n != nil {
		return u.schema.routine(&n.Function, n)
	}
	return nil
}

// candidates are the functions that a call may mean, in the order of the search path.
type candidates struct {
	routines []*Routine
	// builtins says that package builtin is searched too, after the first before of routines.
	builtins bool
	before   int
}

// candidatesOf never looks among temporary objects unless it is told to, since anybody may make those.
func (u *Unit) candidatesOf(n *pg.FuncCall) (c candidates) {
	schema, oid := u.calledIn(n)
	name := lastName(n.Funcname)
	for _, in := range u.pathOfCalls(schema) {
		if catalog.IsSystemSchema(in.Schema) && builtin.IsIn(in.Schema, name) {
			c.builtins, c.before = true, len(c.routines)
		}
		c.routines = append(c.routines, u.schema.routinesIn(in, name)...)
	}
	if u.schema.before(wire.Format11) {
		c = c.ofFormat10(name)
	}
	if oid != 0 {
		c = candidates{routines: slices.DeleteFunc(c.routines, func(r *Routine) bool { return r.Def.OID != oid })}
	}
	if u.found != nil && schema == "" {
		for _, r := range c.routines {
			if r.native == nil && r.build == nil {
				u.found(r.Def.Object())
			}
		}
	}
	if !catalog.IsSystemSchema(schema) {
		u.relyOnSearch(catalog.FunctionName(name), schema, "")
	}
	return c
}

// pathOfCalls is Path for whatever is written as a call. That never means a temporary object unless it says so, since any
// caller of a SECURITY DEFINER function may make one.
func (u *Unit) pathOfCalls(qualifier string) []catalog.Namespace {
	return slices.DeleteFunc(u.Path(qualifier), func(in catalog.Namespace) bool { return qualifier == "" && in.Schema == u.schema.at.Temp })
}

// standardDomains are the types of information_schema, which are taken for those that they are made of.
var standardDomains = map[string]types.Type{
	"sql_identifier": types.Name, "character_data": types.Varchar, "yes_or_no": types.Varchar, "cardinal_number": types.Int4, "time_stamp": types.Timestamptz,
}

// TypeOf resolves the name of a type, which may be table.column%TYPE.
func (u *Unit) TypeOf(name *pg.TypeName) types.Type {
	names := parse.Names(name.Names)
	last := names[len(names)-1]
	if u.aliasTag(name) != 0 {
		return fail.Must(types.Lookup(last, nil, false))
	}
	if name.PctType && len(names) > 1 {
		t := u.TableForType(RelationName(names[:len(names)-1]))
		return t.Columns[ColumnOf(t.Table, last)].Type
	}
	if e := u.enumNamed(names); e != nil {
		return u.enumType(e, name)
	}
	// The type of an enum's arrays has its name, after an underscore.
	if elem, isArray := strings.CutPrefix(last, "_"); isArray {
		if e := u.enumNamed(append(names[:len(names)-1:len(names)-1], elem)); e != nil {
			if u.naming.writes() {
				name.Names, name.ArrayBounds = []*pg.Node{pg.MakeStrNode(elem)}, []*pg.Node{pg.MakeIntNode(-1)}
				return u.enumType(e, name)
			}
			return fail.Must(types.ArrayOf(e.Type()))
		}
	}
	if t, ok := standardDomains[last]; ok && qualifier(names) == catalog.InformationSchema && len(name.ArrayBounds) == 0 {
		return t
	}
	if _, err := types.Lookup(last, nil, false); err != nil && (u.RowType(RelationName(names)) != nil || u.systemView(RelationName(names)) != nil) {
		fail.Unsupported("a table's row as a type")
	}
	var mods []int32
	for _, mod := range name.Typmods {
		if mod.GetAConst().GetIval() == nil {
			fail.With(parse.SyntaxError, "type modifiers must be simple constants or identifiers")
		}
		mods = append(mods, mod.GetAConst().GetIval().Ival)
	}
	t := fail.Must(types.Lookup(u.builtinName(name.Names, "42704"), mods, len(name.ArrayBounds) > 0))
	u.forgetDatabase(&name.Names)
	return t
}
