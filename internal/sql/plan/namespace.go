package plan

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// DefaultScope is that of a new connection to the default database.
var DefaultScope = exec.Scope{Database: catalog.DefaultDatabaseOID, SearchPath: `"$user", public`}

// maxViewpoints bounds the Schemas that are remembered for one version of the catalog.
const maxViewpoints = 256

// viewpoint is all that the meaning of a name depends on, beside the catalog. It leaves out who the
// user is, so that roles that see the same share their plans.
type viewpoint struct {
	exec.Scope
	// own is the schema that "$user" stands for, if there is one. For a user that is no role it need not exist.
	own string
	// denied has the schemas that the user may not use.
	denied []string
	// subject is the user, if policies might apply to it. Otherwise roles share their plans.
	subject string
}

func (v viewpoint) key() string {
	return fmt.Sprintf("%d %q %q %q %q %t %t %q", v.Database, v.SearchPath, v.Temp, v.own, v.denied, v.Replica, v.WantsAllRows, v.subject)
}

// family holds Schemas of one version of the catalog, by their keys. A function with a search_path of
// its own leads from one to another of the same family, so following calls comes to an end.
type family struct {
	mu      sync.Mutex
	members map[string]*Schema
}

// In returns the same catalog as a user sees it from a scope.
func (s *Schema) In(scope exec.Scope, user string) *Schema {
	f := s.version.family.Load()
	f.mu.Lock()
	full := len(f.members) >= maxViewpoints
	f.mu.Unlock()
	if full {
		f = new(family)
		s.version.family.Store(f)
	}
	return s.version.schema(f, s.viewpointOf(scope, user))
}

func (v *version) viewpointOf(scope exec.Scope, user string) viewpoint {
	at, role := viewpoint{Scope: scope}, v.Actor(user).Role
	database := v.Catalog.Database(scope.Database)
	if database == nil {
		return at
	}
	if role != nil && v.secured[scope.Database] {
		at.subject = user
	} else if !v.secured[scope.Database] {
		at.WantsAllRows = false
	}
	if v.roles[user] == nil && !catalog.IsSystemSchema(user) && !strings.HasPrefix(user, catalog.TempSchema) {
		at.own = user // Its schema would be no home, so Name.InHomes would not tell of it.
	}
	for _, schema := range database.Schemas {
		switch {
		case strings.HasPrefix(schema.Name, catalog.TempSchema):
		case !v.Catalog.Allows(role, catalog.Usage, database.OwnerOf(schema), schema.Grants):
			at.denied = append(at.denied, schema.Name)
		case schema.Name == user:
			at.own = user
		}
	}
	return at
}

func (v *version) schema(f *family, at viewpoint) *Schema {
	key := at.key()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.members[key] == nil {
		if f.members == nil {
			f.members = map[string]*Schema{}
		}
		s := &Schema{version: v, Database: v.Catalog.Database(at.Database), Viewpoint: key, at: at, kin: f}
		s.listed = s.listedPath()
		f.members[key] = s
	}
	return f.members[key]
}

// forBody returns the schema in which a function's body is compiled.
func (s *Schema) forBody(def *catalog.Function) *Schema {
	at := s.at
	if def.SearchPath != nil {
		at.SearchPath = *def.SearchPath
	}
	if def.SecurityDefiner {
		at = s.viewpointOf(at.Scope, def.Owner)
	}
	return s.version.schema(s.kin, at)
}

// seenBy returns the schema for code that runs as a table's owner, who may use other schemas than the user may.
func (s *Schema) seenBy(owner string) *Schema {
	return s.version.schema(s.kin, s.viewpointOf(s.at.Scope, owner))
}

// listedPath returns the schemas of search_path that exist, and that the user may use.
func (s *Schema) listedPath() []string {
	return slices.DeleteFunc(s.usablePath(), func(name string) bool { return !s.HasSchema(name) })
}

// CreationSchema returns the schema of a new object whose name has none, or "". The temporary one need not exist yet.
func (s *Schema) CreationSchema() string {
	if path := s.usablePath(); len(path) > 0 {
		return path[0]
	}
	return ""
}

// namedPath returns all the names in search_path, with "" for a "$user" that stands for no schema.
func (s *Schema) namedPath() []string {
	names, _ := parse.SplitNames(s.at.SearchPath, ',') // SET has checked it.
	for i, name := range names {
		if name == "$user" {
			names[i] = s.at.own
		}
	}
	return names
}

func (s *Schema) usablePath() (path []string) {
	for _, name := range s.namedPath() {
		exists := name == catalog.TempSchema || s.HasSchema(name)
		if name = s.actual(name); exists && !s.denies(name) && !slices.Contains(path, name) {
			path = append(path, name)
		}
	}
	return path
}

// actual returns the name that a schema has in the catalog.
func (s *Schema) actual(schema string) string {
	if schema == catalog.TempSchema && s.at.Temp != "" {
		return s.at.Temp
	}
	return schema
}

// Scope returns the database and the search path as they were set.
func (s *Schema) Scope() exec.Scope { return s.at.Scope }

// HasSchema reports whether the database has a schema.
func (s *Schema) HasSchema(name string) bool {
	return catalog.IsSystemSchema(name) || s.Database != nil && s.Database.Schema(s.actual(name)) != nil
}

// denies also keeps a connection from another's temporary tables.
func (s *Schema) denies(schema string) bool {
	if strings.HasPrefix(schema, catalog.TempSchema+"_") {
		return schema != s.at.Temp
	}
	return slices.Contains(s.at.denied, schema)
}

