package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/server/admin"
)

// The node sends nothing of its backup. It answers two health checks, and then none.
func TestBackupEndsOnlyWhenItsNodeFallsSilent(t *testing.T) {
	for name, begins := range map[string]bool{"before its answer": false, "in mid-copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var checks atomic.Int32
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/healthz" && checks.Add(1) <= 2 {
					return
				}
				if r.URL.Path == "/backup" && begins {
					w.(http.Flusher).Flush()
				}
				<-r.Context().Done()
			}))
			defer node.Close()
			client, err := admin.NewClient(admin.Target{URL: node.URL})
			if err != nil {
				t.Fatal(err)
			}
			dir := t.TempDir()
			err = take(t.Context(), client, fileAt(t, filepath.Join(dir, "backup")), 1, io.Discard, time.Second)
			if err == nil || !strings.Contains(err.Error(), "has sent nothing") || checks.Load() != 3 {
				t.Errorf("after %d health checks, the backup ended with %v", checks.Load(), err)
			}
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("it left %v", left)
			}
		})
	}
}
