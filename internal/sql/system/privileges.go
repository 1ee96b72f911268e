package system

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// grantable says what can be granted on a kind of object, and what PostgreSQL gives everybody to begin with.
type grantable struct{ all, public catalog.Privileges }

var (
	onTable    = grantable{all: catalog.Insert | catalog.Select | catalog.Update | catalog.Delete | catalog.Truncate | catalog.References | catalog.Triggers}
	onColumn   = grantable{all: catalog.Insert | catalog.Select | catalog.Update | catalog.References}
	onSequence = grantable{all: catalog.Select | catalog.Update | catalog.Usage}
	onFunction = grantable{catalog.Execute, catalog.Execute}
	onType     = grantable{catalog.Usage, catalog.Usage}
	onSchema   = grantable{all: catalog.Usage | catalog.Create}
	onDatabase = grantable{catalog.Create | catalog.Temporary | catalog.Connect, catalog.Temporary | catalog.Connect}
)

// grantableByCode goes by the letters of acldefault.
var grantableByCode = map[string]grantable{
	"r": onTable, "s": onSequence, "f": onFunction, "T": onType, "l": onType, "n": onSchema, "d": onDatabase,
	"c": {}, "t": {all: catalog.Create}, "F": {all: catalog.Usage}, "S": {all: catalog.Usage}, "L": {all: catalog.Select | catalog.Update},
}

func (r *relation) privileges() grantable { return choose(r.kind == sequenceKind, onSequence, onTable) }

func accessItem(grantee string, privileges catalog.Privileges, grantor string) string {
	quote := func(name string) string {
		if strings.ContainsFunc(name, func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
			return builtin.QuoteIdentifier(name)
		}
		return name
	}
	return choose(grantee == catalog.Public, "", quote(grantee)) + "=" + privileges.Letters() + "/" + quote(grantor)
}

// fullList has the owner after PUBLIC where PUBLIC has privileges from the start, as PostgreSQL's lists do.
func fullList(kind grantable, owner string, grants catalog.Grants) []string {
	grants = maps.Clone(grants)
	list := []string{}
	if g := grants[catalog.Public]; kind.public != 0 && g != 0 && g.Place() == 0 {
		list = append(list, accessItem(catalog.Public, g.Privileges(), owner))
		delete(grants, catalog.Public)
	}
	if delete(grants, owner); kind.all != 0 {
		list = append(list, accessItem(owner, kind.all, owner))
	}
	for _, grantee := range grants.Grantees() {
		list = append(list, accessItem(grantee, grants[grantee].Privileges(), owner))
	}
	return list
}

func defaultList(kind grantable, owner string) []string {
	return fullList(kind, owner, choose(kind.public == 0, nil, catalog.ToPublic(kind.public)))
}

// accessList returns grants as PostgreSQL shows them, or nil if they are as an object of the kind begins.
func accessList(kind grantable, owner string, grants catalog.Grants) []string {
	list := fullList(kind, owner, grants)
	return choose(slices.Equal(list, defaultList(kind, owner)), nil, list)
}

// target is something about which has_table_privilege, or one of its kin, is asked.
type target struct {
	owner  string
	grants catalog.Grants
}

func (rel *relation) target() *target {
	switch {
	case rel == nil:
		return nil
	case catalog.IsSystemSchema(rel.Schema):
		return &target{rel.owner, catalog.ToPublic(catalog.Select)}
	}
	return &target{rel.owner, rel.grants}
}

// relationArgument takes a name, or an OID, for which there may be nothing.
func (r reader) relationArgument(v types.Value) *relation {
	if v.Kind() == types.KindText {
		return r.relationNamed(v.Text())
	}
	return r.relation[uint32(v.Int())]
}

func tableTarget(r reader, args arguments) *target { return r.relationArgument(args[0]).target() }

func columnTarget(r reader, args arguments) *target {
	rel := r.relationArgument(args[0])
	switch {
	case rel == nil:
	case args[1].Kind() == types.KindText:
		plan.ColumnOf(&catalog.Table{Name: rel.name, Columns: rel.columns}, args[1].Text())
	case args[1].Int() < 1 || args[1].Int() > int64(len(rel.columns)):
		return nil
	}
	return rel.target()
}

func schemaTarget(r reader, args arguments) *target {
	s := r.schemaByOID(args.oid(0))
	if args[0].Kind() == types.KindText {
		s = r.schemaNamed(args[0].Text())
	}
	if s == nil {
		return nil
	}
	return &target{r.database.OwnerOf(s), s.Grants}
}

func databaseTarget(r reader, args arguments) *target {
	d := r.catalog.Database(args.oid(0))
	if args[0].Kind() == types.KindText {
		if d = r.catalog.DatabaseNamed(args[0].Text()); d == nil {
			fail.With("3D000", "database %q does not exist", args[0].Text())
		}
	}
	if d == nil {
		return nil
	}
	return &target{d.Owner, d.Grants}
}

func functionTarget(r reader, args arguments) *target {
	f := r.function[args.oid(0)]
	if args[0].Kind() == types.KindText {
		f = r.function[findFunction(r, args[0].Text())]
	}
	if f == nil {
		return nil
	}
	return &target{f.Owner, f.Grants}
}

