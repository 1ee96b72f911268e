package backup

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// Until its last step a restore shows nothing, may be begun again, and keeps other backups out.
func TestRestoreSteps(t *testing.T) {
	var migration error
	s := Server{Database: txntest.New(txntest.Options{}), Epoch: firstEpoch, Migrate: func(context.Context) error { return migration }}
	full := &catalog.Catalog{NextID: keys.FirstUserTable + 1, Tables: []*catalog.Table{{ID: keys.FirstUserTable, Name: "t"}}}
	rows := wire.Append(nil, &batch{[]row{{keys.Append(nil, keys.FirstUserTable, []byte("k")), []byte("v")}}})
	step := func(id, name string, want, tables int) {
		t.Helper()
		body := catalog.Encode(full)
		if name == "rows" {
			body = rows
		}
		r, w := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), httptest.NewRecorder()
		r.SetPathValue("id", id)
		r.SetPathValue("step", name)
		if s.Restore(w, r); w.Code != want {
			t.Fatalf("%s of %s gave %d, not %d: %s", name, id, w.Code, want, w.Body)
		}
		err := s.Database.Peek(t.Context(), func(tx txn.Tx) error {
			stored, _ := catalog.Read(tx)
			c, err := stored.Decode()
			if err == nil && (len(c.Tables) != tables || c.NextID != full.NextID) {
				t.Fatalf("after %s of %s the catalog is %s", name, id, catalog.Encode(c))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	step("a", "begin", http.StatusOK, 0)
	step("a", "rows", http.StatusOK, 0)
	step("b", "begin", http.StatusConflict, 0)
	step("b", "rows", http.StatusConflict, 0)
	step("b", "finish", http.StatusConflict, 0)

	w := httptest.NewRecorder()
	if s.Backup(w, httptest.NewRequest(http.MethodGet, "/?rate=1000", nil)); w.Code != http.StatusConflict {
		t.Fatalf("a backup of half a restore gave %d", w.Code)
	}

	step("a", "begin", http.StatusOK, 0)
	migration = errors.New("a fail-over")
	step("a", "finish", http.StatusServiceUnavailable, 1)
	migration = nil
	step("a", "finish", http.StatusOK, 1)
	step("a", "finish", http.StatusOK, 1)
	// A batch that arrives late must not undo what clients have written since.
	step("a", "rows", http.StatusConflict, 1)
	step("a", "begin", http.StatusConflict, 1)
}

// A client may have asked the new cluster for an outcome before the restore began, and been told false.
func TestRestoreNeverChangesTheFateOfAName(t *testing.T) {
	const refused, committed = 0, 1
	s, name := Server{Database: txntest.New(txntest.Options{}), Epoch: firstEpoch}, keys.Append(nil, keys.NameTable, []byte("fare"))
	step := func(name string, body []byte) int {
		r, w := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), httptest.NewRecorder()
		r.SetPathValue("id", "a")
		r.SetPathValue("step", name)
		s.Restore(w, r)
		return w.Code
	}
	load := func(fate byte) int { return step("rows", wire.Append(nil, &batch{[]row{{name, []byte{fate}}}})) }
	step("begin", catalog.Encode(&catalog.Catalog{NextID: keys.FirstUserTable}))
	if first, again, other := load(refused), load(refused), load(committed); first != http.StatusOK || again != http.StatusOK || other != http.StatusConflict {
		t.Errorf("a name gave %d, the same again %d, and another fate for it %d", first, again, other)
	}
	ofOneRole := func(fate byte) int {
		return step("rows", wire.Append(nil, &batch{[]row{{name, []byte{fate, 1, 42, 0}}}}))
	}
	if same, other, first := ofOneRole(refused), ofOneRole(committed), load(refused); same != http.StatusOK || other != http.StatusConflict || first != http.StatusOK {
		t.Errorf("the same fate for one role gave %d, another %d, and the first again %d", same, other, first)
	}
}
