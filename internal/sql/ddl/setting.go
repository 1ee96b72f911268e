package ddl

import (
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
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
