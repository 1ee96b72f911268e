package history

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func TestSavedHistoryLoadsUnchanged(t *testing.T) {
	want := &History{
		Seed: 7,
		Txns: []Txn{
			{ID: 1, Result: OK, Snapshot: Never, Writes: []Write{{Key: -3, Maybe: true}}},
			{ID: 2, Result: Failed, Reads: []Read{Saw(-3, []TxnID{1})}},
		},
		Faults: []Fault{{Kind: "kill-node", Recovered: Never}},
		Feeds: []Feed{
			{Site: "east", Commits: []Commit{{TS: 1 << 62, Appends: []Append{{Key: -3, Len: 1, Writer: 1}}}}},
			{Site: "west", Commits: []Commit{{TS: 1 << 62}}, Heads: []Head{{Begin: 5, TS: 1 << 62}}},
		},
		Final: []State{{Site: "east", Lists: map[Key][]TxnID{-3: {1}}}},
	}
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	if err := want.Save(path); err != nil {
		t.Fatal(err)
	}
	got, err := Load(path)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("loaded %+v, %v; want %+v", got, err, want)
	}

	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil {
		t.Error("a history that was cut short loaded without an error")
	}
}
