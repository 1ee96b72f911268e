package types

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Horizon is a pg_snapshot. The transactions whose ids are below Min have ended, and so have those below Max that are not Running.
type Horizon struct {
	Min, Max int64
	// Running is in order.
	Running []int64
}

func (t Type) isSnapshot() bool { return t == Snapshot || t == TxidSnapshot }

// Value returns the pg_snapshot.
func (h Horizon) Value() Value {
	text := fmt.Appendf(nil, "%d:%d:", h.Min, h.Max)
	for _, id := range slices.Compact(h.Running) {
		text = append(strconv.AppendInt(text, id, 10), ',')
	}
	return NewText(strings.TrimSuffix(string(text), ","))
}

// Snapshot returns a pg_snapshot.
func (v Value) Snapshot() Horizon {
	h, _ := readHorizon(v.Text())
	return h
}

func readHorizon(s string) (h Horizon, ok bool) {
	parts := strings.SplitN(s, ":", 4)
	if ok = len(parts) == 3; !ok {
		return h, false
	}
	number := func(digits string) int64 {
		n, err := strconv.ParseInt(digits, 10, 64)
		ok = ok && err == nil
		return n
	}
	h.Min, h.Max = number(parts[0]), number(parts[1])
	for rest := parts[2]; rest != ""; {
		var digits string
		digits, rest, _ = strings.Cut(rest, ",")
		h.Running = append(h.Running, number(digits))
	}
	return h, ok && h.isValid()
}

func (h Horizon) isValid() bool {
	outside := func(id int64) bool { return id < h.Min || id >= h.Max }
	return 0 < h.Min && h.Min <= h.Max && slices.IsSorted(h.Running) && !slices.ContainsFunc(h.Running, outside)
}

func parseSnapshot(s string) (Value, error) {
	h, ok := readHorizon(s)
	if !ok {
		return Null, badText(Snapshot, s)
	}
	return h.Value(), nil
}

func (h Horizon) appendBinary(dst []byte) []byte {
	dst = network.AppendUint32(dst, uint32(len(h.Running)))
	for _, id := range append([]int64{h.Min, h.Max}, h.Running...) {
		dst = network.AppendUint64(dst, uint64(id))
	}
	return dst
}

func parseSnapshotBinary(t Type, b []byte) (Value, error) {
	if len(b) < 4 || len(b) != 4+8*(2+int(network.Uint32(b))) {
		return Null, badBinary(t)
	}
	var ids []int64
	for id := range slices.Chunk(b[4:], 8) {
		ids = append(ids, int64(network.Uint64(id)))
	}
	if h := (Horizon{ids[0], ids[1], ids[2:]}); h.isValid() {
		return h.Value(), nil
	}
	return Null, badBinary(t)
}
