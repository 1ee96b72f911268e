package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

const invalidObject pgerr.Code = "42P17"

// The values of CreateTrigStmt.Timing, beside 0 for AFTER.
const timingBefore, timingInstead = 2, 64

func (c *Change) createTrigger(n *pg.CreateTrigStmt) string {
	if in, _ := c.before.Locate(n.Relation); c.Catalog.View(in, n.Relation.Relname) != nil {
		fail.Unsupported("a trigger on a view")
	}
	t := c.editable(n.Relation)
	g := &catalog.Trigger{
		Name: n.Trigname, Args: parse.Names(n.Args), Events: catalog.Events(n.Events), Before: n.Timing == timingBefore,
		ForEachRow: n.Row, Constraint: n.Isconstraint, Deferral: deferralOf(n.Deferrable, n.Initdeferred),
	}
	switch c.requireTriggers(t); {
	case n.Timing == timingInstead:
		fail.With(wrongKind, "%q is a table, which cannot have INSTEAD OF triggers", t.Name)
	case len(n.TransitionRels) > 0:
		fail.Unsupported("a trigger with transition tables (REFERENCING)")
	case g.ForEachRow && g.Events&catalog.OnTruncate != 0:
		fail.Unsupported("TRUNCATE FOR EACH ROW")
	}
	if n.Constrrel != nil {
		c.before.Table(n.Constrrel) // It need only exist.
	}
	c.cancelSuccessor(t)
	for name := range paced(c, parse.Names(n.Columns)) {
		g.Columns = append(g.Columns, plan.ColumnOf(t, name))
	}
	if n.WhenClause != nil {
		g.When = c.usable(c.before.Define(c.run.Env, plan.Stored{Table: t.OID, OldAndNew: true}, n.WhenClause, c.run.Interrupt))
		c.checkCondition(t, g)
	}
	g.Function = c.triggerFunction(n.Funcname).OID

	switch old := t.Trigger(g.Name); {
	case old != nil && (!n.Replace || old.Constraint || old.Inherits != 0), g.Constraint && hasConstraint(t, g.Name):
		fail.With(duplicateObject, "trigger %q for relation %q already exists", g.Name, t.Name)
	case old != nil:
		g.OID, t.Triggers = old.OID, without(t.Triggers, old)
	default:
		g.OID = c.Catalog.NewOID()
	}
	t.Triggers = append(t.Triggers, g)
	sortTriggers(t)
	c.passOnTrigger(t, g)
	return "CREATE TRIGGER"
}

func (c *Change) requireTriggers(t *catalog.Table) {
	if !c.allows(catalog.Triggers, t.Object()) {
		fail.With(plan.InsufficientPrivilege, "permission denied for table %s", t.Name)
	}
}

// sortTriggers puts them in the order in which they fire.
func sortTriggers(t *catalog.Table) {
	slices.SortFunc(t.Triggers, func(a, b *catalog.Trigger) int { return strings.Compare(a.Name, b.Name) })
}

func (c *Change) checkCondition(t *catalog.Table, g *catalog.Trigger) {
	ofOld, ofNew := plan.NewUnit(c.before).TriggerColumns(exec.NewTable(t), g)
	switch {
	case !g.ForEachRow && len(ofOld)+len(ofNew) > 0:
		fail.With(invalidObject, "statement trigger's WHEN condition cannot reference column values")
	case g.Events&catalog.OnInsert != 0 && len(ofOld) > 0:
		fail.With(invalidObject, "INSERT trigger's WHEN condition cannot reference OLD values")
	case g.Events&catalog.OnDelete != 0 && len(ofNew) > 0:
		fail.With(invalidObject, "DELETE trigger's WHEN condition cannot reference NEW values")
	case g.Before && slices.ContainsFunc(ofNew, func(i int) bool { return t.Columns[i].Generated != "" }):
		fail.With(invalidObject, "BEFORE trigger's WHEN condition cannot reference NEW generated columns")
	}
}

// triggerFunction checks the privilege to call it now. As in PostgreSQL, the table's writers need none.
func (c *Change) triggerFunction(name []*pg.Node) *catalog.Function {
	def, err := c.function(pg.ObjectType_OBJECT_FUNCTION, &pg.ObjectWithArgs{Objname: name})
	switch {
	case err != nil:
		fail.Raise(err)
	case !c.allows(catalog.Execute, def.Object()):
		fail.With(plan.InsufficientPrivilege, "permission denied for function %s", def.Name)
	case !def.Trigger:
		fail.With(invalidObject, "function %s must return type trigger", def.Name)
	}
	return def
}