func typeTarget(r reader, args arguments) *target {
	t := types.Type{OID: args.oid(0)}
	if args[0].Kind() == types.KindText {
		t.OID = findType(r, args[0].Text())
	}
	if r.knownTypeName(t) == "" {
		return nil
	}
	if e := r.catalog.EnumOf(t); e != nil {
		return &target{e.Owner, e.Grants}
	}
	return openTarget(r, args)
}

func openTarget(reader, arguments) *target {
	return &target{catalog.Founder, catalog.ToPublic(catalog.Usage)}
}

// roleArgument returns nil for a superuser.
func (r reader) roleArgument(v types.Value) *catalog.Role {
	role := r.roleByOID(uint32(v.Int()))
	switch {
	case v.Kind() == types.KindText && v.Text() != catalog.Public:
		role = r.roleNamed(v.Text())
	case v.Kind() == types.KindText || role == nil:
		return &catalog.Role{Name: catalog.Public}
	}
	return choose(role.Superuser, nil, role)
}

// holds reports whether a role has any of a list of privileges. Only an owner may grant them.
func (r reader) holds(role *catalog.Role, list string, kind grantable, t *target) (held bool) {
	for word := range strings.SplitSeq(strings.ToLower(list), ",") {
		name, granting := strings.CutSuffix(strings.TrimSpace(word), " with grant option")
		privilege := catalog.PrivilegeNamed(choose(name == "temp", "temporary", name))
		if privilege&kind.all == 0 {
			fail.With("22023", "unrecognized privilege type: %q", name)
		}
		held = held || r.catalog.Allows(role, privilege, t.owner, choose(granting, nil, t.grants))
	}
	return held
}

// forRoles defines a function for the current user, and for a role that is given first, by name or by OID.
func forRoles(name string, test func(r reader, role *catalog.Role, args arguments) any, args ...types.Type) []plan.Native {
	all := []plan.Native{lookup(name, types.Bool, func(r reader, args arguments) any { return test(r, r.frame.Role, args) }, args...)}
	for _, t := range []types.Type{types.Name, types.OID} {
		given := func(r reader, args arguments) any { return test(r, r.roleArgument(args[0]), args[1:]) }
		all = append(all, lookup(name, types.Bool, given, append([]types.Type{t}, args...)...))
	}
	return all
}

func privilegeFunctions() (all []plan.Native) {
	define := func(kindName string, kind grantable, find func(reader, arguments) *target, more ...types.Type) {
		test := func(r reader, role *catalog.Role, args arguments) any {
			if t := find(r, args); t != nil {
				return r.holds(role, args[1+len(more)].Text(), kind, t)
			}
			return nil
		}
		for _, t := range []types.Type{types.Text, types.OID} {
			all = append(all, forRoles("has_"+kindName+"_privilege", test, slices.Concat([]types.Type{t}, more, []types.Type{types.Text})...)...)
		}
	}
	define("table", onTable, tableTarget)
	define("any_column", onColumn, tableTarget)
	define("column", onColumn, columnTarget, types.Text)
	define("column", onColumn, columnTarget, types.Int2)
	define("sequence", onSequence, tableTarget)
	define("schema", onSchema, schemaTarget)
	define("database", onDatabase, databaseTarget)
	define("function", onFunction, functionTarget)
	define("type", onType, typeTarget)
	define("language", onType, openTarget)
	for _, t := range []types.Type{types.Name, types.OID} {
		all = append(all, forRoles("pg_has_role", hasRole, t, types.Text)...)
	}
	list := fail.Must(types.ArrayOf(types.ACLItem))
	return append(all,
		lookup("acldefault", list, func(r reader, args arguments) any {
			return defaultList(grantableByCode[args[0].Text()], userByID(r, args[1:]).(string))
		}, types.QChar, types.OID),
		rowsOf("aclexplode", explode, []types.Type{list},
			param("grantor", types.OID), param("grantee", types.OID), param("privilege_type", types.Text), param("is_grantable", types.Bool)))
}

func hasRole(r reader, role *catalog.Role, args arguments) any {
	other := r.roleByOID(args.oid(0))
	if args[0].Kind() == types.KindText {
		other = r.roleNamed(args[0].Text())
	}
	if role == nil || other == nil || strings.Contains(strings.ToLower(args[1].Text()), " with ") {
		return role == nil
	}
	return r.catalog.Owns(role, choose(other.Name == catalog.DatabaseOwner, r.database.Owner, other.Name))
}

func explode(r reader, args arguments) {
	oids := map[string]uint32{}
	for _, role := range r.roles() {
		oids[strings.TrimPrefix(accessItem(catalog.Public, 0, role.Name), "=/")] = role.OID
	}
	for _, item := range args[0].Array() {
		grantee, rest, _ := strings.Cut(item.Text(), "=")
		letters, grantor, _ := strings.Cut(rest, "/")
		for privilege := catalog.Insert; privilege <= catalog.Connect; privilege <<= 1 {
			if strings.Contains(letters, privilege.Letters()) {
				r.frame.Return(valueOf(oids[grantor]), valueOf(oids[grantee]), valueOf(privilege.Names()[0]), valueOf(false))
			}
		}
	}
}
