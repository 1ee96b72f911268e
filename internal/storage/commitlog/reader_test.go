package commitlog

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

func randomCommit(random *rand.Rand) Commit {
	number, coin := func() uint64 { return random.Uint64() >> random.IntN(65) }, func() bool { return random.IntN(2) == 0 }
	c := Commit{
		Format: []wire.Format{0, wire.Format9, wire.Format10, wire.Format11}[random.IntN(4)], Writes: []keys.Write{},
		Timestamp: clock.Timestamp(number()), Start: clock.Timestamp(number()), Commuted: coin(), Wrote: coin(), OnlyName: coin(),
	}
	if coin() {
		c.Origin, c.Request, c.Reruns = cluster.Boot(number()|1), number(), int(number())
		c.Answer = [][]byte{nil, {}, make([]byte, 200)}[random.IntN(3)]
	}
	if c.Format >= wire.Format10 && coin() {
		c.StagedWrites = int(number())
	}
	for range random.IntN(4) {
		w := keys.Write{Op: keys.Insert + keys.Op(random.IntN(3)), Key: keys.Append(nil, keys.Table(number()), []byte("key")), Changed: keys.Whole}
		if w.Op != keys.Delete {
			w.Value = make([]byte, random.IntN(150))
		}
		if w.Op == keys.Update && coin() {
			w.Changed = keys.Column(random.IntN(20))
		}
		c.Writes = append(c.Writes, w)
	}
	return c
}

// A Reader uses its memory again, so a field that one commit lacks must not keep the value of the one before.
func TestCommitsAreReadAsTheyWereWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var in Reader
	for range 300 {
		var commits []Commit
		data, ends := []byte{}, []int{0}
		for range 5 {
			commits = append(commits, randomCommit(random))
			data = wire.Append(data, &commits[len(commits)-1])
			ends = append(ends, len(data))
		}
		if all, err := DecodeCommits(nil, data); err != nil || !reflect.DeepEqual(all, commits) {
			t.Fatalf("%+v became %+v, with %v", commits, all, err)
		}
		for _, size := range []int{len(data), random.IntN(len(data))} {
			read := 0
			for in.Reset(data[:size]); in.Next(); read++ {
				got := in.Commit
				if got.Writes = append([]keys.Write{}, got.Writes...); !reflect.DeepEqual(got, commits[read]) {
					t.Fatalf("%+v became %+v", commits[read], got)
				}
			}
			if whole, atAnEnd := slices.BinarySearch(ends, size); atAnEnd != (in.Err() == nil) || atAnEnd && read != whole {
				t.Fatalf("%d bytes of commits that end at %v gave %d, and %v", size, ends, read, in.Err())
			}
		}
	}
}
