// Command ingest measures the least that a store would cost if Pebble ingested its layers: journal/sorted-runs.md.
// The rows are made in order, so applying and sorting are left out. It takes a folder, which it fills with about 5 GB.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// One node's share of ten minutes at peak, in layers of ten seconds.
const cards, layers, faresPerLayer = 40_000_000, 60, 1_000_000

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	opts := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, L0CompactionThreshold: 16, LBaseMaxBytes: 1 << 30}
	opts.L0StopWritesThreshold, opts.TargetFileSizes[0], opts.Levels[0].FilterPolicy = 1000, 32<<20, bloom.FilterPolicy(10)
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	opts.EnsureDefaults()
	db, err := pebble.Open(os.Args[1], opts)
	check(err)
	ingest := func(layer, gap int, sizes ...int) {
		path := os.Args[1] + "/layer"
		f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		check(err)
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), opts.MakeWriterOptions(0, db.TableFormat()))
		writeLayer(w, layer, gap, sizes)
		check(w.Close())
		check(db.Ingest(context.Background(), []string{path}))
		for time.Sleep(20 * time.Millisecond); db.Metrics().Compact.NumInProgress > 0; {
			time.Sleep(20 * time.Millisecond)
		}
	}
	ingest(0, 1, 20)
	before := processTime()
	for layer := 1; layer <= layers; layer++ {
		ingest(layer, cards/faresPerLayer, 20, 34)
		fmt.Printf("%d million fares: %v a fare\n", layer, (processTime()-before)/time.Duration(layer*faresPerLayer))
	}
	fmt.Println(db.Metrics())
}

// writeLayer writes one card in gap, and an entry for it if there is a second size of values.
func writeLayer(w *sstable.Writer, layer, gap int, sizes []int) {
	var key []byte
	value := make([]byte, 64)
	for bucket := range 256 {
		for table, size := range sizes {
			for n := rand.IntN(gap); n < cards/256; n += 1 + rand.IntN(2*gap-1) {
				key = binary.BigEndian.AppendUint64(append(key[:0], byte(bucket), 0, 0, 0, byte(table), 1), uint64(256*n))
				if table > 0 {
					key = binary.BigEndian.AppendUint64(append(key, 1), uint64(layer))
				}
				check(w.Set(key, value[:size]))
			}
		}
	}
}

func processTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