func errNoTrigger(t *catalog.Table, name string) *pgerr.Error {
	return pgerr.New(undefinedObject, "trigger %q for table %q does not exist", name, t.Name)
}

func triggerOf(t *catalog.Table, name string) *catalog.Trigger {
	g := t.Trigger(name)
	if g == nil {
		fail.Raise(errNoTrigger(t, name))
	}
	return g
}

func (c *Change) renameTrigger(n *pg.RenameStmt) string {
	t := c.table(n.Relation)
	g := triggerOf(t, n.Subname)
	if g.Inherits != 0 {
		fail.Unsupported("renaming an inherited trigger apart from that of its partitioned table")
	}
	for _, t := range append(c.partitionsOf(t), t) {
		if own := t.Trigger(n.Subname); own == g || own != nil && own.Inherits == g.OID {
			if other := t.Trigger(n.Newname); other != nil && other != own {
				fail.With(duplicateObject, "trigger %q for relation %q already exists", n.Newname, t.Name)
			}
			own.Name = n.Newname
			sortTriggers(t)
		}
	}
	return "ALTER TRIGGER"
}

// switchTriggers is ENABLE TRIGGER and DISABLE TRIGGER. ALL includes the checks and actions of foreign keys.
func (c *Change) switchTriggers(t *catalog.Table, cmd *pg.AlterTableCmd) {
	disable := strings.HasPrefix(cmd.Subtype.String(), "AT_Disable")
	if cmd.Name != "" {
		triggerOf(t, cmd.Name).Disabled = disable
		return
	}
	for _, g := range t.Triggers {
		if !cmd.Recurse || g.Inherits != 0 { // A command that is passed on to a partition leaves its own triggers alone.
			g.Disabled = disable
		}
	}
	if strings.HasSuffix(cmd.Subtype.String(), "All") {
		c.switchForeignKeys(t, disable, cmd.Recurse)
	}
}

// switchForeignKeys turns off, or on, all that one table's writers do for foreign keys. As in PostgreSQL, each partition has switches of its own.
// A command that its table has passed on to it reaches only the keys that it inherits.
func (c *Change) switchForeignKeys(t *catalog.Table, disable, passedOn bool) {
	for _, p := range c.Catalog.PartitionsOf(t) {
		was := map[uint32]bool{}
		for _, key := range c.Catalog.References(t) {
			was[key.OID] = p.ReactsTo(key, t)
		}
		defer c.Catalog.SetReactions(p, func(key *catalog.ForeignKey) bool { return was[key.OID] })
	}
	linked, wasOff := false, t.TriggersOff
	t.TriggersOff = false
	turn := func(exempt *bool, reached bool) {
		on := !wasOff || *exempt
		if reached {
			on, linked = !disable, true
		}
		*exempt, t.TriggersOff = on, t.TriggersOff || !on
	}
	for _, key := range t.ForeignKeys {
		turn(&key.OnInChild, !passedOn || key.Inherits != 0)
	}
	for _, key := range c.Catalog.References(t) {
		turn(&key.OnInParent, !passedOn)
	}
	if t.Bound != nil {
		c.Catalog.SetReactions(t, func(*catalog.ForeignKey) bool {
			linked = true
			return !disable
		})
	}
	if linked {
		c.requireSuperuser("enable or disable the checks of foreign keys")
	}
}

func (c *Change) dropTrigger(t *catalog.Table, g *catalog.Trigger) {
	c.cancelSuccessor(t)
	t.Triggers = without(t.Triggers, g)
}

// dropTriggerNamed is given the table's name and then the trigger's. It returns an error only if either is missing.
func (c *Change) dropTriggerNamed(parts []string) *pgerr.Error {
	table, name := plan.RelationName(parts[:len(parts)-1]), parts[len(parts)-1]
	if _, found := c.before.Locate(table); !found {
		return pgerr.New("42P01", "relation %q does not exist", table.Relname)
	}
	t := c.editable(table)
	if t.Trigger(name) == nil {
		return errNoTrigger(t, name)
	}
	if t.Trigger(name).Inherits != 0 {
		fail.With("2BP01", "cannot drop trigger %s on table %s because that of its partitioned table requires it", name, t.Name)
	}
	c.dropTrigger(c.table(table), t.Trigger(name))
	return nil
}
