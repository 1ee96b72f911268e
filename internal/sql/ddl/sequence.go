package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/sql/types"
)

const (
	invalidValue pgerr.Code = "22023"
	wrongKind    pgerr.Code = "42809"
	wrongState   pgerr.Code = "55000"
)

// sequenceOptions has the options of a statement by name. One such as NO MAXVALUE has no Arg.
type sequenceOptions map[string]*pg.DefElem

func sequenceOptionsOf(list []*pg.Node) sequenceOptions {
	options := sequenceOptions{}
	for _, n := range list {
		if options[n.GetDefElem().Defname] != nil {
			fail.With(parse.SyntaxError, "conflicting or redundant options")
		}
		options[n.GetDefElem().Defname] = n.GetDefElem()
	}
	return options
}

// number returns an option's value. It is ifBare if the option has none, and ifAbsent if it is not given.
func (o sequenceOptions) number(name string, ifBare, ifAbsent int64) int64 {
	switch option := o[name]; {
	case option == nil:
		return ifAbsent
	case option.Arg == nil:
		return ifBare
	case option.Arg.GetFloat() != nil:
		return fail.Must(types.ParseText(types.Int8, option.Arg.GetFloat().Fval, nil)).Int()
	default:
		return int64(option.Arg.GetInteger().GetIval())
	}
}

// configure applies the options that define a sequence's values. s is new if it has no Increment.
func (c *Change) configure(s *catalog.Sequence, options sequenceOptions, t types.Type) {
	if as := options["as"]; as != nil {
		t = c.typeOf(as.Arg.GetTypeName())
	}
	if !t.IsInteger() {
		fail.With(invalidValue, "sequence type must be smallint, integer, or bigint")
	}
	old, isNew := *s, s.Increment == 0
	s.Type, s.Increment = t, options.number("increment", 1, cmp.Or(old.Increment, 1))
	s.Cache = options.number("cache", 1, cmp.Or(old.Cache, 1))
	if cycle := options["cycle"]; cycle != nil {
		s.Cycle = cycle.Arg.GetBoolean().GetBoolval()
	}

	least, greatest := t.IntRange()
	usualMin, usualMax := int64(1), greatest
	if s.Increment < 0 {
		usualMin, usualMax = least, -1
	}
	oldLeast, oldGreatest := old.Type.IntRange()
	switch {
	case isNew:
		s.Min, s.Max = usualMin, usualMax
	case t != old.Type: // A bound that was the old type's becomes the new type's.
		if old.Min == oldLeast {
			s.Min = least
		}
		if old.Max == oldGreatest {
			s.Max = greatest
		}
	}
	s.Min, s.Max = options.number("minvalue", usualMin, s.Min), options.number("maxvalue", usualMax, s.Max)
	if isNew && s.Increment < 0 {
		s.Start = s.Max
	} else if isNew {
		s.Start = s.Min
	}
	s.Start = options.number("start", 0, s.Start)

	switch {
	case s.Increment == 0:
		fail.With(invalidValue, "INCREMENT must not be zero")
	case s.Min < least || s.Max > greatest:
		fail.With(invalidValue, "MINVALUE (%d) or MAXVALUE (%d) is out of range for sequence data type %s", s.Min, s.Max, t)
	case s.Min >= s.Max:
		fail.With(invalidValue, "MINVALUE (%d) must be less than MAXVALUE (%d)", s.Min, s.Max)
	case s.Cache < 1:
		fail.With(invalidValue, "CACHE (%d) must be greater than zero", s.Cache)
	}
	requireWithin(s, "START", s.Start)
}

func requireWithin(s *catalog.Sequence, option string, v int64) int64 {
	if !s.Contains(v) {
		fail.With(invalidValue, "%s value (%d) must lie between MINVALUE (%d) and MAXVALUE (%d)", option, v, s.Min, s.Max)
	}
	return v
}

func (c *Change) newSequence(in catalog.Namespace, name string, options sequenceOptions, t types.Type) *catalog.Sequence {
	s := &catalog.Sequence{Namespace: in, OID: c.Catalog.NewOID(), Name: name, Owner: c.run.User, Birth: int32(c.run.Env.Random())}
	c.configure(s, options, t)
	c.Catalog.Sequences = append(c.Catalog.Sequences, s)
	c.Catalog.GrantDefaults(s.Object())
	exec.NewSequence(s).Create(c.run, sequence.Position{Last: requireWithin(s, "RESTART", options.number("restart", s.Start, s.Start))})
	return s
}

