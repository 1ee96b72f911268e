package catalog

import (
	"slices"
	"strconv"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/builtin"
)

// A definition is all that the catalog says under one name, or that it says nothing. A statement
// relies on those that it looked up, and a schema change writes those that it changed, so the two
// conflict only if they meet.
//
// A name's definition spans all the schemas of its database, since a search path may lead to any, and
// has the schemas' own owners and grants. So a new schema or database disturbs nobody.

// Global is the definition on which every statement relies. It has the roles, and the grants on the
// cluster's own objects.
var Global = keys.DefinitionOf("")

// passwords is apart from Global, since anyone may change their own, and that must abort nobody else.
var passwords = definitionIn(0, "passwords", "")

func definitionIn(database uint32, kind, name string) keys.Definition {
	return keys.DefinitionOf(strconv.FormatUint(uint64(database), 10) + " " + kind + " " + name)
}

// RelationDefinition is that of a table with its constraints, indexes and grants, of a view, a sequence or an
// enum, or of an index's name.
func RelationDefinition(database uint32, name string) keys.Definition {
	return definitionIn(database, "relation", name)
}

// PartitionsDefinition is that of all a table's partitions. So a request names one definition, however many they are.
func PartitionsDefinition(table uint32) keys.Definition {
	return definitionIn(0, "partitions", strconv.FormatUint(uint64(table), 10))
}

// FunctionDefinition is that of all a user's functions of one name.
//
// A call of a built-in function relies on there being no such function that fits better. That is
// part of Global, so that a request need not list every built-in function that it calls.
func FunctionDefinition(database uint32, name string) keys.Definition {
	if builtin.Exists(name) {
		return Global
	}
	return definitionIn(database, "function", name)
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
