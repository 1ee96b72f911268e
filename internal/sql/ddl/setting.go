package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// maxSettingsBytes bounds what is set for one role in one database. Any role may set its own.
const maxSettingsBytes = 8 << 10

func (c *Change) alterRoleSet(n *pg.AlterRoleSetStmt) string {
	var target catalog.Setting
	if n.Role != nil {
		target.Role = c.existingUser(n.Role)
	}
	if n.Database != "" {
		target.Database = c.databaseNamed(n.Database).OID
	}
	switch {
	case n.Role == nil && n.Database != "":
		c.ownDatabase(n.Database)
	case target.Role != c.run.User:
		c.requireSuperuser("alter another role's settings")
	}
	c.set(target, n.Setstmt)
	return "ALTER ROLE"
}

func (c *Change) alterDatabaseSet(n *pg.AlterDatabaseSetStmt) string {
	c.set(catalog.Setting{Database: c.ownDatabase(n.Dbname).OID}, n.Setstmt)
	return "ALTER DATABASE"
}

func (c *Change) set(s catalog.Setting, n *pg.VariableSetStmt) {
	sameTarget := func(other catalog.Setting) bool { return other.Database == s.Database && other.Role == s.Role }
	privileged := func(name string) bool { return isNameSpace(name) || c.run.Env.PrivilegedSetting(name) }
	if privileged(n.Name) {
		c.requireSuperuser("change the parameter " + n.Name)
	}
	c.forgetSettings(func(other catalog.Setting) bool {
		if n.Kind == pg.VariableSetKind_VAR_RESET_ALL { // which leaves what the role could not reset by name
			return sameTarget(other) && (c.actsFor(catalog.Founder) || !privileged(other.Name))
		}
		return sameTarget(other) && strings.EqualFold(other.Name, n.Name)
	})
	var given bool
	if s.Value, given = c.settingValue(n); !given {
		return
	}
	if isNameSpace(n.Name) {
		s.Name = catalog.NameSpaceSetting
		c.checkNameSpace(s)
	} else {
		s.Name = fail.Must(c.run.Env.CheckSetting(n.Name, s.Value)).Name
	}
	c.Catalog.Settings = append(c.Catalog.Settings, s)
	size := 0
	for _, other := range c.Catalog.Settings {
		if sameTarget(other) {
			size += len(other.Name) + len(other.Value)
		}
	}
	if size > maxSettingsBytes {
		fail.With(pgerr.LimitExceeded, "the settings of a role or a database may take %d bytes", maxSettingsBytes)
	}
}

// isNameSpace reports whether a setting is the one that is no parameter of a connection, but a fact about a role.
func isNameSpace(name string) bool { return strings.EqualFold(name, catalog.NameSpaceSetting) }

func (c *Change) checkNameSpace(s catalog.Setting) {
	switch {
	case s.Role == "" || s.Database != 0:
		fail.With(pgerr.NotSupported, "%s can be set only for one role, in all databases; set it for a group to cover its members", s.Name)
	case c.Catalog.Role(s.Role) == nil:
		fail.With(pgerr.NotSupported, "%s cannot be set for %q; have it take a role that is in the space", s.Name, s.Role)
	case s.Value == "":
		fail.With("22023", "%s cannot be empty; use RESET to take a role out of its space", s.Name)
	}
}

func (c *Change) forgetSettings(match func(catalog.Setting) bool) {
	c.Catalog.Settings = slices.DeleteFunc(c.Catalog.Settings, match)
}

// setForFunction applies the SET and RESET clauses among a function's options.
func (c *Change) setForFunction(def *catalog.Function, options []*pg.Node) {
	for option := range paced(c, options) {
		switch n := option.GetDefElem().Arg.GetVariableSetStmt(); {
		case n == nil:
		case n.Kind == pg.VariableSetKind_VAR_RESET_ALL:
			def.SearchPath, def.Settings = nil, nil
		case strings.EqualFold(n.Name, "search_path"):
			def.SearchPath = searchPathOption(n, c.before)
		default:
			c.setClause(def, n)
		}
	}
}

// maxClauses bounds the SET clauses of a function, each of which takes time in every call.
const maxClauses = 32

func (c *Change) setClause(def *catalog.Function, n *pg.VariableSetStmt) {
	i := slices.IndexFunc(def.Settings, func(s catalog.FunctionSetting) bool { return strings.EqualFold(s.Name, n.Name) })
	if i < 0 {
		i = len(def.Settings)
	} else {
		def.Settings = slices.Delete(def.Settings, i, i+1)
	}
	if value, given := c.settingValue(n); given {
		exec.RequireOverridable(c.run.Env, n.Name)
		checked := fail.Must(c.run.Env.CheckSetting(n.Name, value))
		def.Settings = slices.Insert(def.Settings, i, catalog.FunctionSetting{Name: checked.Name, Value: value, Shown: checked.Value})
	} else if _, known := c.run.Env.Setting(n.Name); !known && !strings.Contains(n.Name, ".") {
		fail.With(undefinedObject, "unrecognized configuration parameter %q", n.Name)
	}
	if len(def.Settings) > maxClauses {
		fail.With(pgerr.LimitExceeded, "a function may have %d SET clauses", maxClauses)
	}
}

// settingValue returns the value of a SET that is to be stored. A RESET has none.
func (c *Change) settingValue(n *pg.VariableSetStmt) (value string, given bool) {
	switch n.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		return plan.SettingText(strings.ToLower(n.Name), n.Args), true
	case pg.VariableSetKind_VAR_SET_CURRENT:
		if value, given = c.run.Env.Setting(n.Name); !given {
			fail.With(undefinedObject, "unrecognized configuration parameter %q", n.Name)
		}
		return value, true
	case pg.VariableSetKind_VAR_SET_MULTI:
		fail.Unsupported("SET %s for a role, a database or a function", n.Name)
	}
	return "", false
}
