package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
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

// Digests has a hash of each definition under which a catalog has something.
type Digests map[keys.Definition][sha256.Size]byte

// Digests covers all of the catalog but its counters, which only schema changes go by.
func (c *Catalog) Digests() Digests {
	return c.digests(func(in Namespace, ofName keys.Definition) keys.Definition {
		if in.Temporary() {
			return TempDefinition(in.Schema)
		}
		return ofName
	})
}

// DigestsByName is Digests with temporary objects under their names, like any other.
func (c *Catalog) DigestsByName() Digests {
	return c.digests(func(_ Namespace, ofName keys.Definition) keys.Definition { return ofName })
}

// ForReaders returns a copy without what does not concern a query that has been admitted: grants, foreign keys, triggers and
// comments. It has no volatile functions either, since such a query looks them up again when it calls them.
func (c *Catalog) ForReaders() *Catalog {
	c = Clone(c)
	for o := range c.Objects() {
		*o.Grants = nil
	}
	for _, t := range c.Tables {
		t.ForeignKeys, t.Triggers, t.TriggersOff, t.Comment, t.Comments = nil, nil, false, "", nil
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

func (c *Catalog) digests(definition func(in Namespace, ofName keys.Definition) keys.Definition) Digests {
	digests := Digests{}
	var hashed bytes.Buffer
	encoder := json.NewEncoder(&hashed)
	add := func(d keys.Definition, contents ...any) {
		before := digests[d]
		hashed.Reset()
		hashed.Write(before[:])
		for _, content := range contents {
			if encoded, ok := content.([]byte); ok {
				hashed.Write(encoded)
			} else if err := encoder.Encode(content); err != nil {
				panic(err) // The definitions are plain data.
			}
		}
		digests[d] = sha256.Sum256(hashed.Bytes())
	}
	// A field that is added to Catalog is global until it is given a definition here.
	rest := *c
	rest.NextID, rest.NextOID, rest.Databases, rest.Tables, rest.Functions = 0, 0, nil, nil, nil
	rest.Settings, rest.Sequences, rest.Views, rest.Enums = nil, nil, nil, nil
	rest.Extensions, rest.Defaults, rest.Roles, rest.Taken = nil, nil, nil, nil
	for _, role := range c.Roles {
		withoutPassword := *role
		withoutPassword.Verifier = ""
		rest.Roles = append(rest.Roles, &withoutPassword)
		add(passwords, []string{role.Name, role.Verifier})
	}
	add(Global, &rest)
	add(definitionIn(0, "settings", ""), []any{c.Settings, c.Extensions, c.Defaults}) // which only logins and schema changes read
	schemas := map[Namespace][]byte{}
	for _, d := range c.Databases {
		add(definitionIn(d.OID, "database", ""), d) // on which only those rely who read the whole catalog
		for _, s := range d.Schemas {
			schemas[Namespace{d.OID, s.Name}] = marshal([]any{s, d.OwnerOf(s)})
		}
	}
	relation := func(in Namespace, name string, content any) {
		add(definition(in, RelationDefinition(in.Database, name)), schemas[in], content)
	}
	for _, t := range c.Tables {
		relation(t.Namespace, t.Name, t)
		if t.KeyName != "" {
			relation(t.Namespace, t.KeyName, t.KeyName)
		}
		for _, index := range t.Indexes {
			if index.Exists() {
				relation(t.Namespace, index.Name, index.Name)
			}
		}
	}
	// A table's writers must hear of a new foreign key that leads to it.
	byOID := map[uint32]*Table{}
	for _, t := range c.Tables {
		byOID[t.OID] = t
	}
	for _, t := range c.Tables {
		for _, key := range t.ForeignKeys {
			if parent := byOID[key.Parent]; parent != nil { // A damaged catalog must stay usable.
				relation(parent.Namespace, parent.Name, key)
			}
		}
	}
	for _, s := range c.Sequences {
		relation(s.Namespace, s.Name, s)
	}
	for _, v := range c.Views {
		relation(v.Namespace, v.Name, v)
	}
	for _, e := range c.Enums {
		relation(e.Namespace, e.Name, e)
	}
	for _, f := range c.Functions {
		add(definition(f.Namespace, FunctionDefinition(f.Database, f.Name)), schemas[f.Namespace], f)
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
