package session

import (
	"encoding/binary"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// largeRow is Row for one that takes long to copy. A copy cannot be interrupted, and if the collector is
// waiting for that, so is the whole node. So it leaves room for each length, and never moves what it has made.
func (r *runner) largeRow(values []types.Value, size int) {
	r.makeRoom(values, size)
	defer r.x.Interruptible(size).End()
	if r.copy != nil {
		out := openWide(append(r.out, byte(recordCopyData)))
		r.out = closeWide(r.copy.AppendRow(out, values, r.x.Env().Zone()), len(out), 0)
		return
	}
	out := openWide(append(r.out, byte(recordRow)))
	start := len(out)
	for i, v := range values {
		if v.IsNull() {
			out = append(out, 0)
		} else {
			out = openWide(out)
			out = closeWide(r.appendValue(out, i, v), len(out), 1)
		}
	}
	r.out = closeWide(out, start, 0)
}

func openWide(dst []byte) []byte { return append(dst, make([]byte, binary.MaxVarintLen32)...) }

// closeWide is closeSized for what follows openWide. A varint may be longer than it need be.
func closeWide(dst []byte, start int, bias uint64) []byte {
	size, varint := uint64(len(dst)-start)+bias, dst[start-binary.MaxVarintLen32:start]
	for i := range varint {
		varint[i], size = byte(size)|0x80, size>>7
	}
	varint[len(varint)-1] &^= 0x80
	return dst
}

// makeRoom claims the memory for a large row before any of it is made, since a row may name one large value
// many times.
func (r *runner) makeRoom(values []types.Value, size int) {
	length := size // which spares going through all of a row that is far too large
	if size <= maxRow {
		r.x.Spend(resultWork * size)
		length = 1 + binary.MaxVarintLen32
		for _, v := range values {
			length += binary.MaxVarintLen32 + v.MaxTextLen()
		}
	}
	if length > maxRow {
		fail.With(pgerr.LimitExceeded, "a row of the result could take %d MiB, and the limit is %d; select fewer or shorter columns", length>>20, maxRow>>20)
	}
	if r.spill == nil && size > 4*maxAnswer {
		fail.Raise(errAnswerTooLarge)
	}
	// COPY makes each value aside, and may double it by quoting.
	if r.copy != nil {
		r.x.Passing(3 * length)
	} else {
		r.x.Passing(length)
	}
	if len(r.out)+length > cap(r.out) {
		// Unlike append, make lets the collector stop it while it clears the memory.
		r.out = append(make([]byte, 0, len(r.out)+len(r.out)/4+length), r.out...)
	}
}
