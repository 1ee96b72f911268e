package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/cluster"
	"tidewater/internal/keys"
)

// harm changes the content of the store's table files under it.
func (r *rig) harm(change func(data []byte) []byte) {
	names, err := r.fs.List("store")
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			f, openErr := r.fs.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
			if openErr != nil {
				r.t.Fatal(openErr)
			}
			data, readErr := io.ReadAll(f)
			_, writeErr := f.WriteAt(change(data), 0)
			err = errors.Join(err, readErr, writeErr, f.Close())
		}
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

// quietRig waits for the census. One that began late would read the files that the test is about to
// damage, and the sound blocks would stay in the cache.
func quietRig(t *testing.T) *rig {
	r := newRig(t)
	r.damaged = true
	<-r.writer.engine.(*pebbleEngine).census.ended
	return r
}

func filledRig(t *testing.T) *rig {
	r := quietRig(t)
	var writes []keys.Write
	for n := range 40 {
		writes = append(writes, keys.Write{Key: testKey(n), Value: bytes.Repeat([]byte{byte(n)}, 3000)})
	}
	r.commit(time.Second, &cluster.View{}, writes...)
	r.flush()
	return r
}

func (r *rig) flush() {
	r.FlushSoon()
	r.env.Settle()
	r.Tend(&cluster.View{})
	r.env.Settle()
}

// expectEmptied follows a store from the damage until it is empty, while commits go on.
func (r *rig) expectEmptied() {
	r.t.Helper()
	before := r.Frontier()
	r.commitAny()
	r.FlushSoon() // This layer is still on its way when the store is given up.
	if !r.Mend() {
		r.t.Fatal("the store was not given up")
	}
	for range 3 {
		at := r.commitAny()
		if status := r.Status(); !status.Complete.Union(status.Durable).Empty() || status.Frontier != at {
			r.t.Fatalf("a store that was given up reports %+v at %d", status, at)
		}
		for n := range 40 {
			r.expect(testKey(n), at, NotHere)
			if _, refusal := r.Get(testKey(n), before); refusal == Answered {
				r.t.Fatal("a store that was given up still has an old snapshot")
			}
		}
		r.env.Settle()
		r.Mend()
	}
	if _, err := r.fs.Stat("store.damaged"); err != nil || !r.Sound() {
		r.t.Fatalf("the store has not been set aside and renewed: %v", err)
	}
	r.Hold(keys.All)
	r.env.Settle()
	r.expect(testKey(1), r.commitAny(), NotHere)
	r.env.Settle()
	r.boot(r.fs.CrashClone(vfs.CrashCloneCfg{}))
	if !r.Status().Complete.Empty() || r.Frontier() <= before {
		r.t.Fatalf("after a power loss the new store reports %+v", r.Status())
	}
}

// Wherever a file is damaged under a running store, each read is right or refused.
func TestDamageIsNeverServed(t *testing.T) {
	const places = 40
	met := 0
	for place := range places {
		r := filledRig(t)
		r.harm(func(data []byte) []byte {
			// Half the places are in the file's tail, with its index, its filter and its footer.
			at := len(data) * place / (places / 2)
			if place >= places/2 {
				at = len(data) - 1 - (place-places/2)*70
			}
			data[at] ^= 0x10
			return data
		})
		at := r.Frontier()
		var page Page
		if place%2 == 0 {
			page, _ = r.Scan(&Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 100}, at)
			if len(page.Rows) != 40 && !r.failed() {
				t.Fatalf("a scan found %d rows of 40", len(page.Rows))
			}
		}
		for n := range 40 {
			if row, refusal := r.Get(testKey(n), at); refusal == Answered {
				page.Rows = append(page.Rows, row)
			}
		}
		for _, row := range page.Rows {
			if !bytes.Equal(row.Value, r.states[at][string(row.Key)].Value) {
				t.Fatalf("with damage at place %d, %x reads wrongly", place, row.Key)
			}
		}
		if r.failed() {
			met++
			r.expectEmptied()
		}
	}
	if met < places/2 {
		t.Errorf("reads met only %d of %d damaged places", met, places)
	}
}

func TestDamageThatOnlyACompactionMeets(t *testing.T) {
	r := filledRig(t)
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	engine := r.writer.engine
	for round, began := 0, time.Now(); engine.Damage() == nil; round++ {
		if round < 20 {
			batch := engine.NewBatch()
			batch.Set(checkpointKey, r.written.encode())
			batch.Set(fmt.Append(nil, "\xff\xff", round), nil)
			if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
				t.Fatal(err)
			}
		} else if time.Sleep(time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal("no compaction has met the damage")
		}
	}
	r.expectEmptied()
}

// Pebble's own check of this block would take a minute, so the test asks whose check it was.
func TestDamageToALargeBlockIsFoundAtOnce(t *testing.T) {
	r, wide := quietRig(t), bytes.Repeat([]byte("wide"), 1<<20)
	for n := range 2 {
		r.commit(time.Second, &cluster.View{}, keys.Write{Key: testKey(n), Value: wide})
	}
	r.flush()
	if row := r.expect(testKey(0), r.Frontier(), Answered); !bytes.Equal(row.Value, wide) {
		t.Fatal("a large block that is sound reads wrongly")
	}
	r.harm(func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("wide"), []byte("WIDE")) })
	r.expect(testKey(1), r.Frontier(), NotHere)
	if err := *r.damage.Load(); !strings.Contains(err.Error(), "fail their checksum") || r.writer.engine.Damage() == nil {
		t.Errorf("the read failed with %v, and the engine reports %v", err, r.writer.engine.Damage())
	}
	r.expectEmptied()
}
