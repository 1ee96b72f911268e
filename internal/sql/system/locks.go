package system

import (
	"strconv"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/monitor"
)

var lockModes = [...]string{
	advisory.AccessShare: "AccessShareLock", advisory.RowShare: "RowShareLock", advisory.RowExclusive: "RowExclusiveLock",
	advisory.ShareUpdateExclusive: "ShareUpdateExclusiveLock", advisory.Share: "ShareLock", advisory.ShareRowExclusive: "ShareRowExclusiveLock",
	advisory.Exclusive: "ExclusiveLock", advisory.AccessExclusive: "AccessExclusiveLock",
}

func lockRows(r reader, emit func(row)) {
	all, relations := asked(r, (*monitor.Reader).Connections), map[keys.Table]uint32{}
	for _, t := range r.catalog.Tables {
		for _, id := range t.IDs() {
			relations[id] = t.OID
		}
	}
	for i := range all.List {
		c := &all.List[i]
		lock := func(mode advisory.Mode, granted bool, waited time.Duration) row {
			return row{
				"database": c.Database, "pid": c.ID, "virtualtransaction": strconv.Itoa(int(c.ID)) + "/0", "mode": lockModes[mode],
				"granted": granted, "fastpath": false, "waitstart": choose[any](granted, nil, instant(all.At.Add(-waited))),
			}
		}
		for _, claim := range c.Claims {
			emit(lock(claim.Mode, claim.Waited == 0, claim.Waited).with(lockTarget(claim.Name)))
		}
		// As in PostgreSQL, rows that are held show only as a lock on their table.
		for _, l := range c.RowLocks {
			described := lock(advisory.RowShare, l.Granted, l.Waited).with(row{"locktype": "relation"})
			if !l.Granted {
				described.with(row{"locktype": "tuple", "mode": lockModes[choose(l.Exclusive, advisory.Exclusive, advisory.Share)]})
			}
			if oid, known := relations[l.Table]; known {
				described["relation"] = oid
			}
			emit(described)
		}
	}
}

func lockTarget(name advisory.Name) row {
	switch name.Space {
	case advisory.Relation:
		return row{"locktype": "relation", "relation": uint32(name.ID)}
	case advisory.Transaction:
		return row{"locktype": "transactionid"}
	case advisory.Origin:
		return row{"locktype": "object", "classid": pgReplicationOrigin, "objid": uint32(name.ID), "objsubid": 0}
	}
	return row{"locktype": "advisory", "classid": uint32(name.ID >> 32), "objid": uint32(name.ID), "objsubid": choose(name.Space == advisory.OneKey, 1, 2)}
}

func blockingPIDs(r reader, args arguments) any {
	return asked(r, (*monitor.Reader).Connections).Blockers(args.oid(0))
}
