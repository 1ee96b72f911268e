package builtin

import (
	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	lsn, numeric := types.LSN, types.Numeric
	operators.add("-", numeric, lsnDistance, lsn, lsn)
	functions.add("pg_wal_lsn_diff", numeric, lsnDistance, lsn, lsn)
	operators.add("+", lsn, func(_ Env, v, n value) (value, error) { return moveLSN(v, n.Numeric()) }, lsn, numeric)
	operators.add("+", lsn, func(_ Env, n, v value) (value, error) { return moveLSN(v, n.Numeric()) }, numeric, lsn)
	operators.add("-", lsn, func(_ Env, v, n value) (value, error) { return moveLSN(v, new(apd.Decimal).Neg(n.Numeric())) }, lsn, numeric)
}

func lsnDistance(a, b value) value {
	x, y := a.LSN(), b.LSN()
	d := &apd.Decimal{Negative: x < y}
	d.Coeff.SetUint64(max(x, y) - min(x, y))
	return types.NewNumeric(d)
}

func moveLSN(v value, by *apd.Decimal) (value, error) {
	if by.Form != apd.Finite {
		return null, pgerr.New(pgerr.NotSupported, "cannot convert NaN or infinity to pg_lsn")
	}
	var sum apd.Decimal
	sum.Coeff.SetUint64(v.LSN())
	_, err := apd.BaseContext.Add(&sum, &sum, by)
	if err == nil {
		_, err = apd.BaseContext.RoundToIntegralValue(&sum, &sum)
	}
	if err != nil || sum.Sign() < 0 || !sum.Coeff.IsUint64() {
		return null, pgerr.New(codeBadParameter, "pg_lsn out of range")
	}
	return types.NewLSN(sum.Coeff.Uint64()), nil
}
