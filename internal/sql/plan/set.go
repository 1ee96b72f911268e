package plan

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// SetInFunction compiles a SET or a RESET that stands in a function. Whatever calls the step must be Local.
func SetInFunction(n *pg.VariableSetStmt) exec.Step {
	name, local, value := strings.ToLower(n.Name), n.IsLocal, types.Null
	switch n.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		value = types.NewText(SettingText(name, n.Args))
	case pg.VariableSetKind_VAR_SET_MULTI, pg.VariableSetKind_VAR_RESET_ALL, pg.VariableSetKind_VAR_SET_CURRENT:
		fail.Unsupported("SET TRANSACTION, SET FROM CURRENT or RESET ALL in a function's body")
	}
	return func(f *exec.Frame) bool {
		fail.Must(f.Env.Configure(name, value, local))
		return true
	}
}

// withSettings runs a function's body under its SET clauses.
func (s *Schema) withSettings(def *catalog.Function, body func(*exec.Frame)) func(*exec.Frame) {
	if len(def.Settings) == 0 {
		return body
	}
	var clauses []exec.Override
	for _, clause := range def.Settings {
		clauses = append(clauses, exec.NewOverride(clause.Name, clause.Shown, exec.ForCall, s.Zones()))
	}
	return exec.WithOverrides(clauses, body)
}

// listSettings are those that PostgreSQL lets have several values, and a connection set.
var listSettings = []string{
	"search_path", "datestyle", "temp_tablespaces", "local_preload_libraries", "session_preload_libraries", "log_destination",
	"wal_consistency_checking", "restrict_nonsystem_relation_kind", "plpgsql.extra_warnings", "plpgsql.extra_errors",
}

// SettingText joins the values that follow SET.
func SettingText(name string, args []*pg.Node) string {
	if len(args) > 1 && !slices.Contains(listSettings, name) {
		fail.With("22023", "SET %s takes only one argument", name)
	}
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

// posixOffset leaves what is no interval for SET to refuse.
func posixOffset(east string) string {
	if _, err := strconv.ParseFloat(east, 64); err == nil { // INTERVAL '2' HOUR
		return east
	}
	offset, err := types.ParseText(types.Interval, east, nil)
	if err != nil || offset.Interval().Months != 0 || offset.Interval().Days != 0 {
		return "INTERVAL '" + east + "'"
	}
	return types.OffsetZoneName(offset.Interval().Micros)
}