func (c *Change) createSequence(n *pg.CreateSeqStmt) string {
	in, options := c.namespaceFor(n.Sequence), sequenceOptionsOf(n.Options)
	if options["sequence_name"] != nil {
		fail.With(parse.SyntaxError, "invalid sequence option SEQUENCE NAME")
	}
	if c.claim(in, n.Sequence.Relname, n.IfNotExists) {
		c.attach(c.newSequence(in, n.Sequence.Relname, options, types.Int8), options["owned_by"])
	}
	return "CREATE SEQUENCE"
}

func (c *Change) alterSequence(n *pg.AlterSeqStmt) string {
	if o, found := c.ownRelation(n.Sequence, "sequence", n.MissingOk); found {
		s, options := c.Catalog.SequenceByOID(o.OID), sequenceOptionsOf(n.Options)
		c.reconfigure(s, options, s.Type)
		c.attach(s, options["owned_by"])
	}
	return "ALTER SEQUENCE"
}

// reconfigure goes on in the same series if it can, since transactions with older snapshots still draw from that.
// Nodes drop the blocks that they have claimed for another range.
func (c *Change) reconfigure(s *catalog.Sequence, options sequenceOptions, t types.Type) {
	old := *s
	c.configure(s, options, t)
	if options["restart"] != nil {
		c.restart(s, requireWithin(s, "RESTART", options.number("restart", s.Start, 0)))
		return
	}
	narrowed, reversed := s.Min > old.Min || s.Max < old.Max, (s.Increment < 0) != (old.Increment < 0)
	leavesCycle := old.Cycle && s.Range != old.Range
	if !narrowed && !reversed && !leavesCycle {
		return
	}
	at := exec.NewSequence(&old).Reached(c.run)
	if narrowed {
		requireWithin(s, "RESTART", at.Last)
	}
	if reversed || at.Wrapped {
		exec.NewSequence(s).Restart(c.run, at.Position)
	}
}

func (c *Change) restart(s *catalog.Sequence, at int64) {
	exec.NewSequence(s).Restart(c.run, sequence.Position{Last: at})
}

// attach is OWNED BY, if that is given.
func (c *Change) attach(s *catalog.Sequence, option *pg.DefElem) {
	if option == nil {
		return
	}
	if s.Identity {
		fail.Unsupported("changing the ownership of identity sequence %q", s.Name)
	}
	parts := parse.Names(option.Arg.GetList().Items)
	if len(parts) == 1 {
		if s.OwnedBy = (catalog.ColumnRef{}); parts[0] != "none" {
			fail.With(parse.SyntaxError, "invalid OWNED BY option: specify OWNED BY table.column or OWNED BY NONE")
		}
		return
	}
	t := c.editable(plan.RelationName(parts[:len(parts)-1]))
	if t.Owner != s.Owner || t.Namespace != s.Namespace {
		fail.With(wrongState, "sequence must have same owner and schema as table it is linked to")
	}
	s.OwnedBy = catalog.ColumnRef{Table: t.OID, Ordinal: plan.ColumnOf(t, parts[len(parts)-1])}
}

// sequencesOf returns those that belong to a table's columns.
func (c *Change) sequencesOf(t *catalog.Table) []*catalog.Sequence {
	return slices.DeleteFunc(slices.Clone(c.Catalog.Sequences), func(s *catalog.Sequence) bool { return s.OwnedBy.Table != t.OID })
}

func (c *Change) dropSequence(s *catalog.Sequence) {
	exec.NewSequence(s).Drop(c.run)
	c.Catalog.Sequences, c.gone = without(c.Catalog.Sequences, s), append(c.gone, s.Name)
}

// serialType returns the integer type for which a name such as bigserial stands, if it is one.
func serialType(name *pg.TypeName) (t types.Type, ok bool) {
	if parts := parse.Names(name.Names); len(parts) == 1 {
		t, ok = map[string]types.Type{
			"smallserial": types.Int2, "serial2": types.Int2, "serial": types.Int4, "serial4": types.Int4, "bigserial": types.Int8, "serial8": types.Int8,
		}[parts[0]]
	}
	if ok && len(name.ArrayBounds) > 0 {
		fail.Unsupported("an array of serial")
	}
	return t, ok
}

