package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// actsFor reports whether the user has a role's privileges, and has not lost them since the snapshot. The change could
// not commit then, but a view or a function that it had made for that role could be used in the meantime.
func (c *Change) actsFor(role string) bool {
	if newer := c.run.Newer; newer != nil && !newer.Owns(newer.Role(c.run.User), role) {
		return false
	}
	return c.Catalog.Owns(c.run.Role, role)
}

func (c *Change) requireSuperuser(action string) {
	if !c.actsFor(catalog.Founder) { // who has no members
		fail.With(plan.InsufficientPrivilege, "must be superuser to %s", action)
	}
}

// keeps reports whether a right that the user has on an object still holds in the newest catalog.
func (c *Change) keeps(o catalog.Object, holds func(*catalog.Catalog, *catalog.Role, catalog.Object) bool) bool {
	newer := c.run.Newer
	if newer == nil {
		return true
	}
	now, exists := newer.Find(o)
	if !exists || holds(newer, c.run.NewestRole(), now) {
		return true
	}
	opened := c.run.Opened
	if then, existed := opened.Find(o); !existed || !holds(opened, opened.Role(c.run.User), then) {
		c.run.RefuseOutdated(o) // Nothing was revoked. The right comes from the transaction's own change, which can no longer commit.
	}
	return false
}

func (c *Change) owns(o catalog.Object) bool {
	return c.actsFor(c.Catalog.OwnerOf(o)) && c.keeps(o, func(in *catalog.Catalog, role *catalog.Role, o catalog.Object) bool {
		return in.Owns(role, in.OwnerOf(o))
	})
}

func (c *Change) allows(wanted catalog.Privileges, o catalog.Object) bool {
	return c.Catalog.AllowsOn(c.run.Role, wanted, o) && c.keeps(o, func(in *catalog.Catalog, role *catalog.Role, o catalog.Object) bool {
		return in.AllowsOn(role, wanted, o)
	})
}

func (c *Change) requireOwner(o catalog.Object) {
	if !c.owns(o) {
		fail.With(plan.InsufficientPrivilege, "must be owner of %s", o)
	}
}

// requireDrop also admits the owner of the object's schema, who could drop all of that.
func (c *Change) requireDrop(o catalog.Object) {
	if s := c.database().Schema(o.In.Schema); s == nil || o.In.Temporary() || !c.owns(c.database().SchemaObject(s)) {
		c.requireOwner(o)
	}
}

// newOwner refuses a role that the user could not act as: a SECURITY DEFINER function or an index would run as it.
func (c *Change) newOwner(spec *pg.RoleSpec) string {
	name := c.existingUser(spec)
	if !c.actsFor(name) {
		fail.With(plan.InsufficientPrivilege, "must be member of role %q", name)
	}
	return name
}

// ownRole returns the name of a role whose objects are about to be dropped or given away.
func (c *Change) ownRole(spec *pg.RoleSpec) string {
	name := c.role(c.roleName(spec)).Name
	if !c.actsFor(name) {
		fail.With(plan.InsufficientPrivilege, "must be member of role %q", name)
	}
	return name
}

// giveAway changes the owner of an object in a schema. Only a superuser may leave a role with one that it could not have made.
func (c *Change) giveAway(o catalog.Object, spec *pg.RoleSpec) {
	name := c.newOwner(spec)
	if c.run.Role != nil && name != *o.Owner && !o.In.Temporary() && !c.Catalog.AllowsInSchema(c.Catalog.Role(name), catalog.Create, *o.In) {
		fail.With(plan.InsufficientPrivilege, "permission denied for schema %s", o.In.Schema)
	}
	o.GiveTo(name)
}

// giveSchema asks what making a schema would. Unlike giveAway it asks that of the giver.
func (c *Change) giveSchema(o catalog.Object, heir string) {
	if heir != *o.Owner && !strings.HasPrefix(o.Name, catalog.TempSchema) {
		c.requireCreateInDatabase()
	}
	o.GiveTo(heir)
}

// giveDatabase is giveSchema for a database.
func (c *Change) giveDatabase(d *catalog.Database, heir string) {
	if heir != d.Owner && !c.createsDatabases() {
		fail.With(plan.InsufficientPrivilege, "permission denied to change owner of database")
	}
	d.Object().GiveTo(heir)
}

func (c *Change) createsDatabases() bool { return c.run.Role == nil || c.run.Role.CreateDB }

func (c *Change) requireCreateInDatabase() {
	if !c.allows(catalog.Create, c.database().Object()) {
		fail.With(plan.InsufficientPrivilege, "permission denied for database %s", c.database().Name)
	}
}

// requireUsage keeps a role from standing in the way of a type's owner, who could no longer drop it.
func (c *Change) requireUsage(t types.Type) {
	if e := c.Catalog.EnumOf(t); e != nil && !c.allows(catalog.Usage, e.Object()) {
		fail.With(plan.InsufficientPrivilege, "permission denied for type %s", e.Name)
	}
}

// usable is requireUsage for the types among what a text uses. It returns the text.
func (c *Change) usable(text string, uses []catalog.Dependency) string {
	for _, use := range uses {
		for _, e := range c.Catalog.Enums {
			if e.OID == use.OID {
				c.requireUsage(e.Type())
			}
		}
	}
	return text
}

// strangersPath is the search path of a table's functions while it is rewritten for somebody who does not own it.
const strangersPath = `"$user", public, pg_temp`

// wouldLend reports whether an object's owner would gain privileges if it were used as a table's owner. Not only a function
// has expressions that run as its user: so do a view, and a table's defaults and checks.
func (c *Change) wouldLend(t *catalog.Table, o catalog.Object) bool {
	return !c.Catalog.Owns(c.Catalog.Role(*o.Owner), t.Owner)
}

// rewriteIncidentally rewrites a table because of a change to something else, whose owner may be a stranger to it. The
// table's functions run as its own owner, so they must not go by the stranger's search path, nor an error show a row. Nor may
// they use anything of the stranger's, or of a role that it may be in league with, which could be planted to get the owner's privileges.
func (c *Change) rewriteIncidentally(old, t *catalog.Table) {
	if c.actsFor(t.Owner) {
		c.reconcile(old, t, rowWork{rewrite: true})
		return
	}
	before, scope, stranger, vet := c.before, c.before.Scope(), c.run.Role, c.run.Vet
	defer func() { c.before, c.run.Vet = before, vet }()
	c.run.Vet = func(o catalog.Object) {
		if c.Catalog.Owns(stranger, *o.Owner) || c.wouldLend(t, o) {
			fail.With(plan.InsufficientPrivilege, "must be owner of table %s, since rewriting it would use %s as that owner", t.Name, o)
		}
	}
	scope.SearchPath = strangersPath
	c.before = before.In(scope, t.Owner)
	err := fail.Try(func() { c.reconcile(old, t, rowWork{rewrite: true}) })
	if err != nil && c.run.TxErr == nil && pgerr.From(err).Detail != "" {
		terse := *pgerr.From(err)
		terse.Detail, err = "", &terse
	}
	fail.If(err)
}
