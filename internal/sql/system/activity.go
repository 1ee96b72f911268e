package system

import (
	"cmp"
	"time"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// No node knows another's connections, so all of this is about the node that is asked.

func activityRows(r reader, emit func(row)) {
	for _, b := range r.frame.Env.Backends() {
		described := row{"pid": b.ID, "datid": b.Database, "usename": b.User, "usesysid": r.roleOID(b.User), "application_name": b.Application}
		if d := r.catalog.Database(b.Database); d != nil {
			described["datname"] = d.Name
		}
		if r.catalog.Owns(r.frame.Role, b.User) {
			described.with(row{"state": b.State, "backend_type": "client backend", "backend_start": instant(b.Started)})
			if b.Client.IsValid() {
				described.with(row{"client_addr": fail.Must(types.ParseText(types.Inet, b.Client.Addr().Unmap().WithZone("").String(), nil)), "client_port": int(b.Client.Port())})
			}
		}
		emit(described)
	}
}

func instant(t time.Time) types.Value { return types.NewTimestamp(t.UnixMicro() + types.UnixEpoch) }

func activityFunctions() []plan.Native {
	signal := func(name string, send func(exec.Backend)) plan.Native {
		n := lookup(name, types.Bool, func(r reader, args arguments) any {
			b, found := r.frame.Env.Backend(args.oid(0))
			if found {
				r.requireMaySignal(b)
				send(b)
			}
			return found
		}, types.Int4)
		n.Volatility = "volatile"
		return n
	}
	return []plan.Native{
		signal("pg_cancel_backend", func(b exec.Backend) { b.Cancel() }),
		signal("pg_terminate_backend", func(b exec.Backend) { b.Terminate() }),
	}
}

// requireMaySignal goes by the newest catalog that the transaction knows. A user who is no role is a superuser.
func (r reader) requireMaySignal(b exec.Backend) {
	for _, c := range []*catalog.Catalog{r.catalog, cmp.Or(r.frame.Newer, r.catalog)} {
		sender, target := c.Role(r.frame.User), c.Role(b.User)
		switch {
		case sender == nil || sender.Superuser:
		case target == nil || target.Superuser:
			fail.With(plan.InsufficientPrivilege, "must be a superuser to signal a superuser's connection")
		case !c.Owns(sender, b.User):
			fail.With(plan.InsufficientPrivilege, "must be a member of the role whose connection is being signalled")
		}
	}
}

func cursorRows(r reader, emit func(row)) {
	for _, c := range r.frame.Env.Cursors() {
		emit(row{"name": c.Name, "statement": c.Query, "is_holdable": c.Held, "is_binary": false, "is_scrollable": false})
	}
}
