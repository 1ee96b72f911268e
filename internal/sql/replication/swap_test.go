package replication

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

// logWithScratch lets a decoder keep in files whatever it can.
type logWithScratch struct {
	repeatingLog
	dir string
}

func (l logWithScratch) Resources() txn.Resources { return scratchFolder{dir: l.dir} }

type scratchFolder struct {
	txn.Resources
	dir string
}

func (scratchFolder) WorkMemory() int                    { return 64 << 10 }
func (f scratchFolder) OpenScratch() (spill.File, error) { return os.CreateTemp(f.dir, "") }

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// memoryOfSwap decodes a large commit in which so many rows pass on a unique value. It returns what the decoder holds at the last of them.
func memoryOfSwap(t *testing.T, rows int) (held int) {
	c, in := catalog.Empty(), catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	def := &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: in, Name: "seats", Key: []int{0}}
	def.Columns = []catalog.Column{{Name: "id", Type: types.Int8}, {Name: "seat", Type: types.Int8}}
	codec, index := exec.NewTable(def).Codec, c.NewID()
	c.Tables = append(c.Tables, def)
	def.Indexes = []*catalog.Index{{ID: index, Unique: true}}
	c.Publications = []*catalog.Publication{{Namespace: in, Name: "p", AllTables: true, Actions: catalog.OnInsert | catalog.OnUpdate | catalog.OnDelete}}
	c.SetOutlets()
	staged := txn.NewStaged([]keys.Table{keys.OldRowTable, def.ID, index}, func(visit func([]keys.Write) error) (err error) {
		for i := 0; i < rows && err == nil; i++ {
			row := []types.Value{types.NewInt(int64(i)), types.NewInt(int64((i + 1) % rows))}
			key, value := codec.AppendKey(nil, def.ID, row), codec.AppendValue(nil, row)
			err = visit([]keys.Write{
				{Op: keys.Delete, Key: keys.AppendOldPart(nil, keys.Step(key, uint32(i)), 0, value)},
				{Op: keys.Update, Key: key, Value: value},
				{Op: keys.Update, Key: keys.Append(nil, index, binary.BigEndian.AppendUint64(nil, uint64(i))), Value: key},
			})
		}
		return err
	})
	before, sent := liveHeap(), 0
	d := NewDecoder(&Slot{Database: in.Database}, Options{Publications: []string{"p"}}, nil, func(m Message) {
		if m.Data[0] == 'U' {
			if sent++; sent == rows {
				held = liveHeap() - before
			}
		}
	})
	log := logWithScratch{repeatingLog{commits: []txn.Commit{{Timestamp: 1 << 60, Staged: staged}}}, t.TempDir()}
	if d.Step(&exec.Run{Tx: log}, plan.NewSchema(c, new(plan.Library)), func(LSN) bool { return true }); sent != rows {
		t.Fatalf("%d of %d updates were sent", sent, rows)
	}
	return held
}

func TestSlotsMemoryDoesNotGrowWithACommit(t *testing.T) {
	const few, many = 5_000, 50_000
	var evidence error
	if small, large := memoryOfSwap(t, few), memoryOfSwap(t, many); large > small+1<<20 {
		evidence = fmt.Errorf("the decoder holds %d bytes for %d rows, and %d for %d", small, few, large, many)
	}
	knownbug.Always(t, "slots-memory-grows-with-a-commit", evidence)
}
