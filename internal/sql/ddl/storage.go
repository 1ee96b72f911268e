package ddl

import (
	"maps"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// This file has the clauses that say how PostgreSQL stores a relation. Those that it knows only tune its pages and its
// vacuum, and so are checked and forgotten. Any other is refused: it may be another database's way to say how long rows are kept.

var (
	fillFactor = option.Integer("", 10, 100)
	// indexParameters has those of each access method.
	indexParameters = map[string]option.Set{
		"btree": {"fillfactor": fillFactor, "deduplicate_items": option.Bool, "vacuum_cleanup_index_scale_factor": option.Real(0, 1e10)},
		"hash":  {"fillfactor": fillFactor},
		"gin":   {"fastupdate": option.Bool, "gin_pending_list_limit": option.Integer("", 64, math.MaxInt32)},
		"gist":  {"fillfactor": fillFactor, "buffering": option.Enum("auto", "on", "off")},
		"brin":  {"pages_per_range": option.Integer("", 1, 131072), "autosummarize": option.Bool},
	}
	tableParameters = heapParameters()
)

func heapParameters() option.Set {
	all := option.Set{"autovacuum_vacuum_cost_delay": option.Real(0, 100), "vacuum_index_cleanup": option.Enum("auto", "on", "off")}.
		Add(option.Bool, "autovacuum_enabled", "vacuum_truncate").
		Add(option.Real(0, 100), "autovacuum_vacuum_scale_factor", "autovacuum_vacuum_insert_scale_factor").
		Add(option.Integer("", -1, math.MaxInt32), "autovacuum_vacuum_insert_threshold", "log_autovacuum_min_duration").
		Add(option.Integer("", 0, math.MaxInt32), "autovacuum_vacuum_threshold", "autovacuum_vacuum_cost_limit",
			"autovacuum_freeze_min_age", "autovacuum_freeze_max_age", "autovacuum_freeze_table_age",
			"autovacuum_multixact_freeze_min_age", "autovacuum_multixact_freeze_max_age", "autovacuum_multixact_freeze_table_age")
	for name, t := range maps.Clone(all) {
		all["toast."+name] = t
	}
	maps.Copy(all, option.Set{
		"fillfactor": fillFactor, "toast_tuple_target": option.Integer("", 128, 8160), "parallel_workers": option.Integer("", 0, 1024),
		"autovacuum_analyze_threshold": option.Integer("", 0, math.MaxInt32), "autovacuum_analyze_scale_factor": option.Real(0, 100),
		"user_catalog_table": option.Bool, "oids": option.Bool,
	})
	return all
}

func checkTableStorage(method, tablespace string, parameters []*pg.Node) {
	if method != "" && method != "heap" {
		fail.With(undefinedObject, "access method %q does not exist", method)
	}
	checkTablespace(tablespace)
	if tableParameters.Read(parameters, invalidValue)["oids"] == "on" {
		fail.Unsupported("a table WITH OIDS")
	}
}

func checkIndexStorage(method, tablespace string, parameters []*pg.Node) {
	checkTablespace(tablespace)
	indexParameters[method].Read(parameters, invalidValue)
}

func checkTablespace(name string) {
	if name != "" && name != "pg_default" {
		fail.With(undefinedObject, "tablespace %q does not exist", name)
	}
}

func checkColumnStorage(def *pg.ColumnDef) {
	switch {
	case len(def.Fdwoptions) > 0:
		fail.Unsupported("OPTIONS for a column")
	case def.StorageName != "":
		checkStorageMode(def.StorageName)
	}
	checkCompression(def.Compression)
}

func checkStorageMode(mode string) {
	if !slices.Contains([]string{"plain", "external", "extended", "main"}, strings.ToLower(mode)) {
		fail.With(invalidValue, "invalid storage type %q", mode)
	}
}

func checkCompression(method string) {
	if !slices.Contains([]string{"", "default", "pglz", "lz4"}, method) {
		fail.With(invalidValue, "invalid compression method %q", method)
	}
}

// alterStorage reports whether a command is one of this file's.
func alterStorage(t *catalog.Table, cmd *pg.AlterTableCmd) bool {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_SetRelOptions:
		checkTableStorage("", "", cmd.Def.GetList().Items)
	case pg.AlterTableType_AT_SetTableSpace:
		checkTablespace(cmd.Name)
	case pg.AlterTableType_AT_SetStatistics:
		plan.ColumnOf(t, cmd.Name)
	case pg.AlterTableType_AT_SetStorage:
		plan.ColumnOf(t, cmd.Name)
		checkStorageMode(cmd.Def.GetString_().GetSval())
	case pg.AlterTableType_AT_SetCompression:
		plan.ColumnOf(t, cmd.Name)
		checkCompression(cmd.Def.GetString_().GetSval())
	case pg.AlterTableType_AT_ResetRelOptions:
		if slices.ContainsFunc(cmd.Def.GetList().Items, func(n *pg.Node) bool { return n.GetDefElem().Arg != nil }) {
			fail.With(parse.SyntaxError, "RESET must not include values for parameters")
		}
	case pg.AlterTableType_AT_SetLogged:
		t.Unlogged = false
	case pg.AlterTableType_AT_DropOids:
	default:
		return false
	}
	return true
}
