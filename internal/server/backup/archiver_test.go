package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

func firstEpoch() *cluster.Epoch {
	return &cluster.Epoch{Cluster: 1, Number: 1, Format: wire.Spoken.Newest}
}

// In the middle of a file, the logs lose what follows, or the cluster goes on with another history.
func TestArchiverStopsRatherThanMislead(t *testing.T) {
	for says, trims := range map[string]bool{"would have a gap": true, "members were abandoned": false} {
		const sound = 2
		var reads atomic.Int64
		server := Server{Database: txntest.New(txntest.Options{}), Unready: func() string { return "" }}
		server.Epoch = func() *cluster.Epoch {
			if !trims && reads.Load() > sound {
				return &cluster.Epoch{Cluster: 1, Generation: 1, Number: 2}
			}
			return firstEpoch()
		}
		server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
			if reads.Add(1) > sound && trims {
				return nil, 0, pgerr.New(pgerr.SnapshotTooOld, "trimmed")
			}
			return []txn.Commit{{Timestamp: after + 1, Writes: []keys.Write{{Key: keys.Append(nil, keys.FirstUserTable, nil)}}}}, after + 1, nil
		}
		client := serve(t, http.HandlerFunc(server.Archive))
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

// The storage fails for a while, and the logs meanwhile lose all that has been read. At the end the archiver is far behind.
func TestArchiverOutlastsItsStorageAndCatchesUpBeforeItStops(t *testing.T) {
	db := txntest.New(txntest.Options{})
	var reads, trimmed atomic.Int64
	var stopping atomic.Bool
	server := Server{Database: db, Unready: func() string { return "" }, Epoch: firstEpoch}
	server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
		if !stopping.Load() && trimmed.Swap(int64(after)) > int64(after) {
			return nil, 0, pgerr.New(pgerr.SnapshotTooOld, "trimmed")
		}
		reads.Add(1)
		time.Sleep(leastEvery) // So a file has no more than two reads.
		return nil, min(after.Add(headStart/20), db.Now()), nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/archive", server.Archive)
	mux.HandleFunc("/archive/end", server.ArchiveEnd)
	mux.HandleFunc("/marks/{kind}", server.Mark)
	dir := t.TempDir()
	must(t, errors.Join(os.Mkdir(dir+"/disk", 0o700), os.Symlink("disk", dir+"/mount")))
	folder, err := place.Access{}.Folder(dir + "/mount/commits")
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	ended, nodes := make(chan error, 1), []*admin.Client{serve(t, mux)}
	go func() { ended <- Archive(ctx, nodes, folder, leastEvery, io.Discard) }()
	await := func(holds func() bool) {
		for !holds() && len(ended) == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	reach := func() time.Time {
		reach, err := ReadReach(t.Context(), db)
		must(t, err)
		return reach.Archive
	}
	await(func() bool { return reach().Unix() > 0 })
	must(t, os.Remove(dir+"/mount"))
	enough := reads.Load() + 6
	await(func() bool { return reads.Load() >= enough })
	must(t, os.Symlink("disk", dir+"/mount"))
	stopping.Store(true)
	stopped := time.Now()
	stop()
	if must(t, errors.Join(<-ended, CheckArchive(t.Context(), folder, io.Discard))); reach().Before(stopped) {
		t.Errorf("the archive reaches %v, and was stopped at %v", reach(), stopped)
	}
}

func serve(t *testing.T, pages http.Handler) *admin.Client {
	node := httptest.NewServer(pages)
	t.Cleanup(node.Close)
	client, err := admin.NewClient(admin.Target{URL: node.URL})
	must(t, err)
	return client
}

func TestNoFileIsStoredBeneathADiskThatIsUnmounted(t *testing.T) {
	for _, inside := range []string{"", "/commits"} {
		dir := t.TempDir()
		mount := func(what string) {
			must(t, errors.Join(os.RemoveAll(dir+"/mount"), os.MkdirAll(dir+"/"+what, 0o700), os.Symlink(what, dir+"/mount")))
		}
		folder, err := place.Access{}.Folder(dir + "/mount" + inside)
		must(t, err)
		a := archiver{folder: folder}
		store := func(after clock.Timestamp) error {
			content, err := folder.Draft(func(io.Writer) error { return nil })
			must(t, err)
			return a.store(t.Context(), fetched{segment: segment{interval: interval{after, after + 1}}, content: content})
		}
		mount("disk")
		must(t, store(1))
		mount("bare")
		if err := store(2); err == nil {
			t.Errorf("in %q, a file went to the bare mount point", inside)
		}
		mount("disk")
		must(t, store(2))
	}
}

// The disk goes while the archiver waits for its first file.
func TestArchiverThatResumesKeepsToItsDisk(t *testing.T) {
	db, dir := txntest.New(txntest.Options{}), t.TempDir()
	last := segment{interval: interval{1, db.Now()}, history: historyOf(firstEpoch())}
	must(t, errors.Join(os.MkdirAll(dir+"/mount/commits", 0o700), os.WriteFile(dir+"/mount/commits/"+last.name(), nil, 0o600)))
	server := Server{Database: db, Unready: func() string { return "" }, Epoch: firstEpoch}
	unmount := sync.OnceValue(func() error { return errors.Join(os.Rename(dir+"/mount", dir+"/disk"), os.Mkdir(dir+"/mount", 0o700)) })
	server.Log = func(context.Context, clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
		return nil, db.Now(), unmount()
	}
	folder, err := place.Access{}.Folder(dir + "/mount/commits")
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := Archive(ctx, []*admin.Client{serve(t, http.HandlerFunc(server.Archive))}, folder, leastEvery, io.Discard); !strings.Contains(fmt.Sprint(err), "is mounted") {
		t.Errorf("it ended with %v", err)
	}
}
