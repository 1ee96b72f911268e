package changefeed

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/exec"
)

// A table with heirs is sent as its deletions, its steps in their order, its other updates, and its insertions. See keys.Step.
// Only rows that were there throughout have their steps sent. So at each step, the subscriber's unique values are some of those that
// the transaction itself had then, and its indexes take them.

// steps follows the rows that have any, in one commit's tables with heirs.
type steps struct {
	tables map[keys.Table]bool
	rows   map[rowID]steppedRow
	sent   stash
	// pending is the last step that was read, of which more parts may follow.
	pending keys.Write
}

// rowID takes less room than a key.
type rowID [16]byte

func idOf(key keys.Key) rowID {
	sum := sha256.Sum256(key)
	return rowID(sum[:])
}

type steppedRow struct {
	state rowState
	// value is what the subscriber has by now, or empty if that is the row from before the commit.
	value extent
}

type rowState uint8

const (
	// An unsent row's steps are of no use, unless its net change turns out to be an update.
	unsent rowState = iota
	awaited
	// A reborn row was deleted and inserted anew, and is sent so.
	reborn
)

func isStep(w keys.Write) bool {
	if w.Key.Table() != keys.OldRowTable {
		return false
	}
	logged, _, _ := w.Key.OldPart()
	_, is := logged.SteppedRow()
	return is
}

// stepPart takes a write that isStep.
func stepPart(w keys.Write) (row keys.Key, n int, part []byte) {
	logged, n, part := w.Key.OldPart()
	row, _ = logged.SteppedRow()
	return row, n, part
}

// noteSteps follows noteHeirs.
func (k *walk) noteSteps(writes []keys.Write) {
	s := &k.steps
	for _, w := range writes {
		if k.Run.Tick(); !isStep(w) {
			continue
		}
		key, _, part := stepPart(w)
		if k.heirs[key.Table()] == nil {
			continue
		}
		if s.rows == nil {
			s.tables, s.rows = map[keys.Table]bool{}, map[rowID]steppedRow{}
		}
		id := idOf(key)
		row := s.rows[id]
		if len(part) == 0 {
			row.state = reborn
		}
		s.tables[key.Table()], s.rows[id] = true, row
	}
}

// withSteps returns the writes of a whole commit that has heirs, with its steps as updates before them.
func (k *walk) withSteps(writes []keys.Write) []keys.Write {
	k.noteSteps(writes)
	split := k.splitHeirs(writes, true)
	parts := slices.DeleteFunc(slices.Clone(writes), func(w keys.Write) bool { return !isStep(w) })
	slices.SortFunc(parts, func(a, b keys.Write) int { return bytes.Compare(a.Key, b.Key) })
	return append(k.steps.finish(k.steps.updates(parts)), split...)
}

// updates takes the next writes in the order of their keys, and returns the steps to send that are known to be whole.
func (s *steps) updates(writes []keys.Write) (updates []keys.Write) {
	for _, w := range writes {
		if !isStep(w) {
			continue
		}
		key, n, part := stepPart(w)
		if n == 0 {
			updates = s.finish(updates)
			s.pending = keys.Write{Op: keys.Update, Key: slices.Clone(key)}
		}
		s.pending.Value = append(s.pending.Value, part...)
	}
	return updates
}

// finish appends the pending step, if that is one to send.
func (s *steps) finish(updates []keys.Write) []keys.Write {
	if s.pending.Key != nil && s.rows[idOf(s.pending.Key)].state == awaited {
		return append(updates, s.pending)
	}
	return updates
}

// exchange notes that a write is being sent. If its row has steps, it returns the value that the subscriber has so far.
func (s *steps) exchange(run *exec.Run, w keys.Write) (sent []byte) {
	if !s.tables[w.Key.Table()] {
		return nil
	}
	id := idOf(w.Key)
	row := s.rows[id]
	if row.state != awaited {
		return nil
	}
	if sent = s.sent.get(run, row.value); !bytes.Equal(sent, w.Value) {
		s.rows[id] = steppedRow{awaited, s.sent.put(run, w.Value)}
	}
	return sent
}