// columnSequence makes a sequence that belongs to a column.
func (c *Change) columnSequence(t *catalog.Table, ordinal int, options sequenceOptions) *catalog.Sequence {
	column := &t.Columns[ordinal]
	name := c.freeName(c.taken(t.Namespace), "seq", t.Name, column.Name)
	if given := options["sequence_name"]; given != nil {
		parts := parse.Names(given.Arg.GetList().Items)
		name = parts[len(parts)-1]
		if len(parts) > 1 && c.namespaceForName(parts) != t.Namespace {
			fail.With(wrongState, "sequence must be in same schema as table it is linked to")
		}
		c.claim(t.Namespace, name, false)
	}
	c.requireCreate(t.Namespace)
	if options["as"] != nil {
		fail.With(parse.SyntaxError, "conflicting or redundant options")
	}
	s := c.newSequence(t.Namespace, name, options, column.Type)
	s.Owner, s.OwnedBy = t.Owner, catalog.ColumnRef{Table: t.OID, Ordinal: ordinal}
	c.Catalog.GrantDefaults(s.Object()) // They are those of the table's owner, whoever adds the column.
	return s
}

func (c *Change) makeSerial(t *catalog.Table, ordinal int) {
	s := c.columnSequence(t, ordinal, nil)
	t.Columns[ordinal].Default = "nextval(" + quote(plan.FullName(s.Namespace, s.Name)) + "::regclass)"
}

func (c *Change) makeIdentity(t *catalog.Table, ordinal int, k *pg.Constraint) {
	c.columnSequence(t, ordinal, sequenceOptionsOf(k.Options)).Identity = true
	t.Columns[ordinal].Identity = catalog.Identity(k.GeneratedWhen)
}

func (c *Change) addIdentity(t *catalog.Table, cmd *pg.AlterTableCmd) {
	i := plan.ColumnOf(t, cmd.Name)
	switch column := t.Columns[i]; {
	case !column.NotNull:
		fail.With(wrongState, "column %q of relation %q must be declared NOT NULL before identity can be added", column.Name, t.Name)
	case column.Identity != "" || column.Default != "" || column.Generated != "":
		fail.With(wrongState, "column %q of relation %q is already an identity column, or has a default value", column.Name, t.Name)
	}
	c.makeIdentity(t, i, cmd.Def.GetConstraint())
}

// guardNumbering follows a command that may have given an existing column a sequence. The transaction sets that past the
// numbers in use, trusting that its ALTER TABLE keeps writers out, as in PostgreSQL. So it must not miss a row that comes meanwhile.
func (c *Change) guardNumbering(t *catalog.Table, cmd *pg.AlterTableCmd) {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_AddIdentity:
	case pg.AlterTableType_AT_ColumnDefault:
		if !strings.Contains(t.Columns[plan.ColumnOf(t, cmd.Name)].Default, "nextval(") {
			return
		}
	default:
		return
	}
	if surveyor := c.run.Tx.Surveyor(); surveyor != nil {
		for holder := range paced(c, append(c.Catalog.PartitionsOf(t), t)) {
			surveyor.ForbidNewRows(holder.ID)
		}
	}
}

// identityOf returns the column that a command names, with its sequence, which is nil if it has none and need not.
func (c *Change) identityOf(t *catalog.Table, cmd *pg.AlterTableCmd) (*catalog.Column, *catalog.Sequence) {
	const problem = "column %q of relation %q is not an identity column"
	i := plan.ColumnOf(t, cmd.Name)
	s := c.Catalog.IdentitySequence(t, i)
	if s == nil && !cmd.MissingOk {
		fail.With(wrongState, problem, cmd.Name, t.Name)
	} else if s == nil {
		c.skip("00000", problem, cmd.Name, t.Name)
	}
	return &t.Columns[i], s
}

func (c *Change) setIdentity(t *catalog.Table, cmd *pg.AlterTableCmd) {
	column, s := c.identityOf(t, cmd)
	options := sequenceOptionsOf(cmd.Def.GetList().Items)
	if options["generated"] != nil {
		column.Identity = catalog.Identity(rune(options.number("generated", 0, 0)))
	}
	c.reconfigure(s, options, s.Type)
}

func (c *Change) dropIdentity(t *catalog.Table, cmd *pg.AlterTableCmd) {
	if column, s := c.identityOf(t, cmd); s != nil {
		column.Identity = ""
		c.dropSequence(s)
		c.dropDependents("sequence "+s.Name, pg.DropBehavior_DROP_RESTRICT)
	}
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
