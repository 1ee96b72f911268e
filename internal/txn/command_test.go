package txn

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// A read as of a command must show the rows as they were when it was taken, whatever has been written or rolled back since.
func TestCommandsAgainstCopiesOfAMap(t *testing.T) {
	type command struct {
		number Command
		rows   rows
	}
	var a attempt
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		snapshot, width := rows{}, 1+r.IntN(testKeys)
		for range width / 2 {
			snapshot[r.IntN(width)] = "old"
		}
		a.reset(&accepted{source: snapshot, attempt: &a, allowed: math.MaxInt})
		model, commands := maps.Clone(snapshot), []command{{a.Command(), snapshot}}
		// log has the key of each write that stands, and seen how many there were at each command.
		log, seen := []int{}, []int{0}
		saved, point, savedCommands, savedLog := maps.Clone(model), a.Savepoint(), 1, 0
		for step := range 5 + r.IntN(400) {
			n, value, c := r.IntN(width), fmt.Sprint(step), r.IntN(len(commands))
			_, present := model[n]
			switch then, choice := commands[c], r.IntN(40); {
			case choice < 8:
				if got, _ := a.GetColumns(testKey(n), Plain, nil, then.number); !bytes.Equal(got, then.rows.Get(testKey(n))) {
					t.Fatalf("seed %d: key %d was %q, want %q", seed, n, got, then.rows[n])
				}
				if got := a.WrittenSince(testKey(n), then.number); got != slices.Contains(log[seen[c]:], n) {
					t.Fatalf("seed %d: WrittenSince of key %d is %v", seed, n, got)
				}
			case choice < 12:
				checkScan(t, &a, then.rows, then.number, r)
			case choice < 20:
				commands, seen = append(commands, command{a.Command(), maps.Clone(model)}), append(seen, len(log))
			case choice == 20:
				saved, point, savedCommands, savedLog = maps.Clone(model), a.Savepoint(), len(commands), len(log)
			case choice == 21: // A rollback closes the cursors that are younger than its savepoint.
				a.RollbackTo(point)
				model, commands, seen, log = maps.Clone(saved), commands[:savedCommands], seen[:savedCommands], log[:savedLog]
			case !present:
				model[n], log, _ = value, append(log, n), a.Write(keys.Insert, testKey(n), []byte(value))
			case choice < 33:
				model[n], log, _ = value, append(log, n), a.Write(keys.Update, testKey(n), []byte(value))
			default:
				delete(model, n)
				log, _ = append(log, n), a.Write(keys.Delete, testKey(n), nil)
			}
		}
	}
}

// If a write hides the snapshot's value from the present, and is then rolled back, an older command has still read that value.
func TestReadOfAnOlderCommandIsChecked(t *testing.T) {
	var a attempt
	a.reset(&accepted{source: rows{1: "old"}, attempt: &a, allowed: math.MaxInt})
	before, point := a.Command(), a.Savepoint()
	a.Put(keys.Update, testKey(1), []byte("new"))
	value, err := a.GetColumns(testKey(1), Plain, nil, before)
	if a.RollbackTo(point); string(value) != "old" || err != nil || !a.rows[0].checked(Serializable) {
		t.Errorf("it read %q with the error %v, and checks the row: %v", value, err, a.rows[0].checked(Serializable))
	}
}

func TestOldestVersionOfAHotRowIsFewSkipsAway(t *testing.T) {
	var b Buffer
	for range 100_000 {
		b.Command()
		b.Put(keys.Update, testKey(0), []byte{1})
	}
	skips := 0
	for link := b.rows[0].older; link != 0; link = b.version(link).skip {
		skips++
	}
	if skips > 20 {
		t.Errorf("it takes %d skips", skips)
	}
}

// A statement may begin a scan for each member of a list. If each passed over its writes so far, it would take quadratic time.
func TestScanDoesNotPassOverWritesOfLaterCommands(t *testing.T) {
	for _, firstScan := range []int{0, testKeys / 2} {
		var b Buffer
		b.Put(keys.Update, testKey(0), []byte{1})
		asOf, span, passed := b.Command(), keys.Span{Table: testKey(0).Table()}, 0
		for n := range testKeys {
			if b.Put(keys.Update, testKey(n), []byte{2}); n >= firstScan && len(b.WritesIn(span, asOf)) != 1 {
				t.Fatalf("after key %d, a scan sees %v", n, b.WritesIn(span, asOf))
			}
		}
		for bucket := range span.Buckets().Each() {
			passed += len(b.shelvedBefore(recent.PartitionOf(bucket, span.Table), asOf))
		}
		if passed != 1 {
			t.Errorf("a scan passes over %d rows, of which it can see one", passed)
		}
	}
}

func TestScanSeesARowThatARollbackBringsBack(t *testing.T) {
	var b Buffer
	for n := range testKeys {
		b.Put(keys.Insert, testKey(n), []byte{1})
	}
	span, point := keys.Span{Table: testKey(0).Table()}, b.Savepoint()
	b.Put(keys.Delete, testKey(0), nil)
	without := len(b.WritesIn(span, Present))
	b.RollbackTo(point)
	if with := len(b.WritesIn(span, b.Command())); without != testKeys-1 || with != testKeys {
		t.Errorf("of %d rows it sees %d, and after the rollback %d", testKeys, without, with)
	}
}
