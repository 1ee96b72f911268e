package catalog

import (
	"slices"
	"strconv"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
)

// A definition is all that the catalog says under one name, or that it says nothing. A statement
// relies on those that it looked up, and a schema change writes those that it changed, so the two
// conflict only if they meet.
//
// A name's definition has the owner and the grants of the object's schema too. So a new schema or database disturbs nobody.

// Global is the definition on which every statement relies. It has the roles, their name spaces, and the grants on the
// cluster's own objects.
var Global = keys.DefinitionOf("")

// passwords is apart from Global, since anyone may change their own, and that must abort nobody else.
var passwords = definitionIn(0, "passwords", "")

// NetChanges says that subscribers get only a commit's net changes, as they do before format 11.
var NetChanges = definitionIn(0, "net changes", "")

func definitionIn(database uint32, kind, name string) keys.Definition {
	return keys.DefinitionOf(strconv.FormatUint(uint64(database), 10) + " " + kind + " " + name)
}

// Name is what objects of one kind may be called, in any schema.
type Name struct{ kind, name string }

// RelationName is that of a table with its constraints, indexes and grants, of a view, a sequence or an enum, or of an index.
func RelationName(name string) Name { return Name{"relation", name} }

// FunctionName is that of all a user's functions of one name.
func FunctionName(name string) Name { return Name{"function", name} }

// within returns the name's definition in some part of a database.
//
// A call of a built-in function relies on there being no user's function that fits better. That is
// part of Global, so that a request need not list every built-in function that it calls. Those that came with format 11
// keep the definitions by which earlier releases know their names.
func (n Name) within(database uint32, part string) keys.Definition {
	if n == FunctionName(n.name) && builtin.Exists(n.name) && !builtin.IsOfFormat11(n.name) {
		return Global
	}
	return definitionIn(database, n.kind+part, n.name)
}

// Anywhere returns the definition that spans all the schemas of a database.
func (n Name) Anywhere(database uint32) keys.Definition { return n.within(database, "") }

// In returns the definition in one schema, which need not exist.
func (n Name) In(in Namespace) keys.Definition { return n.within(in.Database, "\x00"+in.Schema+"\x00") }

// InHomes returns the definition that says only which homes have the name. A home is a schema that is named after a role.
// Roles without one share their plans, so this is how they hear that "$user" has come to lead to an object.
func (n Name) InHomes(database uint32) keys.Definition { return n.within(database, "s") }

// Definitions returns all that may change with an object of the name.
func (n Name) Definitions(in Namespace) []keys.Definition {
	return []keys.Definition{n.Anywhere(in.Database), n.In(in), n.InHomes(in.Database)}
}

// ChecksBySchema reports whether every node's schema changes write all of a name's Definitions. Before that they write only Anywhere.
func (c *Catalog) ChecksBySchema() bool { return c.Format >= wire.Format10 }

// Checked returns the definition for which a user of some object is checked.
func (c *Catalog) Checked(n Name, in Namespace) keys.Definition {
	if c.ChecksBySchema() {
		return n.In(in)
	}
	return n.Anywhere(in.Database)
}

// PartitionsDefinition is that of all a table's partitions. So a request names one definition, however many they are.
func PartitionsDefinition(table uint32) keys.Definition {
	return definitionIn(0, "partitions", strconv.FormatUint(uint64(table), 10))
}

// TempDefinition is that of all one connection's temporary objects, whose names concern no other.
func TempDefinition(schema string) keys.Definition { return definitionIn(0, "schema", schema) }

// ForReaders returns a copy without what does not concern a query that has been admitted: grants, foreign keys, triggers and
// comments. It has no volatile functions either, since such a query looks them up again when it calls them.
func (c *Catalog) ForReaders() *Catalog {
	c = Clone(c)
	for o := range c.Objects() {
		*o.Grants = nil
	}
	for _, t := range c.Tables {
		t.ForeignKeys, t.Triggers, t.TriggersOff, t.Comment, t.Comments = nil, nil, false, "", nil
		if t.Bound != nil {
			t.Bound.Reacts = nil
		}
		for i := range t.Columns {
			t.Columns[i].Comment = ""
		}
	}
	c.Functions = slices.DeleteFunc(c.Functions, func(f *Function) bool { return f.Volatility == "volatile" })
	for _, f := range c.Functions {
		f.Comment = ""
	}
	for _, v := range c.Views {
		v.Comment = ""
	}
	for _, s := range c.Sequences {
		s.Comment = ""
	}
	for _, e := range c.Enums {
		e.Comment = ""
	}
	return c
}
