package fused

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	maxRows   = 64
	notListed = -1
	// rowWork is what is counted for each row, and for the instructions around it.
	rowWork = 3 * txn.StepWork
)

// Tx has the rows that the programs of one call have read and written. It gives the same Result as a txn.FlatTx would.
type Tx struct {
	// Frame returns one for a Call. It is slow the first time in each call.
	Frame func() *exec.Frame

	source adjudicator.Source
	// listing is the source, or nil. The call's own keys lie in its list from first to end.
	listing    adjudicator.Listing
	list       *keys.List
	first, end int
	// The rows are numbered from 1 to count. touched has those that it has locked or written, in the order in which it first did.
	count   uint8
	touched []uint8
	// bytes has their keys, and the values that have been written.
	bytes  []byte
	slab   types.Slab
	result adjudicator.Result
	hashes [maxRows]uint64
	rows   [maxRows]row
	// These are the result's.
	writes        []keys.Write
	writtenHashes [maxRows]uint64
	places        [maxRows]keys.Place
}

type row struct {
	// value is the newest, if that is known.
	value []byte
	// update is its last, or nil.
	update *access
	// listed is where the list has its key. If it is notListed, the row has that itself.
	listed int
	key    keys.Key
	rowState
}

type rowState struct {
	wrote          keys.ColumnMask
	op             keys.Op
	lock           txn.ReadMode
	known, touched bool
	// uses counts its reads and writes.
	uses uint16
}

// Begin starts an attempt.
func (t *Tx) Begin(source adjudicator.Source) {
	t.source, t.count, t.touched, t.bytes = source, 0, t.touched[:0], poison.Reuse(t.bytes)
	if t.listing, _ = source.(adjudicator.Listing); t.listing != nil {
		t.list, t.first, t.end = t.listing.Listed()
	} else {
		t.first, t.end = 0, 0
	}
}

// since returns what has been appended to t.bytes from a place on.
func (t *Tx) since(start int) []byte { return t.bytes[start:len(t.bytes):len(t.bytes)] }

// rowOf returns the number of a key's row. It adds the row if need be, and keeps the key, or returns 0 if there is no room.
func (t *Tx) rowOf(key keys.Key) uint8 {
	hash := key.Hash()
	for i := t.count; i > 0; i-- {
		if t.hashes[i%maxRows] == hash && bytes.Equal(t.key(i), key) {
			return i
		}
	}
	if t.count == maxRows-1 || len(key) > maxValue {
		return 0
	}
	t.add(hash, notListed).key = key
	return t.count
}

// addListed is rowOf for a key of the list. It also returns 0 if the Tx may have that row already.
func (t *Tx) addListed(at int) uint8 {
	hash := t.list.Hashes[at]
	for i := t.count; i > 0; i-- {
		if t.hashes[i%maxRows] == hash {
			return 0
		}
	}
	if t.count == maxRows-1 || len(t.list.Keys[at]) > maxValue {
		return 0
	}
	t.add(hash, at)
	return t.count
}

func (t *Tx) add(hash uint64, listed int) *row {
	t.count++
	r := t.row(t.count)
	r.listed, r.rowState, t.hashes[t.count%maxRows] = listed, rowState{}, hash
	return r
}

func (t *Tx) key(number uint8) keys.Key {
	r := t.row(number)
	if r.listed != notListed {
		return t.list.Keys[r.listed]
	}
	return r.key
}

// ledTo returns where the list may have one of the keys to which a row has led, or notListed. The number may be 0.
func (t *Tx) ledTo(number, offset uint8) int {
	if from := t.row(number).listed; number != 0 && from != notListed {
		if at := t.list.Notes[from].Led + int(offset); at < len(t.list.Notes) {
			return at
		}
	}
	return notListed
}

func (t *Tx) row(number uint8) *row { return &t.rows[number%maxRows] }

// get returns a row's newest value.
func (t *Tx) get(number uint8) []byte {
	r := t.row(number)
	if r.uses++; !r.known {
		if r.known = true; r.listed != notListed {
			r.value = t.listing.FindListed(r.listed)
		} else {
			r.value = t.source.Find(r.key, t.hashes[number%maxRows])
		}
	}
	return r.value
}

func (t *Tx) touch(number uint8) *row {
	r := t.row(number)
	if !r.touched {
		r.touched, t.touched = true, append(t.touched, number)
	}
	return r
}

// lock passes over a row that the call has inserted, since nobody else can have that.
func (t *Tx) lock(number uint8, mode txn.ReadMode) {
	if r := t.touch(number); r.op != keys.Insert {
		r.lock = r.lock.Stronger(mode)
	}
}

func (t *Tx) write(number uint8, op keys.Op, value []byte, changed keys.ColumnMask) *row {
	r := t.touch(number)
	if r.op != 0 {
		changed = changed.Union(r.wrote)
	}
	r.op, r.wrote, r.value, r.known, r.update = txn.NetOp(r.op, op), changed, value, true, nil
	r.uses++
	return r
}

// Result ends an attempt whose programs have all finished. It lasts until the next Begin.
func (t *Tx) Result(answer []byte) *adjudicator.Result {
	out := &t.result
	out.Flat, out.Fused, out.Ending, out.Work, out.Answer = true, true, adjudicator.Finished, time.Duration(t.count)*rowWork, answer
	out.Locked, out.Deltas = out.Locked[:0], out.Deltas[:0]
	if len(t.writes) < len(t.touched) {
		t.writes = make([]keys.Write, t.count)
	}
	count := 0
	for _, number := range t.touched {
		r := t.row(number)
		if r.lock != txn.Plain {
			out.Locked = r.lock.AppendLock(out.Locked, t.key(number), r.op)
		}
		if r.op == 0 {
			continue
		}
		if r.uses == 2 && r.update != nil && r.update.delta != nil {
			out.Deltas = append(out.Deltas, adjudicator.Delta{Write: count, Code: r.update.delta})
		}
		w, place := &t.writes[count], keys.Place(0)
		if w.Op, w.Key, w.Value, w.Changed = r.op, t.key(number), r.value, r.wrote; r.listed != notListed {
			place = t.list.Notes[r.listed].Place
		}
		t.writtenHashes[count%maxRows], t.places[count%maxRows] = t.hashes[number%maxRows], place
		count++
	}
	out.Writes, out.Hashes, out.Places = t.writes[:count], t.writtenHashes[:count], t.places[:count]
	return out
}
