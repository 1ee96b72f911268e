package system

import (
	"math"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/replication"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// withSlots gives work the statement's transaction, and sees that its errors end the attempt.
func withSlots(f *exec.Frame, work func(tx txn.Tx)) {
	tx := &replication.Watched{Tx: f.Tx}
	if err := fail.Try(func() { work(tx) }); err == tx.Err {
		f.Check(err)
	} else {
		fail.If(err)
	}
}

func slotRows(r reader, emit func(row)) {
	withSlots(r.frame, func(tx txn.Tx) {
		for _, s := range replication.Slots(tx) {
			active := s.Active(tx.Snapshot())
			described := row{
				"slot_name": s.Name, "plugin": replication.Plugin, "slot_type": "logical", "datoid": s.Database, "temporary": s.Temporary,
				"active": active, "active_pid": choose[any](active, int(int32(s.Process)), nil), "two_phase": false,
				"restart_lsn": s.Restart().Value(), "confirmed_flush_lsn": s.Confirmed.Value(), "wal_status": "reserved",
			}
			if d := r.catalog.Database(s.Database); d != nil {
				described["database"] = d.Name
			}
			switch s.Retention(tx) {
			case replication.OutOfReach:
				described["wal_status"] = nil
			case replication.Lost:
				described.with(row{"restart_lsn": nil, "wal_status": "lost"})
			}
			emit(described)
		}
	})
}

func slotFunctions() (all []plan.Native) {
	name, lsn, flag := types.Name, types.LSN, types.Bool
	for _, which := range []string{"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"} {
		current := scalar(which, lsn, func(f *exec.Frame) types.Value {
			position, err := replication.Current(f.Tx)
			f.Check(err)
			return position.Value()
		})
		current.Volatility, current.Local = "volatile", true
		all = append(all, current)
	}
	for _, ofStandby := range []string{"pg_last_wal_receive_lsn", "pg_last_wal_replay_lsn"} {
		all = append(all, scalar(ofStandby, lsn, func(*exec.Frame) types.Value { return types.Null }))
	}
	drop := onSlot("pg_drop_replication_slot", func(r reader, tx txn.Tx, args arguments) {
		replication.FindIdle(tx, args[0].Text()).Drop(tx)
		r.frame.Slots[1] = void
	}, []types.Type{name}, param("", types.Void))
	all = append(all, drop, scalar("txid_current", types.Int8, readersID),
		optional(onSlot("pg_create_logical_replication_slot", createSlot, []types.Type{name, name, flag, flag}, param("slot_name", name), param("lsn", lsn)), "false", "false"),
		onSlot("pg_replication_slot_advance", advanceSlot, []types.Type{name, lsn}, param("slot_name", name), param("end_lsn", lsn)))

	// In PostgreSQL the options are variadic. pgoutput needs two, and has six.
	for options := 2; options <= 6; options++ {
		args := append([]types.Type{name, lsn, types.Int4}, slices.Repeat([]types.Type{types.Text}, 2*options)...)
		for _, verb := range []string{"get", "peek"} {
			n := onSlot("pg_logical_slot_"+verb+"_binary_changes", func(r reader, tx txn.Tx, given arguments) {
				slotChanges(r, tx, given[:len(args)], verb == "get")
			}, args, param("lsn", lsn), param("xid", types.OID), param("data", types.Bytea))
			n.Strict, n.Writes, n.Set = false, verb == "get", true
			all = append(all, n)
		}
	}
	return all
}

// readersID is for the tools that label their first copy of the tables with it. It may not be unique, and so must never be stored.
func readersID(f *exec.Frame) types.Value {
	if !f.Env.ReadOnly() {
		fail.With(pgerr.NotSupported, "txid_current() is supported only in a READ ONLY transaction; see tidewater.next_name and tidewater.last_transaction()")
	}
	return types.NewInt(f.Env.TransactionTime())
}

func onSlot(name string, work func(reader, txn.Tx, arguments), args []types.Type, columns ...catalog.Param) plan.Native {
	n := rowsOf(name, func(r reader, args arguments) {
		fail.If(replication.Authorize(r.frame.Role))
		fail.If(replication.Authorize(r.frame.NewestRole()))
		withSlots(r.frame, func(tx txn.Tx) {
			fail.Must(replication.Current(tx))
			work(r, tx, args)
		})
	}, args, columns...)
	n.Volatility, n.Writes, n.Set = "volatile", true, false
	return n
}

func createSlot(r reader, tx txn.Tx, args arguments) {
	if replication.RefuseTwoPhase(args[3].Bool()); args[2].Bool() {
		fail.With(pgerr.NotSupported, "a temporary slot can be made only on a replication connection, by CREATE_REPLICATION_SLOT")
	}
	s := replication.Slot{Name: args[0].Text(), Database: r.schema.Database.OID}
	s.Create(tx, args[1].Text())
	r.frame.Slots[4], r.frame.Slots[5] = args[0], s.Origin.Value()
}

func (r reader) ownSlot(tx txn.Tx, name types.Value) *replication.Slot {
	s := replication.FindIdle(tx, name.Text())
	s.RequireIn(r.schema.Database.OID)
	return s
}

func advanceSlot(r reader, tx txn.Tx, args arguments) {
	s, to := r.ownSlot(tx, args[0]), replication.LSN(args[1].LSN())
	if to < s.Confirmed {
		fail.With("55000", "cannot advance replication slot to %s, minimum is %s", to, s.Confirmed)
	}
	s.Advance(tx, to)
	r.frame.Slots[2], r.frame.Slots[3] = args[0], s.Confirmed.Value()
}

func slotChanges(r reader, tx txn.Tx, args arguments, consume bool) {
	if args[0].IsNull() || slices.ContainsFunc(args[3:], types.Value.IsNull) {
		fail.With("22004", "the slot's name and the options must not be null")
	}
	var options []replication.Option
	for pair := range slices.Chunk(args[3:], 2) {
		options = append(options, replication.Option{Name: pair[0].Text(), Value: pair[1].Text()})
	}
	s, end, mostRows := r.ownSlot(tx, args[0]), replication.LSN(math.MaxUint64), int64(math.MaxInt64)
	if !args[1].IsNull() && args[1].LSN() != 0 {
		end = replication.LSN(args[1].LSN())
	}
	if !args[2].IsNull() && args[2].Int() != 0 {
		mostRows = args[2].Int()
	}
	d := replication.NewDecoder(s, replication.OptionsOf(options), r.frame.Env.Zone(), nil)
	messages := d.Decode(r.frame, r.schema, end, mostRows)
	r.frame.Stream = func(yield func([]types.Value) bool) {
		for m := range messages {
			if r.frame.Spend(len(m.Data)); !yield([]types.Value{m.LSN.Value(), valueOf(m.XID), types.NewBytes(string(m.Data))}) {
				return
			}
		}
	}
	if consume {
		s.Advance(tx, min(d.Position, end))
	}
}
