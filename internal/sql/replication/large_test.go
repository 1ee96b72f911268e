package replication

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

func (repeatingLog) Resources() txn.Resources { return nil }

// streamLarge streams a commit that deletes a row of each of 50 tables, and whose pieces take 100 s to read. It returns
// how often they were read, and the longest silence.
func streamLarge(t *testing.T, published bool) (passes int, silence time.Duration) {
	c, in := catalog.Empty(), catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	ids, writes := []keys.Table{keys.OldRowTable}, []keys.Write(nil)
	for i := range 50 {
		def := &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: in, Name: fmt.Sprint(i), Key: []int{0}, Columns: []catalog.Column{{Name: "id", Type: types.Int8}}}
		def.Replication.Identity = catalog.ByWholeRow
		codec, row := exec.NewTable(def).Codec, []types.Value{types.NewInt(1)}
		key := codec.AppendKey(nil, def.ID, row)
		c.Tables, ids = append(c.Tables, def), append(ids, def.ID)
		writes = append(writes, keys.Write{Op: keys.Delete, Key: key}, keys.Write{Op: keys.Delete, Key: keys.AppendOldPart(nil, key, 0, codec.AppendValue(nil, row))})
	}
	c.Publications = []*catalog.Publication{{Namespace: in, Name: "p", AllTables: published, Actions: catalog.OnDelete}}
	c.SetOutlets()
	synctest.Test(t, func(*testing.T) {
		staged := txn.NewStaged(ids, func(visit func([]keys.Write) error) error {
			passes++
			for _, w := range writes {
				time.Sleep(time.Second)
				if err := visit([]keys.Write{w}); err != nil {
					return err
				}
			}
			return nil
		})
		heard := time.Now()
		hear := func() { silence, heard = max(silence, time.Since(heard)), time.Now() }
		s := NewStream(&Lease{Slot: Slot{Database: in.Database}}, &Command{Options: Options{Publications: []string{"p"}}}, nil, 0, listener(hear))
		run := &exec.Run{Tx: repeatingLog{commits: []txn.Commit{{Timestamp: 1 << 60, Staged: staged}}}}
		s.decoder.Step(run, plan.NewSchema(c, new(plan.Library)), func(LSN) bool { return true })
		hear()
	})
	return passes, silence
}

// listener is an Output that is called for each Send.
type listener func()

func (listener) BeginCopyData(int)       {}
func (listener) ContinueCopyData([]byte) {}
func (l listener) Send()                 { l() }

func TestLargeCommitStopsNoStream(t *testing.T) {
	if passes, _ := streamLarge(t, false); passes > 0 {
		t.Errorf("the pieces of tables that are not published were read %d times", passes)
	}
	if passes, silence := streamLarge(t, true); passes > 4 || silence > 2*time.Second {
		t.Errorf("the pieces were read %d times, and the reader heard nothing for %v", passes, silence)
	}
}
