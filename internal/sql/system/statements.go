package system

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// uncounted are the columns of pg_stat_statements that mean nothing here. Tools add them up, so they are 0 and not NULL.
var uncounted = func() row {
	zeros := row{"wal_bytes": fail.Must(types.ParseText(types.Numeric, "0", nil))}
	for name := range strings.FieldsSeq(`plans shared_blks_hit shared_blks_read shared_blks_dirtied shared_blks_written local_blks_hit
		local_blks_read local_blks_dirtied local_blks_written temp_blks_read temp_blks_written wal_records wal_fpi
		jit_functions jit_inlining_count jit_optimization_count jit_emission_count`) {
		zeros[name] = 0
	}
	for name := range strings.FieldsSeq(`total_plan_time min_plan_time max_plan_time mean_plan_time stddev_plan_time blk_read_time blk_write_time
		temp_blk_read_time temp_blk_write_time jit_generation_time jit_inlining_time jit_optimization_time jit_emission_time`) {
		zeros[name] = 0.0
	}
	return zeros
}()

func statementRows(r reader, emit func(row)) {
	millis := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1e3 }
	for _, s := range asked(r, (*monitor.Reader).Statements).List {
		described := row{
			"userid": cmp.Or(s.UserOID, r.roleOID(s.User)), "dbid": s.Database, "toplevel": true,
			"query": hiddenQuery, "calls": s.Calls, "rows": s.Rows,
			"total_exec_time": millis(s.Total), "min_exec_time": millis(s.Min), "max_exec_time": millis(s.Max), "mean_exec_time": millis(s.Mean()),
			"stddev_exec_time": millis(s.Deviation()), "median_exec_time": millis(s.Quantile(0.5)), "p99_exec_time": millis(s.Quantile(0.99)),
			"total_wait_time": millis(s.Waited), "reruns": s.Reruns, "conflicts": s.Conflicts, "errors": s.Errors,
		}
		if r.seesQueriesOf(s.User, s.UserOID) {
			described.with(row{"queryid": s.ID, "query": s.Text})
		}
		emit(described.with(uncounted))
	}
}

func statementInfoRows(r reader, emit func(row)) {
	all := asked(r, (*monitor.Reader).Statements)
	emit(row{"dealloc": all.Evictions, "stats_reset": instant(all.Since)})
}

// resetStatements takes a role, a database and a query id, of which 0 matches all.
func resetStatements(r reader, args arguments) any {
	for _, c := range r.catalogs() {
		if role := c.Role(r.frame.User); role != nil && !role.Superuser {
			fail.With(plan.InsufficientPrivilege, "must be a superuser to reset the statistics of statements")
		}
	}
	filter := monitor.Key{Database: args.oid(1), ID: args[2].Int()}
	if oid := args.oid(0); oid != 0 {
		roles := r.roles()
		i := slices.IndexFunc(roles, func(role *catalog.Role) bool { return role.OID == oid })
		if i < 0 {
			return ""
		}
		filter.User = roles[i].Name
	}
	r.frame.Env.Cluster().ResetStatements(filter)
	return ""
}
