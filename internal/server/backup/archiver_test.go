package backup

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// In the middle of a file, the logs lose what follows, or the cluster goes on with another history.
func TestArchiverStopsRatherThanMislead(t *testing.T) {
	for says, trims := range map[string]bool{"would have a gap": true, "members were abandoned": false} {
		const sound = 2
		var reads atomic.Int64
		server := Server{Database: txntest.New(txntest.Options{}), Unready: func() string { return "" }}
		server.History = func() History {
			if !trims && reads.Load() > sound {
				return 2
			}
			return 1
		}
		server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
			if reads.Add(1) > sound && trims {
				return nil, 0, pgerr.New(pgerr.SnapshotTooOld, "trimmed")
			}
			return []txn.Commit{{Timestamp: after + 1, Writes: []keys.Write{{Key: keys.Append(nil, keys.FirstUserTable, nil)}}}}, after + 1, nil
		}
		node := httptest.NewServer(http.HandlerFunc(server.Archive))
		defer node.Close()
		client, err := admin.NewClient(admin.Target{URL: node.URL})
		must(t, err)
		folder, err := place.Access{}.Folder(t.TempDir())
		must(t, err)
		if err := Archive(t.Context(), []*admin.Client{client}, folder, leastEvery, io.Discard); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("the archiver ended with %v, and should say %q", err, says)
		}
		var said strings.Builder
		if err := CheckArchive(t.Context(), folder, &said); err != nil || !strings.Contains(said.String(), ": 2 commits") {
			t.Errorf("the check gave %v, and said %q", err, &said)
		}
	}
}