// Namespace returns a schema of the database, which need not exist.
func (s *Schema) Namespace(schema string) catalog.Namespace {
	return catalog.Namespace{Database: s.at.Database, Schema: s.actual(schema)}
}

// SearchPath returns the schemas that are searched.
func (s *Schema) SearchPath(implicit bool) []string { return s.withImplicit(s.listed, implicit) }

// ShownPath is SearchPath as current_schemas gives it. The temporary schema, if it comes first, need not exist yet.
func (s *Schema) ShownPath(implicit bool) []string {
	path := s.listed
	if first := s.CreationSchema(); first != "" && !s.HasSchema(first) {
		path = append([]string{first}, path...)
	}
	return s.withImplicit(path, implicit)
}

func (s *Schema) withImplicit(path []string, implicit bool) []string {
	for _, first := range []string{catalog.CatalogSchema, s.at.Temp} {
		if implicit && s.HasSchema(first) && !slices.Contains(path, first) {
			path = append([]string{first}, path...)
		}
	}
	return path
}

// Path returns the places in which to look for a name with that qualifier, or with none, in order.
func (s *Schema) Path(qualifier string) (path []catalog.Namespace) {
	if qualifier != "" {
		if s.denies(qualifier) {
			fail.With(InsufficientPrivilege, "permission denied for schema %s", qualifier)
		}
		return []catalog.Namespace{s.Namespace(qualifier)}
	}
	for _, schema := range s.SearchPath(true) {
		path = append(path, s.Namespace(schema))
	}
	return path
}

// Qualifier returns the schema of a dotted name, or "". It refuses a name in another database.
func (s *Schema) Qualifier(parts []string) string {
	switch {
	case len(parts) > 3:
		fail.With(parse.SyntaxError, "improper qualified name (too many dotted names): %s", strings.Join(parts, "."))
	case len(parts) == 3 && (s.Database == nil || parts[0] != s.Database.Name):
		fail.Unsupported("a reference to another database, as in %s,", strings.Join(parts, "."))
	}
	return qualifier(parts)
}

// NameParts returns a relation's name as it was written.
func NameParts(name *pg.RangeVar) []string {
	return slices.DeleteFunc([]string{name.Catalogname, name.Schemaname, name.Relname}, func(part string) bool { return part == "" })
}

// RelationName is the inverse of NameParts.
func RelationName(parts []string) *pg.RangeVar {
	name := &pg.RangeVar{Relname: parts[len(parts)-1], Schemaname: qualifier(parts), Inh: true, Relpersistence: "p"}
	if len(parts) > 2 {
		name.Catalogname = strings.Join(parts[:len(parts)-2], ".")
	}
	return name
}

// Locate returns where the relation that a name means is, whatever its kind.
func (s *Schema) Locate(name *pg.RangeVar) (catalog.Namespace, bool) {
	return s.locateIn(s.Path(s.Qualifier(NameParts(name))), name.Relname)
}

func (s *Schema) locateIn(path []catalog.Namespace, name string) (catalog.Namespace, bool) {
	for _, in := range path {
		if s.hasRelation(in, name) {
			return in, true
		}
	}
	return catalog.Namespace{}, false
}

func (s *Schema) hasRelation(in catalog.Namespace, name string) bool {
	if catalog.IsSystemSchema(in.Schema) {
		return s.library.view(in.Schema, name) != nil
	}
	return s.tables[qualified{in, name}] != nil || s.Catalog.HasRelation(in, name)
}

func (s *Schema) requireSchema(name []*pg.Node) string {
	schema := s.Qualifier(parse.Names(name))
	if schema != "" && !s.HasSchema(schema) {
		fail.With("3F000", "schema %q does not exist", schema)
	}
	return schema
}

// Sees reports whether a relation's bare name leads to it.
func (s *Schema) Sees(in catalog.Namespace, name string) bool {
	found, _ := s.locateIn(s.Path(""), name)
	return found == in
}

// SeesFunction reports whether a function's bare name and its arguments lead to it.
func (s *Schema) SeesFunction(def *catalog.Function) bool {
	args := def.ArgTypes()
	for _, in := range s.Path("") {
		if in == def.Namespace {
			return in.Schema != s.at.Temp
		}
		if slices.ContainsFunc(s.routinesIn(in, def.Name), func(r *Routine) bool { return slices.Equal(r.Def.ArgTypes(), args) }) {
			return false
		}
		same := func(signature []types.Type) bool { return slices.Equal(signature, args) }
		if builtin.IsIn(in.Schema, def.Name) && slices.ContainsFunc(builtin.Signatures(def.Name, len(args)), same) {
			return false
		}
	}
	return false
}

// RelationText returns a relation's name, with its schema if the search path would not find it.
func (s *Schema) RelationText(in catalog.Namespace, name string) string {
	if s.Sees(in, name) {
		return builtin.QuoteIdentifier(name)
	}
	return FullName(in, name)
}

// FunctionText is RelationText for a function.
func (s *Schema) FunctionText(def *catalog.Function) string {
	if s.SeesFunction(def) {
		return builtin.QuoteIdentifier(def.Name)
	}
	return FullName(def.Namespace, def.Name)
}

// FullName returns a name with its schema, quoted as SQL needs.
func FullName(in catalog.Namespace, name string) string {
	return builtin.QuoteIdentifier(in.Schema) + "." + builtin.QuoteIdentifier(name)
}
