package outline

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

const table = keys.FirstUserTable

func drawBytes(random *rand.Rand, most int) []byte {
	text := make([]byte, random.IntN(most+1))
	for i := range text {
		text[i] = [...]byte{0, 0, 1, 0xff, byte(random.Uint32())}[random.IntN(5)]
	}
	return text
}

func TestCoversAllThatWasAddedAbsorbedOrDecoded(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		limit, longest := 1+random.IntN(40), 1+random.IntN(60)
		var added []keys.Key
		var all Outline
		for range 1 + random.IntN(4) {
			var part, decoded Outline
			for range random.IntN(200) {
				key := append(keys.Append(nil, table, drawBytes(random, longest)), drawBytes(random, longest/2)...)
				added = append(added, key)
				[...]*Outline{&part, &part, &all}[random.IntN(3)].Add(key, limit)
			}
			if err := wire.Decode(wire.Append(nil, &part), &decoded); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			all.Absorb(&decoded, limit)
		}
		if len(all.whole.list) > limit || len(all.tails.list) > limit {
			t.Fatalf("seed %d: %d and %d ranges, of %d allowed", seed, len(all.whole.list), len(all.tails.list), limit)
		}
		for _, key := range added {
			columns := key.Columns()
			if !all.Covers(columns) || !all.CoversPrefix(columns[:random.IntN(len(columns)+1)]) {
				t.Fatalf("seed %d: %x is not covered", seed, key)
			}
		}
	}
}

// entry is the key of a card's request, from one of some senders that each count.
func entry(buf []byte, random *rand.Rand, senders, count int) keys.Key {
	var card [5]byte
	binary.BigEndian.PutUint32(card[1:], random.Uint32N(60_000_000))
	first := card[:]
	if card[1] == 0 {
		first = card[1:]
	}
	first[0] = byte(len(first))
	sender := uint64(random.IntN(senders)) * 0x9e3779b9 << 32
	return binary.BigEndian.AppendUint64(append(keys.Append(buf, table, first), 9), sender|uint64(count))
}

func TestLeavesOutTheNextKeysOfSendersThatCount(t *testing.T) {
	const files, each, senders, limit = 20, 20_000, 100, 256
	random := rand.New(rand.NewPCG(1, 2))
	var all Outline
	for range files {
		var file Outline
		for range each {
			file.Add(entry(nil, random, senders, random.IntN(1<<28)), limit)
		}
		all.Absorb(&file, limit)
	}
	covered := 0
	for i := range each {
		if all.Covers(entry(nil, random, senders, 1<<28+i).Columns()) {
			covered++
		}
	}
	if covered > each/1000 {
		t.Errorf("%d of %d new keys are covered", covered, each)
	}
}

func BenchmarkAdd(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	list := make([]keys.Key, 1<<14)
	for i := range list {
		list[i] = entry(nil, random, 12, random.IntN(1<<28))
	}
	var o Outline
	for i := 0; b.Loop(); i++ {
		o.Add(list[i%len(list)], 256)
	}
}
