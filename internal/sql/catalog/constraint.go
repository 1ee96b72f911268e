package catalog

import (
	"iter"
	"slices"
)

// Deferral says when a constraint is checked.
type Deferral uint8

// A constraint that is not deferred is checked at the end of each statement, and otherwise at the commit.
const (
	NotDeferrable Deferral = iota
	InitiallyImmediate
	InitiallyDeferred
)

// Action is what a foreign key does to the children of a row that goes. The values are those of pg_constraint.
type Action string

// The actions.
const (
	NoAction   Action = "a"
	Restrict   Action = "r"
	Cascade    Action = "c"
	SetNull    Action = "n"
	SetDefault Action = "d"
)

// ForeignKey is a constraint of the child table.
type ForeignKey struct {
	OID     uint32
	Name    string
	Columns []int
	// Parent is a table's OID, and ParentIndex that of its primary key or of a unique index.
	// ParentColumns has that one's columns, in the order of Columns.
	Parent, ParentIndex uint32
	ParentColumns       []int
	OnDelete, OnUpdate  Action
	// DeleteSets, if not empty, limits ON DELETE SET NULL or SET DEFAULT to these columns.
	DeleteSets []int    `json:",omitempty"`
	MatchFull  bool     `json:",omitempty"`
	Deferral   Deferral `json:",omitempty"`
	// NotValid says that the rows which are older than the constraint have not been checked.
	NotValid bool `json:",omitempty"`
	// OnInChild and OnInParent say that that table's TriggersOff does not hold for the key, which may be younger.
	OnInChild, OnInParent bool `json:",omitempty"`
	// Inherits is as for an Index.
	Inherits uint32 `json:",omitempty"`
}

// References yields the foreign keys whose parent is t, each with its own table.
func (c *Catalog) References(t *Table) iter.Seq2[*Table, *ForeignKey] {
	return func(yield func(*Table, *ForeignKey) bool) {
		for _, child := range c.Tables {
			for _, key := range child.ForeignKeys {
				if key.Parent == t.OID && !yield(child, key) {
					return
				}
			}
		}
	}
}

// ForeignKey returns the table's foreign key of that name, or nil.
func (t *Table) ForeignKey(name string) *ForeignKey {
	return Find(t.ForeignKeys, func(k *ForeignKey) bool { return k.Name == name })
}

// IndexByOID returns one of the table's secondary indexes, or nil.
func (t *Table) IndexByOID(oid uint32) *Index {
	return Find(t.Indexes, func(x *Index) bool { return x.OID == oid })
}

// Events is a set of the kinds of statement that write. The bits are those of pg_trigger.tgtype.
type Events uint8

// The events.
const (
	OnInsert Events = 4 << iota
	OnDelete
	OnUpdate
	OnTruncate
)

// Trigger is a function that a table's writers call.
type Trigger struct {
	OID  uint32
	Name string
	// Function is an OID, and Args are what that function finds in TG_ARGV.
	Function uint32
	Args     []string `json:",omitempty"`
	Events   Events
	// Columns, if not empty, limits OnUpdate to the statements that set one of them.
	Columns    []int  `json:",omitempty"`
	Before     bool   `json:",omitempty"`
	ForEachRow bool   `json:",omitempty"`
	When       string `json:",omitempty"`
	Disabled   bool   `json:",omitempty"`
	// Replicas is "A" after ENABLE ALWAYS, and "R" after ENABLE REPLICA. It is set only from format 11.
	Replicas string `json:",omitempty"`
	// Constraint is set by CREATE CONSTRAINT TRIGGER, and only such a one has a Deferral.
	Constraint bool     `json:",omitempty"`
	Deferral   Deferral `json:",omitempty"`
	// Inherits is as for an Index.
	Inherits uint32 `json:",omitempty"`
}

// Trigger returns the table's trigger of that name, or nil.
func (t *Table) Trigger(name string) *Trigger {
	return Find(t.Triggers, func(g *Trigger) bool { return g.Name == name })
}

// Fires reports whether the trigger applies to a statement, given the columns that an UPDATE sets.
func (g *Trigger) Fires(event Events, sets func(ordinal int) bool, inReplica bool) bool {
	if g.Disabled || g.Events&event == 0 || g.Replicas != "A" && inReplica != (g.Replicas == "R") {
		return false
	}
	return event != OnUpdate || len(g.Columns) == 0 || slices.ContainsFunc(g.Columns, sets)
}

// Constraint finds the table's constraint of a name. Only one that can be deferred has its OID returned.
func (t *Table) Constraint(name string) (oid uint32, deferral Deferral, found bool) {
	if key := t.ForeignKey(name); key != nil {
		return key.OID, key.Deferral, true
	}
	if index := Find(t.Indexes, func(x *Index) bool { return x.Constraint && x.Name == name && x.Exists() }); index != nil {
		return index.OID, index.Deferral, true
	}
	if g := t.Trigger(name); g != nil && g.Constraint {
		return g.OID, g.Deferral, true
	}
	return 0, NotDeferrable, t.KeyName == name || slices.ContainsFunc(t.Checks, func(k Check) bool { return k.Name == name })
}

// Validated returns the table without the checks that its older rows need not meet.
func (t *Table) Validated() *Table {
	valid := *t
	valid.Checks = slices.DeleteFunc(slices.Clone(t.Checks), func(k Check) bool { return k.NotValid })
	return &valid
}

// ConstraintOID returns the OID of one of the table's constraints, or 0. That of a key is its index's.
func (t *Table) ConstraintOID(name string) uint32 {
	if i := slices.IndexFunc(t.Checks, func(k Check) bool { return k.Name == name }); i >= 0 {
		return t.Checks[i].OID
	}
	switch unique := Find(t.Indexes, func(x *Index) bool { return x.Name == name && x.Constraint && x.Exists() }); {
	case t.KeyName == name:
		return t.KeyOID
	case unique != nil:
		return unique.OID
	case t.ForeignKey(name) != nil:
		return t.ForeignKey(name).OID
	case t.Trigger(name) != nil:
		return t.Trigger(name).OID
	}
	return 0
}

// PartOIDs returns the OIDs of the table's indexes, constraints and triggers.
func (t *Table) PartOIDs() []uint32 {
	oids := []uint32{t.KeyOID}
	for _, index := range t.Indexes {
		oids = append(oids, index.OID)
	}
	for _, check := range t.Checks {
		oids = append(oids, check.OID)
	}
	for _, key := range t.ForeignKeys {
		oids = append(oids, key.OID)
	}
	for _, g := range t.Triggers {
		oids = append(oids, g.OID)
	}
	return oids
}
