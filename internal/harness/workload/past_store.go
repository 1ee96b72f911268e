package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/storage/store"
)

const (
	// A store that has run for weeks has, on average, runsPerTier runs of each size, and each tier's are tierFactor times the next one's.
	runsPerTier, tierFactor = 4, 8
	pastEntryBytes          = 40
	// maxTablesBefore bounds the search for the tables of entries.
	maxTablesBefore = 10_000
)

// entryCodec is that of the table of entries.
var entryCodec = types.NewRowCodec([]types.Column{{Type: types.Int8}, {Type: types.Int8}, {Type: types.Text}, {Type: types.Int8}, {Type: types.Int8}, {Type: types.Int8}}, []int{0, 1})

// entryEncoder returns keys and values that last until its next call.
type entryEncoder struct{ key, value []byte }

func (c *entryEncoder) encode(table keys.Table, e entry) (keys.Key, []byte) {
	row := [...]types.Value{types.NewInt(e.Card), types.NewInt(e.Request), types.NewText(statements[e.Op].Name), types.NewInt(e.Amount), types.NewInt(e.Counterparty), types.NewInt(e.BalanceAfter)}
	c.key, c.value = entryCodec.AppendKey(c.key[:0], table, row[:]), entryCodec.AppendValue(c.value[:0], row[:])
	return c.key, c.value
}

// A pastStretch is the entries with numbers from from to before to, all of which lie in one table.
type pastStretch struct {
	table    keys.Table
	from, to int64
}

// Fill gives a stopped Tidewater node its share of the past, in runs like those that merges leave. It returns the rows that it wrote.
func (p Past) Fill(dataDir string) (rows int64, err error) {
	if err := p.validate(); err != nil {
		return 0, err
	}
	s, err := store.OpenStopped(vfs.Default, filepath.Join(dataDir, "store"))
	if err != nil {
		return 0, fmt.Errorf("opening the store of a stopped node: %w", err)
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if s.Buckets.Empty() {
		return 0, nil
	}
	stretches, err := p.findTables(s)
	if err != nil {
		return 0, err
	}
	var cards [keys.Buckets][]int32
	var held int64
	var column []byte
	firstOf := p.firstNumbers()
	for card := int64(1); card <= p.Cards; card++ {
		column = types.AppendKey(column[:0], types.NewInt(card))
		if bucket := keys.BucketOf(column); s.Buckets.Has(bucket) {
			cards[bucket], held = append(cards[bucket], int32(card)), held+1
			rows += (p.Entries - firstOf(card) + p.Cards - 1) / p.Cards
		}
	}
	for bounds := p.runBounds(); len(bounds) > 1; bounds = bounds[:len(bounds)-1] {
		from, to := bounds[len(bounds)-2], bounds[len(bounds)-1]
		size := int64(float64(to-from) * pastEntryBytes * float64(held) / float64(p.Cards))
		err := s.AddOldest(size, func(bucket keys.Bucket) iter.Seq2[keys.Key, []byte] {
			return p.rows(stretches, cards[bucket], from, to)
		})
		if err != nil {
			return 0, err
		}
	}
	return rows, nil
}

// runBounds returns the number of each run's first entry, from the oldest run on, and last the count of all.
func (p Past) runBounds() []int64 {
	bounds := []int64{0}
	for size := p.Entries * (tierFactor - 1) / (tierFactor * runsPerTier); size > p.Cards/tierFactor; size /= tierFactor {
		for range runsPerTier {
			bounds = append(bounds, bounds[len(bounds)-1]+size)
		}
	}
	return append(bounds, p.Entries)
}

// rows yields the entries of some cards of one bucket, from from to before to, in the order of their keys.
func (p Past) rows(stretches []pastStretch, cards []int32, from, to int64) iter.Seq2[keys.Key, []byte] {
	return func(yield func(keys.Key, []byte) bool) {
		var encoder entryEncoder
		firstOf := p.firstNumbers()
		for _, s := range stretches {
			from, to := max(from, s.from), min(to, s.to)
			for i := 0; from < to && i < len(cards); i++ {
				card := int64(cards[i])
				for n := range p.numbers(firstOf(card), from, to) {
					if !yield(encoder.encode(s.table, pastEntry(card, n))) {
						return
					}
				}
			}
		}
	}
}

// findTables returns a stretch for each table of old entries, in the order of their ids.
func (p Past) findTables(s *store.Stopped) (stretches []pastStretch, _ error) {
	for week := range pastWeeks {
		table, err := findSeeds(s, p.seeds(week))
		if err != nil {
			return nil, err
		}
		if last := len(stretches) - 1; last >= 0 && stretches[last].table == table {
			stretches[last].to = p.weekStart(week + 1)
		} else {
			stretches = append(stretches, pastStretch{table, p.weekStart(week), p.weekStart(week + 1)})
		}
	}
	slices.SortFunc(stretches, func(a, b pastStretch) int { return cmp.Compare(a.table, b.table) })
	return stretches, nil
}

// findSeeds returns the newest table that has the first of the seeds which the store should have, byte for byte.
func findSeeds(s *store.Stopped, seeds []entry) (keys.Table, error) {
	var encoder entryEncoder
	first := slices.IndexFunc(seeds, func(e entry) bool {
		key, _ := encoder.encode(keys.FirstUserTable, e)
		return s.Buckets.Has(key.Bucket())
	})
	for table := keys.FirstUserTable + maxTablesBefore; first >= 0 && table >= keys.FirstUserTable; table-- {
		key, want := encoder.encode(table, seeds[first])
		if value, err := s.Get(key); err != nil || bytes.Equal(value, want) {
			return table, err
		}
	}
	return 0, errors.New("this store has no such load on its disk; run `workload init` with the same --cards and --old-entries, and stop the nodes a few seconds later")
}
