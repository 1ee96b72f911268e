package replication

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// repeatingLog answers every read with the same commits.
type repeatingLog struct {
	txn.Tx
	commits []txn.Commit
}

func (l repeatingLog) Changes(clock.Timestamp, int) ([]txn.Commit, error) { return l.commits, nil }
func (repeatingLog) Step(int) error                                       { return nil }
func (repeatingLog) Get(keys.Key, txn.ReadMode) ([]byte, error)           { return nil, nil }

// BenchmarkPayment encodes commits that update two balances, and insert an entry with its index entry.
func BenchmarkPayment(b *testing.B) {
	c, in := catalog.Empty(), catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	balance := []types.Type{types.Int8, types.Int8, types.Text}
	for _, columns := range [][]types.Type{balance, balance, {types.UUID, types.Int8, types.Int8, types.Int8, types.Text, types.Timestamptz}} {
		t := &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: in, Key: []int{0}}
		for i, typ := range columns {
			t.Columns = append(t.Columns, catalog.Column{Name: fmt.Sprint(i), Type: typ})
		}
		c.Tables = append(c.Tables, t)
	}
	c.Publications = []*catalog.Publication{{Namespace: in, Name: "all", AllTables: true, Actions: catalog.OnInsert | catalog.OnUpdate}}
	c.SetOutlets()

	samples := map[types.Type]string{types.Int8: "12345678", types.Text: "active", types.UUID: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", types.Timestamptz: "2024-01-31 12:30:45.123456"}
	var writes []keys.Write
	for i, def := range c.Tables {
		t, row := exec.NewTable(def), make([]types.Value, len(def.Columns))
		for j, column := range def.Columns {
			row[j], _ = types.ParseText(column.Type, samples[column.Type], nil)
		}
		writes = append(writes, keys.Write{Op: []keys.Op{keys.Update, keys.Update, keys.Insert}[i], Key: t.Codec.AppendKey(nil, t.ID, row), Value: t.Codec.AppendValue(nil, row)})
	}
	writes = append(writes, keys.Write{Op: keys.Insert, Key: writes[2].Key.In(c.NewIndexID(c.Tables[2])), Value: writes[2].Key})
	var log repeatingLog
	for i := range batchCommits {
		log.commits = append(log.commits, txn.Commit{Timestamp: clock.Timestamp(1<<60 + i), Writes: writes})
	}

	messages, run, schema := 0, &exec.Run{Tx: log}, plan.NewSchema(c, new(plan.Library))
	d := NewDecoder(&Slot{Database: in.Database}, Options{Publications: []string{"all"}}, nil, func(Message) { messages++ })
	for b.Loop() {
		d.Step(run, schema, func(LSN) bool { return true })
	}
	if want := 5*b.N*batchCommits + len(c.Tables); messages != want {
		b.Fatalf("%d messages, want %d", messages, want)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchCommits), "ns/commit")
}

func TestAnyWordsAreACommandOrAClearError(t *testing.T) {
	words := strings.Fields(`s "s" " ' '' "" ( ) , ; SLOT LOGICAL PHYSICAL TEMPORARY pgoutput 0/0 1/ SNAPSHOT 'use' proto_version '1' publication_names WAIT USE_SNAPSHOT`)
	starts := []string{"IDENTIFY_SYSTEM", "DROP_REPLICATION_SLOT", "CREATE_REPLICATION_SLOT", "CREATE_REPLICATION_SLOT s LOGICAL p (", "START_REPLICATION SLOT s LOGICAL 0/0 ("}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		text := starts[random.IntN(len(starts))]
		for range random.IntN(6) {
			text += " " + words[random.IntN(len(words))]
		}
		if c, err := Parse([]byte(text)); err == nil && c == nil || err != nil && pgerr.From(err).Code == pgerr.Internal {
			t.Fatalf("%s gives %v, %v", text, c, err)
		}
	}
}
