package system

import (
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/replication"
	"tidewater/internal/sql/types"
)

const pgReplicationOrigin = 6000

// originClaim is held by the connection that has set an origin up. Origins are of no one database.
func originClaim(id uint32) advisory.Claim {
	return advisory.Claim{Name: advisory.Name{Space: advisory.Origin, ID: int64(id)}, Mode: advisory.Exclusive}
}

func originRows(r reader, emit func(row)) {
	for _, o := range replication.Origins(r.frame.Run) {
		emit(row{"roident": o.ID, "roname": o.Name})
	}
}

func originStatusRows(r reader, emit func(row)) {
	requireSuperuser(r.frame, "view pg_replication_origin_status")
	for _, listed := range replication.Origins(r.frame.Run) {
		if o := replication.LoadOrigin(r.frame.Run, listed.ID); o.Remote != 0 {
			emit(row{"local_id": o.ID, "external_id": o.Name, "remote_lsn": o.Remote.Value()})
		}
	}
}

func requireSuperuser(f *exec.Frame, object string) {
	if now := f.NewestRole(); f.Role != nil || now != nil && !now.Superuser {
		fail.With(plan.InsufficientPrivilege, "permission denied for %s", object)
	}
}

func originFunctions() (all []plan.Native) {
	const reads, writes = false, true
	add := func(name string, writes bool, result types.Type, work func(f *exec.Frame) any, args ...types.Type) {
		name = "pg_replication_origin_" + name
		n := volatile(scalar(name, result, func(f *exec.Frame) types.Value {
			requireSuperuser(f, "function "+name)
			return valueOf(work(f))
		}, args...))
		n.Local, n.Writes, n.Locks, n.OfFormat11 = true, writes, writes, true
		all = append(all, n)
	}
	text, lsn := types.Text, types.LSN
	add("create", writes, types.OID, func(f *exec.Frame) any { return replication.CreateOrigin(f.Run, f.Slots[0].Text()) }, text)
	add("drop", writes, types.Void, func(f *exec.Frame) any {
		replication.DropOrigin(f.Run, idleOrigin(f, exec.ForTransaction))
		return void
	}, text)
	add("oid", reads, types.OID, func(f *exec.Frame) any {
		id := replication.Origins(f.Run).ID(f.Slots[0].Text())
		return choose[any](id == 0, nil, id)
	}, text)
	add("advance", writes, types.Void, func(f *exec.Frame) any {
		replication.LoadOrigin(f.Run, idleOrigin(f, exec.ForTransaction)).MoveTo(f.Run, replication.LSN(f.Slots[1].LSN()))
		return void
	}, text, lsn)
	add("progress", reads, lsn, func(f *exec.Frame) any { return originProgress(f, replication.RequireOrigin(f.Run, f.Slots[0].Text())) }, text, types.Bool)

	add("session_setup", writes, types.Void, func(f *exec.Frame) any {
		if replication.RequireOrigin(f.Run, f.Slots[0].Text()); f.Env.Origin() != 0 {
			fail.With("55000", "cannot setup replication origin when one is already setup")
		}
		idleOrigin(f, exec.ForSession)
		return void
	}, text)
	add("session_reset", reads, types.Void, func(f *exec.Frame) any {
		f.Env.Unlock(originClaim(ownOrigin(f)))
		return void
	})
	add("session_is_setup", reads, types.Bool, func(f *exec.Frame) any { return f.Env.Origin() != 0 })
	add("session_progress", reads, lsn, func(f *exec.Frame) any { return originProgress(f, ownOrigin(f)) }, types.Bool)
	add("xact_setup", writes, types.Void, func(f *exec.Frame) any {
		o := replication.LoadOrigin(f.Run, ownOrigin(f))
		o.MoveTo(f.Run, max(o.Remote, replication.LSN(f.Slots[0].LSN())))
		return void
	}, lsn, types.Timestamptz)
	return all
}

// idleOrigin returns the id of the origin that the first argument names, and keeps all other connections from it.
func idleOrigin(f *exec.Frame, lifetime exec.Lifetime) uint32 {
	name := f.Slots[0].Text()
	id := replication.RequireOrigin(f.Run, name)
	if int64(id) == f.Env.Origin() || !f.Lock(originClaim(id), lifetime, false) {
		fail.With("55006", "replication origin %q is already active", name)
	}
	return id
}

func ownOrigin(f *exec.Frame) uint32 {
	id := f.Env.Origin()
	if id == 0 {
		fail.With("55000", "no replication origin is configured")
	}
	return uint32(id)
}

func originProgress(f *exec.Frame, id uint32) any {
	remote := replication.LoadOrigin(f.Run, id).Remote
	return choose[any](remote == 0, nil, remote.Value())
}
