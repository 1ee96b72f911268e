package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
)

// SettingText joins the values that follow SET.
func SettingText(name string, args []*pg.Node) string {
	parts := make([]string, len(args))
	for i, arg := range args {
		constant := arg.GetAConst()
		if cast := arg.GetTypeCast(); cast != nil { // SET TIME ZONE INTERVAL '+02:00', whose sign is not POSIX's
			return posixOffset(cast.Arg.GetAConst().GetSval().GetSval())
		}
		switch value := constant.GetVal().(type) {
		case *pg.A_Const_Ival:
			parts[i] = strconv.Itoa(int(value.Ival.Ival))
		case *pg.A_Const_Fval:
			parts[i] = value.Fval.Fval
		case *pg.A_Const_Sval:
			if parts[i] = value.Sval.Sval; name == "search_path" {
				parts[i] = builtin.QuoteIdentifier(parts[i])
			}
		}
	}
	return strings.Join(parts, ", ")
}

func posixOffset(east string) string {
	if hours, west := strings.CutPrefix(east, "-"); west {
		return "<-" + hours + ">+" + hours
	}
	hours := strings.TrimPrefix(east, "+")
	return "<+" + hours + ">-" + hours
}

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
	if c.run.Env.PrivilegedSetting(n.Name) {
		c.requireSuperuser("change the parameter " + n.Name)
	}
	c.forgetSettings(func(other catalog.Setting) bool {
		if n.Kind == pg.VariableSetKind_VAR_RESET_ALL { // which leaves what the role could not reset by name
			return sameTarget(other) && (c.actsFor(catalog.Founder) || !c.run.Env.PrivilegedSetting(other.Name))
		}
		return sameTarget(other) && strings.EqualFold(other.Name, n.Name)
	})
	switch n.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		s.Value = SettingText(strings.ToLower(n.Name), n.Args)
	case pg.VariableSetKind_VAR_SET_CURRENT:
		s.Value, _ = c.run.Env.Setting(n.Name)
	case pg.VariableSetKind_VAR_SET_MULTI:
		fail.Unsupported("SET %s for a role or a database", n.Name)
	default:
		return
	}
	s.Name = fail.Must(c.run.Env.CheckSetting(n.Name, s.Value))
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

func (c *Change) forgetSettings(match func(catalog.Setting) bool) {
	c.Catalog.Settings = slices.DeleteFunc(c.Catalog.Settings, match)
}
