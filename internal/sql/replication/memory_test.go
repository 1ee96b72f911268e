package replication

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

func TestStreamsTakeTurnsAtAPaddedRow(t *testing.T) {
	const width, streams = 2 << 20, 4
	defer func(usual *governor.Budget) { largeRows = usual }(largeRows)
	largeRows = governor.NewBudget(rowCopies*width*3/2, "rows")
	c, in := catalog.Empty(), catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	def := &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: in, Name: "t", Key: []int{0}, Columns: []catalog.Column{{Name: "id", Type: types.Int8}, {Name: "c", Type: types.BPChar}}}
	c.Tables = append(c.Tables, def)
	c.Publications = []*catalog.Publication{{Namespace: in, Name: "p", AllTables: true, Actions: catalog.OnInsert}}
	c.SetOutlets()
	blanks, err := types.ParseText(types.BPChar, strings.Repeat(" ", width), nil)
	if err != nil {
		t.Fatal(err)
	}
	codec, row := exec.NewTable(def).Codec, []types.Value{types.NewInt(1), blanks}
	write := keys.Write{Op: keys.Insert, Key: codec.AppendKey(nil, def.ID, row), Value: codec.AppendValue(nil, row)}
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		sent := make(chan time.Time, streams)
		for range streams {
			d := NewDecoder(&Slot{Database: in.Database}, Options{Publications: []string{"p"}}, nil, func(m Message) {
				if len(m.Data) > width {
					sent <- time.Now()
					time.Sleep(time.Second)
				}
			})
			run := &exec.Run{Tx: repeatingLog{commits: []txn.Commit{{Timestamp: 1 << 60, Writes: []keys.Write{write}}}}}
			schema := plan.NewSchema(c, new(plan.Library))
			all.Go(func() { d.Step(run, schema, func(LSN) bool { return true }) })
		}
		began := time.Now()
		if all.Wait(); len(sent) != streams || time.Since(began) < streams*time.Second || largeRows.Used() != 0 {
			t.Errorf("%d rows were sent in %v, and %d bytes are still counted", len(sent), time.Since(began), largeRows.Used())
		}
	})
}
