package commitlog

import (
	"testing"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/wire/wiretest"
)

func TestGoldenRecords(t *testing.T) {
	owner := cluster.Owner{Cluster: 1, Generation: 2, Node: "a"}
	wiretest.Golden(t, "header", wire.Format4, func(f wire.Format) wire.Value {
		return &segmentHeader{version: f, name: Name{3, 4}, first: 5, after: 6, durable: 7, owner: owner}
	})
	wiretest.Golden(t, "mark", markedSince, func(f wire.Format) wire.Value { return &mark{version: f, before: point{1, 2}, last: point{3, 4}} })
	wiretest.Golden(t, "boots", wire.Format6, wiretest.Always(&boots{1, 2}))
	votes := watermark{epoch: 1, closed: []clock.Timestamp{2, 3}, cluster: 4, generation: 5}
	wiretest.Golden(t, "votes", wire.Format8, wiretest.Always(&votes))
	wiretest.Golden(t, "slot", wire.Format9, func(f wire.Format) wire.Value { return &slot{version: f, sequence: 6, watermark: votes} })
	wiretest.Golden(t, "secured", wire.Format9, func(f wire.Format) wire.Value { return &secured{format: f, through: 3, owner: owner} })
	wiretest.Golden(t, "sector", wire.Format11, func(f wire.Format) wire.Value {
		return &sector{mark{f, point{1, 2}, point{3, 4}}, 5, 6, 7, segmentID{8, 9}, 10, 11, []byte("records")}
	})
	wiretest.Golden(t, "image", imagedSince, func(f wire.Format) wire.Value {
		return &image{mark{f, point{1, 2}, point{3, 4}}, 5, []actor.Piece{{Offset: 6, Data: []byte("page")}}}
	})
	key := keys.Append(nil, keys.FirstUserTable, []byte("key"))
	wiretest.Golden(t, "commit", wire.Format4, func(f wire.Format) wire.Value {
		return &Commit{
			Format: f, Timestamp: 9, Start: 1, Origin: 2, Request: 3, Reruns: 4, Commuted: true, Answer: []byte("answer"), Wrote: true,
			Writes: []keys.Write{{Op: keys.Insert, Key: key, Value: []byte("new")}, {Op: keys.Update, Key: key, Value: []byte{}, Changed: keys.Column(2)}, {Op: keys.Delete, Key: key}},
		}
	})
}

func TestCommitsOfSeveralFormatsNameTheirOwn(t *testing.T) {
	formats := []wire.Format{wire.Format9 + 1, wire.Format8, wire.Format9}
	var data []byte
	for _, format := range formats {
		data = wire.Append(data, &Commit{Format: format})
	}
	in := wire.Decoder(data)
	for _, format := range formats {
		var c Commit
		if format < stampedSince {
			format = 0
		}
		if c.Fields(&in); c.Format != format || in.Err() != nil {
			t.Errorf("a commit of format %d is read in %d, with %v", format, c.Format, in.Err())
		}
	}
}
