package builtin

import (
	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/sql/types"
)

func init() {
	operators.add("-", types.Numeric, lsnDistance, types.LSN, types.LSN)
	functions.add("pg_wal_lsn_diff", types.Numeric, lsnDistance, types.LSN, types.LSN)
}

func lsnDistance(a, b value) value {
	x, y := a.LSN(), b.LSN()
	d := &apd.Decimal{Negative: x < y}
	d.Coeff.SetUint64(max(x, y) - min(x, y))
	return types.NewNumeric(d)
}
