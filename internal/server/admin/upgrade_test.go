package admin

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/server/status"
)

// The node is cut off after it has passed some requests on, and refuses the next. The others may have granted one.
func TestFinalizeIsCalledRefusedOnlyIfNoRequestWasTaken(t *testing.T) {
	for taken := range int32(2) {
		var posts atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				_ = json.NewEncoder(w).Encode(status.Report{Epoch: 1, Format: wire.Format9, Nodes: []status.Node{{NewestFormat: wire.Format9 + 1}}})
			} else if posts.Add(1) > taken {
				http.Error(w, "west-1 is out of reach", http.StatusConflict)
			}
		}))
		defer server.Close()
		client, err := NewClient(Target{URL: server.URL})
		if err != nil {
			t.Fatal(err)
		}
		err = client.Finalize(t.Context(), io.Discard)
		if err == nil || !strings.Contains(err.Error(), "out of reach") || strings.Contains(err.Error(), "may have risen") != (taken > 0) {
			t.Errorf("after %d requests were taken, it ends with: %v", taken, err)
		}
	}
}
