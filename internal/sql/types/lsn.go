package types

import (
	"fmt"
	"strconv"
	"strings"
)

// NewLSN returns a pg_lsn. It is held as its binary format, whose bytes sort as the numbers do.
func NewLSN(n uint64) Value { return NewBytes(string(network.AppendUint64(nil, n))) }

// LSN returns the number of a pg_lsn.
func (v Value) LSN() uint64 { return network.Uint64([]byte(v.Text())) }

func appendLSN(dst []byte, n uint64) []byte { return fmt.Appendf(dst, "%X/%X", n>>32, uint32(n)) }

func parseLSN(s string) (Value, error) {
	first, second, _ := strings.Cut(s, "/")
	high, err := strconv.ParseUint(first, 16, 32)
	low, lowErr := strconv.ParseUint(second, 16, 32)
	if err != nil || lowErr != nil || max(len(first), len(second)) > 8 {
		return Null, badText(LSN, s)
	}
	return NewLSN(high<<32 | low), nil
}
