package txn

import (
	"math"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/poison"
)

// spoil poisons a call that its session has had back. Only its verdict, and whether it had a program, may still be asked.
func (call *submitCall) spoil() {
	for i := range call.Accesses {
		call.Accesses[i] = adjudicator.Access{Key: poison.Junk(), Op: poison.Byte, New: poison.Junk()}
	}
	poison.Bytes(call.Program)
	poison.Bytes(call.arguments)
	call.ID, call.parker = math.MaxUint64, nil
}
