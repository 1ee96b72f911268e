package catalog

import (
	"crypto/sha256"
	"slices"

	"tidewater/internal/keys"
	"tidewater/internal/sql/builtin"
)

// A definition is all that the catalog says under one name, or that it says nothing. A statement
// relies on those that it looked up, and a schema change writes those that it changed, so the two
// conflict only if they meet. Names whose hashes collide merely share their conflicts.

// Global is the definition on which every statement relies. It has the roles, and the grants on the
// database's own objects.
var Global = keys.DefinitionOf("")

// RelationDefinition is that of a table with its constraints, indexes and grants, or of an index's name.
func RelationDefinition(name string) keys.Definition { return keys.DefinitionOf("relation " + name) }

// FunctionDefinition is that of all a user's functions of one name.
//
// A call of a built-in function relies on there being no such function that fits better. That is
// part of Global, so that a request need not list every built-in function that it calls.
func FunctionDefinition(name string) keys.Definition {
	if builtin.Exists(name) {
		return Global
	}
	return keys.DefinitionOf("function " + name)
}

// Digests has a hash of each definition under which a catalog has something.
type Digests map[keys.Definition][sha256.Size]byte

// Digests covers all of the catalog but its counters, which only schema changes go by.
func (c *Catalog) Digests() Digests {
	digests := Digests{}
	add := func(d keys.Definition, content any) {
		before := digests[d]
		digests[d] = sha256.Sum256(append(before[:], marshal(content)...))
	}
	// A field that is added to Catalog is global until it is given a definition here.
	rest := *c
	rest.NextID, rest.NextOID, rest.Tables, rest.Functions = 0, 0, nil, nil
	add(Global, &rest)
	for _, t := range c.Tables {
		add(RelationDefinition(t.Name), t)
		if t.KeyName != "" {
			add(RelationDefinition(t.KeyName), t.KeyName)
		}
		for _, index := range t.Indexes {
			if index.Exists() {
				add(RelationDefinition(index.Name), index.Name)
			}
		}
	}
	for _, f := range c.Functions {
		add(FunctionDefinition(f.Name), f)
	}
	return digests
}

// Agree reports whether two catalogs say the same under these definitions.
func (a Digests) Agree(b Digests, on []keys.Definition) bool {
	return !slices.ContainsFunc(on, func(d keys.Definition) bool { return a[d] != b[d] })
}

// Changed returns the definitions in which two catalogs differ, in order.
func (a Digests) Changed(b Digests) (changed []keys.Definition) {
	for _, side := range []Digests{a, b} {
		for d := range side {
			if a[d] != b[d] {
				changed = append(changed, d)
			}
		}
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}
