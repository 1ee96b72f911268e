package system

import (
	"cmp"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// hiddenQuery stands for the text of another role's statement.
const hiddenQuery = "<insufficient privilege>"

// asked returns what other nodes have answered. Its errors are cancellations, or say that this node is cut off.
func asked[T any](r reader, ask func(*monitor.Reader) (T, error)) T {
	answer, err := ask(r.frame.Env.Cluster())
	r.frame.Check(err)
	return answer
}

// seesQueriesOf goes by the newest catalog that the transaction knows too, so that a REVOKE counts at once.
func (r reader) seesQueriesOf(user string, oid uint32) bool {
	user = r.unlessDropped(user, oid)
	newer := r.frame.Newer
	return r.catalog.Owns(r.frame.Role, user) && (newer == nil || newer.Owns(newer.Role(r.frame.User), user))
}

// unlessDropped leaves what a role has left behind to superusers, and not to the next role of its name.
func (r reader) unlessDropped(user string, oid uint32) string {
	return choose(oid == 0 || oid == r.roleOID(user), user, "")
}

func activityRows(r reader, emit func(row)) {
	all := asked(r, (*monitor.Reader).Connections)
	began := func(age time.Duration) any { return choose[any](age == 0, nil, instant(all.At.Add(-age))) }
	for i := range all.List {
		c := &all.List[i]
		described := row{
			"pid": c.ID, "datid": c.Database, "usename": c.User, "usesysid": cmp.Or(c.UserOID, r.roleOID(c.User)), "application_name": c.Application,
			"node": orNull(string(c.Node)), "query": hiddenQuery,
		}
		if d := r.catalog.Database(c.Database); d != nil {
			described["datname"] = d.Name
		}
		if r.seesQueriesOf(c.User, c.UserOID) {
			kind, event := c.Wait.Event()
			described.with(row{
				"state": c.State.String(), "backend_type": "client backend", "wait_event_type": orNull(kind), "wait_event": orNull(event),
				"query": c.Query, "query_id": choose[any](c.QueryID == 0, nil, c.QueryID), "query_start": began(c.QueryAge),
				"backend_start": began(c.ConnectionAge), "xact_start": began(c.TransactionAge), "state_change": began(c.StateAge),
			})
			if c.Address.IsValid() {
				described.with(row{"client_addr": hostOf(c.Address), "client_port": int(c.Address.Port())})
			}
		}
		emit(described)
	}
}

func instant(t time.Time) types.Value { return types.NewTimestamp(t.UnixMicro() + types.UnixEpoch) }

func volatile(n plan.Native) plan.Native {
	n.Volatility = "volatile"
	return n
}

func activityFunctions() []plan.Native {
	signal := func(name string, send func(exec.Backend)) plan.Native {
		return volatile(lookup(name, types.Bool, func(r reader, args arguments) any {
			b, found := r.frame.Env.Backend(args.oid(0))
			if !found {
				r.frame.Env.Notice("WARNING", pgerr.New("01000", "PID %d is not a PostgreSQL backend process", args[0].Int()))
				return false
			}
			r.requireMaySignal(r.unlessDropped(b.User, b.UserOID))
			send(b)
			// If the target is this connection, its statement ends here.
			r.frame.Check(r.frame.Tx.Step(int(time.Millisecond / txn.StepWork)))
			return true
		}, types.Int4))
	}
	return []plan.Native{
		signal("pg_cancel_backend", func(b exec.Backend) { b.Cancel() }),
		signal("pg_terminate_backend", func(b exec.Backend) { b.Terminate() }),
		volatile(lookup("pg_blocking_pids", fail.Must(types.ArrayOf(types.Int4)), blockingPIDs, types.Int4)),
		volatile(lookup("pg_stat_clear_snapshot", types.Void, func(r reader, _ arguments) any {
			r.frame.Env.Cluster().Forget()
			return ""
		})),
		volatile(optional(lookup("pg_stat_statements_reset", types.Void, resetStatements, types.OID, types.OID, types.Int8), "0", "0", "0")),
	}
}

// catalogs returns the transaction's own, and the newest that it knows.
func (r reader) catalogs() []*catalog.Catalog {
	return []*catalog.Catalog{r.catalog, cmp.Or(r.frame.Newer, r.catalog)}
}

// requireMaySignal takes a user who is no role for a superuser.
func (r reader) requireMaySignal(user string) {
	for _, c := range r.catalogs() {
		sender, target := c.Role(r.frame.User), c.Role(user)
		switch {
		case sender == nil || sender.Superuser:
		case target == nil || target.Superuser:
			fail.With(plan.InsufficientPrivilege, "must be a superuser to signal a superuser's connection")
		case !c.Owns(sender, user):
			fail.With(plan.InsufficientPrivilege, "must be a member of the role whose connection is being signalled")
		}
	}
}

func cursorRows(r reader, emit func(row)) {
	for _, c := range r.frame.Env.Cursors() {
		emit(row{"name": c.Name, "statement": c.Query, "is_holdable": c.Held, "is_binary": false, "is_scrollable": false})
	}
}
