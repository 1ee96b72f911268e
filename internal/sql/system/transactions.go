package system

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// transactionFunctions are those by which an outbox knows its transactions, or does without a table.
func transactionFunctions() (all []plan.Native) {
	add := func(n plan.Native, local bool) {
		n.Local, n.OfFormat11 = local, true
		all = append(all, n)
	}
	for name, result := range map[string]types.Type{"pg_current_xact_id": types.XID8, "txid_current": types.Int8} {
		add(volatile(scalar(name, result, func(f *exec.Frame) types.Value { return transactionID(f, true) })), true)
		all[len(all)-1].OfFormat11 = result == types.XID8
		add(volatile(scalar(name+"_if_assigned", result, func(f *exec.Frame) types.Value { return transactionID(f, false) })), true)
	}
	add(scalar("pg_current_snapshot", types.Snapshot, currentSnapshot), true)
	add(scalar("txid_current_snapshot", types.TxidSnapshot, currentSnapshot), true)
	for _, content := range []types.Type{types.Text, types.Bytea} {
		emit := volatile(scalar("pg_logical_emit_message", types.LSN, emitMessage, types.Bool, types.Text, content))
		emit.Writes = true
		add(emit, false)
	}
	return all
}

func transactionID(f *exec.Frame, assign bool) types.Value {
	switch {
	case f.Env.ReadOnly() && assign: // It can store no id, and so need hold back no reader. Tools label their first copy of the tables with this.
		return types.NewInt(f.Env.TransactionTime())
	case f.Catalog.Format < wire.Format11:
		fail.Unsupported("the id of a transaction that may write, before the upgrade is finalized,")
	}
	id := fail.Must(f.Env.TransactionID(assign))
	if id == 0 && hasWritten(f) { // PostgreSQL gives a transaction its id with its first write.
		id = fail.Must(f.Env.TransactionID(true))
	}
	if id == 0 {
		return types.Null
	}
	return types.NewInt(id)
}

func hasWritten(f *exec.Frame) bool {
	return f.Tx.HasWritten(keys.SchemaTable) || slices.ContainsFunc(f.Catalog.Tables, func(t *catalog.Table) bool {
		f.Tick()
		return f.Tx.HasWritten(t.ID)
	})
}

func currentSnapshot(f *exec.Frame) types.Value {
	running, abandoned, err := advisory.Running(f.Tx, f.Env.Scope().Database)
	f.Check(err)
	for _, name := range abandoned { // A later snapshot will be without it.
		f.Lock(advisory.Claim{Name: name, Mode: advisory.Exclusive}, exec.ForTransaction, false)
	}
	next := int64(f.Tx.Snapshot()) + 1
	return types.Horizon{Min: slices.Min(append(running, next)), Max: next, Running: running}.Value()
}

// emitMessage returns the position at which its transaction began. The message has its own only once that commits.
func emitMessage(f *exec.Frame) types.Value {
	m := keys.Message{Database: f.Env.Scope().Database, Transactional: f.Slots[0].Bool(), Prefix: f.Slots[1].Text(), Content: f.Slots[2].Text()}
	if f.RefuseInReadOnly("pg_logical_emit_message()"); !m.Transactional && f.Env.InBlock() {
		fail.Unsupported("a message that is not transactional, inside a transaction block,")
	}
	f.Emit(m)
	return types.NewLSN(uint64(f.Env.TransactionTime()))
}
