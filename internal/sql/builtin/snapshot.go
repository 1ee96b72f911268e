package builtin

import (
	"slices"

	"tidewater/internal/sql/types"
)

func init() {
	for _, family := range []struct {
		prefix       string
		id, snapshot typ
	}{{"pg_", types.XID8, types.Snapshot}, {"txid_", types.Int8, types.TxidSnapshot}} {
		prefix, id, snapshot := family.prefix, family.id, family.snapshot
		functions.add(prefix+"snapshot_xmin", id, func(v value) value { return types.NewInt(v.Snapshot().Min) }, snapshot)
		functions.add(prefix+"snapshot_xmax", id, func(v value) value { return types.NewInt(v.Snapshot().Max) }, snapshot)
		functions.add(prefix+"snapshot_xip", id, runningIDs, snapshot)
		functions.add(prefix+"visible_in_snapshot", types.Bool, func(id, v value) value {
			h := v.Snapshot()
			return types.NewBool(uint64(id.Int()) < uint64(h.Max) && !slices.Contains(h.Running, id.Int()))
		}, id, snapshot)
	}
}

func runningIDs(_ Env, args []value, emit func(value) error) error {
	for _, id := range args[0].Snapshot().Running {
		if err := emit(types.NewInt(id)); err != nil {
			return err
		}
	}
	return nil
}
