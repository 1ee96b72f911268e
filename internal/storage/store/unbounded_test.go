package store

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/staged"
)

// stepCounter counts how often the iterators of a snapshot move on.
type stepCounter struct {
	Snapshot
	steps int
}

func (c *stepCounter) Iterate(start, end []byte) (Iterator, error) {
	it, err := c.Snapshot.Iterate(start, end)
	return countedSteps{it, &c.steps}, err
}

type countedSteps struct {
	Iterator
	steps *int
}

func (it countedSteps) Next() bool {
	*it.steps++
	return it.Iterator.Next()
}

// Only the last job of a queue waits. The others have been deleted, but for any at its head that have failed.
func TestPollsPassDeletedRowsBehindALiveOneOnlyOnce(t *testing.T) {
	const jobs = 5000
	stepsOfThirdPoll := func(failed int) int {
		r := newRig(t)
		var inserts, deletes []keys.Write
		for n := range jobs {
			key := append(testKey(1), byte(n>>8), byte(n))
			inserts, deletes = append(inserts, keys.Write{Key: key, Value: []byte{1}}), append(deletes, keys.Write{Key: key})
		}
		r.commit(time.Second, &cluster.View{}, inserts...)
		r.commit(time.Second, &cluster.View{}, deletes[failed:jobs-1]...)
		r.flush()
		b := r.open().base
		counter := &stepCounter{Snapshot: b.Snapshot}
		b.Snapshot = counter
		span := keys.Span{Table: testTable, Start: []byte{1}, End: []byte{2}, Narrow: true, Bucket: testKey(1).Bucket()}
		for range 3 {
			counter.steps = 0
			if page, err := scanBase(b, &Scan{Span: span, Buckets: span.Buckets(), Limit: 10}); err != nil || len(page.Rows) != failed+1 {
				t.Fatalf("a poll behind %d failed jobs finds %d rows (%v)", failed, len(page.Rows), err)
			}
		}
		return counter.steps
	}
	if steps := stepsOfThirdPoll(0); steps > jobs/10 {
		t.Fatalf("with no failed job, the third poll takes %d steps", steps)
	}
	var evidence error
	if steps := stepsOfThirdPoll(1); steps > jobs/10 {
		evidence = fmt.Errorf("the third poll takes %d steps for two rows", steps)
	}
	knownbug.Always(t, "polls-behind-a-failed-job-cause-fail-overs", evidence)
}

// The store's replacement is filled through one overlay for each link.
func TestDamagedStoreKeepsNoMoreLinksThanASoundOne(t *testing.T) {
	r := filledRig(t)
	r.harm(func(data []byte) []byte {
		data[len(data)/2] ^= 0x10
		return data
	})
	r.Scan(&Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 100}, r.Frontier())
	if !r.Mend() {
		t.Fatal("the store has not found its damage")
	}
	for n := 0; n < maxLinks+50 && !r.Backlogged(); n++ {
		id := staged.NewID(1, r.Frontier(), 0)
		var b staged.Builder
		b.Add(keys.Write{Op: keys.Update, Key: testKey(1), Value: []byte{byte(n)}})
		key, piece := b.Finish(id)
		for _, w := range []keys.Write{{Op: keys.Insert, Key: key, Value: piece}, (&staged.Link{ID: id, Pieces: 1}).Write()} {
			r.commit(time.Second, &cluster.View{}, w)
			r.flush()
			r.Mend()
		}
	}
	var evidence error
	if links := r.written.links(); links > maxLinks {
		evidence = fmt.Errorf("it has %d links, where a sound store stops at %d", links, maxLinks)
	}
	knownbug.Always(t, "damaged-store-is-never-replaced-beside-large-commits", evidence)
}
