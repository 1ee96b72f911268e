package spill

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
)

// model is a Log that goes through all of its records for each question.
type model []modelRecord

type modelRecord struct {
	Record
	undone, forgotten bool
}

func (m model) get(key keys.Key, below uint32) (w keys.Write, seen, touched bool) {
	w.Key = key
	for _, r := range m {
		if bytes.Equal(r.Key, key) {
			if touched = touched || !r.forgotten; !r.undone && r.Command < below {
				w, seen = r.Write, true
			}
		}
	}
	return w, seen, touched
}

// Many keys have their first 16 bytes in common, and some are the beginnings of others.
func randomKey(random *rand.Rand) keys.Key {
	first := append(make([]byte, random.IntN(2)*16), byte(1+random.IntN(6)))
	return append(keys.Append(nil, keys.Table(16+random.IntN(11)), first), make([]byte, random.IntN(3))...)
}

func TestLogAnswersAsAListOfItsRecordsWould(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, command := New(InMemory, 1<<random.IntN(19)), uint32(1)
		var m model
		for step, firstLook := 0, random.IntN(400); step < 600; step++ {
			key, below := randomKey(random), 1+random.Uint32N(2*command)
			switch kind := random.IntN(100); {
			case kind < 70:
				w := keys.Write{Op: keys.Op(random.IntN(4)), Key: key}
				if w.Op == keys.Insert || w.Op == keys.Update {
					w.Value = bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(13)))
				}
				if command += uint32(random.IntN(2)); l.Add(w, command) != nil {
					t.Fatal("a write has failed")
				}
				w.Changed = keys.ColumnMask(random.Uint64() >> random.IntN(65))
				l.SetChanged(w.Changed)
				m = append(m, modelRecord{Record: Record{Write: w, Command: command}})
			case kind < 74:
				from, forgets := max(len(m)-random.IntN(20), 0), kind < 72
				for i := from; i < len(m); i++ {
					m[i].undone, m[i].forgotten = true, m[i].forgotten || forgets
				}
				if l.Undo(from); forgets {
					l.Forget(from)
				}
			case step < firstLook:
			case kind < 95:
				want, seen, touched := m.get(key, below)
				got, found, err := l.Get(key, below)
				if has, _ := l.Has(key); err != nil || found != seen || has != touched || found && !sameWrite(got.Write, want) {
					t.Fatalf("seed %d, step %d: the look-up of %x is wrong (%v)", seed, step, key, err)
				}
			default:
				span := keys.Span{Table: key.Table(), Narrow: kind == 95, Bucket: key.Bucket()}
				span.Start, span.End = key.Columns()[:random.IntN(len(key.Columns()))], randomKey(random).Columns()[:random.IntN(2)]
				if !scanAgrees(l, m, span, random.IntN(2) == 0, below) {
					t.Fatalf("seed %d, step %d: the scan of %v is wrong", seed, step, span)
				}
			}
		}
	}
}

func sameWrite(a, b keys.Write) bool {
	return a.Op == b.Op && a.Changed == b.Changed && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && (a.Value == nil) == (b.Value == nil)
}

func scanAgrees(l *Log, m model, span keys.Span, reverse bool, below uint32) bool {
	var wanted []keys.Key
	for _, r := range m {
		if span.Contains(r.Key) && !r.forgotten {
			wanted = append(wanted, r.Key)
		}
	}
	slices.SortFunc(wanted, func(a, b keys.Key) int { return bytes.Compare(a.Columns(), b.Columns()) })
	if wanted = slices.CompactFunc(wanted, func(a, b keys.Key) bool { return bytes.Equal(a, b) }); reverse {
		slices.Reverse(wanted)
	}
	c := l.Scan(span, reverse, below)
	for _, key := range wanted {
		want, visible, _ := m.get(key, below)
		if got, seen := c.Next(); seen != visible || !sameWrite(got, want) {
			return false
		}
	}
	end, _ := c.Next()
	return end.Key == nil && c.Err() == nil
}

func TestDamagedFileFailsAllThatFollows(t *testing.T) {
	disk := new(memoryFile)
	l, key := New(func() (File, error) { return Checked(disk), nil }, 1), keys.Append(nil, keys.FirstUserTable, []byte{1})
	other := keys.Write{Op: keys.Delete, Key: keys.Append(nil, keys.FirstUserTable, []byte{2})}
	if err := errors.Join(l.Add(keys.Write{Op: keys.Insert, Key: key, Value: []byte("row")}, 1), l.Add(other, 1)); err != nil {
		t.Fatal(err)
	}
	disk.Bytes()[12]++
	if _, _, err := l.Get(key, 2); err == nil || l.Add(other, 1) == nil || l.Scan(keys.Span{Table: key.Table()}, false, 2).Err() == nil {
		t.Error("the damage went unnoticed")
	}
}
