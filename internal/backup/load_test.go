package backup

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
	"tidewater/internal/wire"
)

// Until its last step a restore shows nothing, may be begun again, and keeps other backups out.
func TestRestoreSteps(t *testing.T) {
	s := Server{Database: txntest.New(txntest.Options{})}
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
	step("a", "finish", http.StatusOK, 1)
	step("a", "finish", http.StatusOK, 1)
	// A batch that arrives late must not undo what clients have written since.
	step("a", "rows", http.StatusConflict, 1)
	step("a", "begin", http.StatusConflict, 1)
}
