package catalog

import (
	"slices"
	"strings"
)

// A cluster has one catalog for all its databases, as it has one order of commits. So roles, backups and
// the ids of tables need not know of databases, and an object only says where it is.

// Namespace is a schema of a database, and so the place in which names are unique.
type Namespace struct {
	Database uint32
	Schema   string
}

// Temporary reports whether the schema is one connection's own.
func (in Namespace) Temporary() bool { return strings.HasPrefix(in.Schema, TempSchema+"_") }

// The databases that a cluster begins with. The first cannot be dropped or renamed, so that an operator
// can connect to it at a node that cannot read the catalog.
const (
	DefaultDatabase, DefaultDatabaseOID   = "tidewater", 1
	postgresDatabase, postgresDatabaseOID = "postgres", 5
)

// The schemas that have fixed names. Only PublicSchema is in the catalog.
const (
	PublicSchema      = "public"
	CatalogSchema     = "pg_catalog"
	InformationSchema = "information_schema"
	TidewaterSchema   = "tidewater"
	// TempSchema stands for the connection's own schema of temporary tables, whose name begins so.
	TempSchema = "pg_temp"

	publicSchemaOID = 2200
)

// DatabaseOwner, as the owner of a schema, stands for whoever owns its database.
const DatabaseOwner = "pg_database_owner"

// IsSystemSchema reports whether a schema is one of those that every database has built in.
func IsSystemSchema(name string) bool {
	return name == CatalogSchema || name == InformationSchema || name == TidewaterSchema
}

// Database is a set of schemas. No statement reaches beyond its connection's.
type Database struct {
	OID     uint32
	Name    string
	Owner   string
	Grants  Grants `json:",omitempty"`
	Schemas []*Schema
	Locale
	// FeedGrants are those on tidewater.changes, which shows every table of the database.
	FeedGrants Grants `json:",omitempty"`
	Comment    string `json:",omitempty"`
}

// Schema is the owner and the grants of a Namespace.
type Schema struct {
	OID     uint32
	Name    string
	Owner   string
	Grants  Grants `json:",omitempty"`
	Comment string `json:",omitempty"`
}

// NewDatabase returns a database that has only an empty schema public. Unlike in PostgreSQL, not everybody
// may create temporary tables there: they take disk at every site, and ids of which there is an end.
func NewDatabase(oid uint32, name, owner string) *Database {
	public := &Schema{OID: publicSchemaOID, Name: PublicSchema, Owner: DatabaseOwner, Grants: ToPublic(Usage), Comment: "standard public schema"}
	return &Database{OID: oid, Name: name, Owner: owner, Grants: ToPublic(Connect), Schemas: []*Schema{public}}
}

func firstDatabases() []*Database {
	return []*Database{NewDatabase(DefaultDatabaseOID, DefaultDatabase, Founder), NewDatabase(postgresDatabaseOID, postgresDatabase, Founder)}
}

// Find returns the first of a list that matches, or nil.
func Find[T any](list []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i]
	}
	return nil
}

// Database returns the database with that OID, or nil.
func (c *Catalog) Database(oid uint32) *Database {
	return Find(c.Databases, func(d *Database) bool { return d.OID == oid })
}

// DatabaseNamed returns the database of that name, or nil.
func (c *Catalog) DatabaseNamed(name string) *Database {
	return Find(c.Databases, func(d *Database) bool { return d.Name == name })
}

// Schema returns the database's schema of that name, or nil.
func (d *Database) Schema(name string) *Schema {
	return Find(d.Schemas, func(s *Schema) bool { return s.Name == name })
}

// OwnerOf returns the role that owns one of the database's schemas.
func (d *Database) OwnerOf(s *Schema) string {
	if s.Owner == DatabaseOwner {
		return d.Owner
	}
	return s.Owner
}

// AllowsInSchema is Allows for a schema. It is false if there is none.
func (c *Catalog) AllowsInSchema(r *Role, wanted Privileges, in Namespace) bool {
	d := c.Database(in.Database)
	if d == nil {
		return false
	}
	s := d.Schema(in.Schema)
	return s != nil && c.Allows(r, wanted, d.OwnerOf(s), s.Grants)
}

// DropTemporary removes all temporary objects from a copy of the catalog.
func (c *Catalog) DropTemporary() {
	c.Tables = slices.DeleteFunc(c.Tables, (*Table).Temporary)
	c.Functions = slices.DeleteFunc(c.Functions, (*Function).Temporary)
	c.Sequences = slices.DeleteFunc(c.Sequences, (*Sequence).Temporary)
	c.Views = slices.DeleteFunc(c.Views, (*View).Temporary)
	c.Enums = slices.DeleteFunc(c.Enums, (*Enum).Temporary)
	c.Extensions = slices.DeleteFunc(c.Extensions, (*Extension).Temporary)
	c.Defaults = slices.DeleteFunc(c.Defaults, (*DefaultGrants).Temporary)
	for _, d := range c.Databases {
		d.Schemas = slices.DeleteFunc(d.Schemas, func(s *Schema) bool { return Namespace{Schema: s.Name}.Temporary() })
	}
}
