package rowtable

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Fill offers the table what a key had at a timestamp, because somebody wants it. The table takes that only
// if it can tell that the key has not been written since.
func (t *Table) Fill(key keys.Key, value []byte, at clock.Timestamp) {
	if at >= t.horizon {
		t.FillNewest(key, value, at)
	}
}

// FillNewest is Fill for a caller who knows that the key has not been written since.
func (t *Table) FillNewest(key keys.Key, value []byte, at clock.Timestamp) {
	t.fill(queueFor(value), key.Hash(), recent.Row{Key: key, Version: at, Value: value})
}

func queueFor(wanted []byte) queueID {
	if wanted == nil {
		return written // Most keys that are found absent are about to be inserted.
	}
	return used
}

// FillAll is Fill for many rows. It returns those that are left once the horizon is above the timestamp.
func (t *Table) FillAll(rows []recent.Row, at clock.Timestamp) (left []recent.Row) {
	var room [warmAtOnce]uint64
	for len(rows) > 0 && at >= t.horizon {
		for _, hash := range t.hashSome(rows, &room) {
			if at < t.horizon {
				break
			}
			row, to := &rows[0], queueFor(rows[0].Value)
			if rows = rows[1:]; !t.fillQuickly(to, hash, row, at) {
				t.fill(to, hash, recent.Row{Key: row.Key, Version: at, Value: row.Value})
			}
		}
	}
	return rows
}

// Preload is Fill for rows that nobody wants yet. It evicts nothing, and reports whether there is room for more.
func (t *Table) Preload(rows []recent.Row, at clock.Timestamp) bool {
	var room [warmAtOnce]uint64
	goesOn, most := at >= t.horizon && t.HasRoom(), t.index.limit-t.keptForWritten()
	for goesOn && len(rows) > 0 {
		for _, hash := range t.hashSome(rows, &room) {
			row := &rows[0]
			if rows = rows[1:]; !t.fillQuickly(spare, hash, row, at) {
				t.fill(spare, hash, recent.Row{Key: row.Key, Version: at, Value: row.Value})
				goesOn = at >= t.horizon && t.HasRoom()
			}
			if goesOn = goesOn && t.index.count < most; !goesOn {
				break
			}
		}
	}
	return t.HasRoom()
}

// hashSome returns the hashes of the first rows' keys, and takes their slots' cache misses. Few of them have a record.
func (t *Table) hashSome(rows []recent.Row, room *[warmAtOnce]uint64) []uint64 {
	hashes := room[:min(warmAtOnce, len(rows))]
	for i := range hashes {
		hashes[i] = rows[i].Key.Hash()
	}
	t.index.warmToChange(hashes)
	return hashes
}

// fillQuickly is fill for the usual row. It does nothing for any other, and reports false.
func (t *Table) fillQuickly(to queueID, hash uint64, row *recent.Row, at clock.Timestamp) bool {
	if at > t.through || at < t.horizon || !t.insertQuickly(to, hash, row.Key, row.Value, at) {
		return false
	}
	t.filledAt = max(t.filledAt, at)
	return true
}

func (t *Table) fill(to queueID, hash uint64, row recent.Row) {
	if row.Version > t.through {
		return
	}
	if r, _ := t.findToChange(row.Key, hash); r == nil {
		t.filledAt = max(t.filledAt, row.Version)
		t.insert(to, hash, row, 0)
	}
}
