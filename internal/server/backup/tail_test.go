package backup

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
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

func TestOnlyANewArchiveDoesWithoutHistoryThatIsAway(t *testing.T) {
	notNow := pgerr.New(pgerr.CannotServe, "not now")
	for _, c := range []struct {
		name    string
		request tailRequest
		first   error
		begins  bool
	}{
		{"a new archive", tailRequest{}, txn.HistoryAway{Err: notNow}, true},
		{"one that goes on", tailRequest{history: 1, after: 1}, txn.HistoryAway{Err: notNow}, false},
		{"a new one that meets a passing error", tailRequest{}, notNow, false},
	} {
		server := Server{Database: txntest.New(txntest.Options{}), Epoch: firstEpoch}
		server.Log = func(_ context.Context, after clock.Timestamp) (_ []txn.Commit, _ clock.Timestamp, err error) {
			err, c.first = c.first, nil
			return nil, after + 1, err
		}
		if err := (&tail{Server: server, tailRequest: c.request}).begin(t.Context()); (err == nil) != c.begins {
			t.Errorf("%s got %v", c.name, err)
		}
	}
}

func TestArchiverStopsAtALargeCommitWhosePiecesAreGone(t *testing.T) {
	server := Server{Database: txntest.New(txntest.Options{}), Unready: func() string { return "" }, Epoch: firstEpoch}
	server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
		pieces := txn.NewStaged(nil, func(func([]keys.Write) error) error { return pgerr.New(pgerr.SnapshotTooOld, "trimmed") })
		return []txn.Commit{{Timestamp: after + 1, Staged: pieces}}, after + 1, nil
	}
	folder, err := place.Access{}.Folder(t.TempDir())
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err = Archive(ctx, []*admin.Client{serve(t, http.HandlerFunc(server.Archive))}, folder, leastEvery, io.Discard)
	if !HasEnded(err) || !strings.Contains(err.Error(), "would have a gap") {
		t.Errorf("the archiver ended with %v", err)
	}
}

func TestNewArchiveBeginsAfterALargeCommitWhosePiecesAreGone(t *testing.T) {
	const backup, large = 1, 4
	for _, gone := range []error{nil, pgerr.New(pgerr.SnapshotTooOld, "trimmed"), txn.HistoryAway{Err: pgerr.New(pgerr.CannotServe, "not now")}} {
		server := Server{Database: txntest.New(txntest.Options{}), Epoch: firstEpoch}
		_, err := server.transact(t.Context(), txn.Options{}, func(tx txn.Tx) ([]byte, error) {
			return nil, tx.Write(keys.Insert, backupMark.key(), wire.Append(nil, &mark{timestamp: backup}))
		})
		must(t, err)
		server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
			switch {
			case after < backup:
				return nil, 0, pgerr.New(pgerr.SnapshotTooOld, "trimmed")
			case after < large-1:
				return nil, after + 1, nil
			case after == large-1:
				return []txn.Commit{{Timestamp: large, Staged: txn.NewStaged(nil, func(func([]keys.Write) error) error { return gone })}}, large, nil
			}
			return nil, 1 << 62, nil
		}
		tail := &tail{Server: server}
		if must(t, tail.begin(t.Context())); (tail.after < large) != (gone == nil) {
			t.Errorf("the archive begins at %d, and the pieces of the commit at %d give %v", tail.after, large, gone)
		}
	}
}

func TestNewArchiveReachesBackToNoBackupOfAnotherHistory(t *testing.T) {
	epoch := firstEpoch()
	server := Server{Database: txntest.New(txntest.Options{}), Epoch: func() *cluster.Epoch { return epoch }}
	server.Log = func(context.Context, clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
		return nil, 1 << 62, nil
	}
	request := httptest.NewRequest(http.MethodPost, markPage(backupMark, historyOf(epoch), 1), nil)
	request.SetPathValue("kind", string(backupMark))
	server.Mark(httptest.NewRecorder(), request)
	for ; epoch.Generation < 2; epoch.Generation++ {
		tail := &tail{Server: server}
		if must(t, tail.begin(t.Context())); (tail.after <= 1) != (epoch.Generation == 0) {
			t.Errorf("in generation %d the archive begins at %d", epoch.Generation, tail.after)
		}
	}
}

func TestSearchForPiecesTakesAsLongAsTheLogsNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backup, large = 1, 100
		server := Server{Database: txntest.New(txntest.Options{}), Epoch: firstEpoch}
		_, err := server.transact(t.Context(), txn.Options{}, func(tx txn.Tx) ([]byte, error) {
			return nil, tx.Write(keys.Insert, backupMark.key(), wire.Append(nil, &mark{timestamp: backup}))
		})
		must(t, err)
		server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
			if time.Sleep(100 * time.Millisecond); after < large {
				return nil, after + 1, nil
			}
			gone := txn.NewStaged(nil, func(func([]keys.Write) error) error { return pgerr.New(pgerr.SnapshotTooOld, "trimmed") })
			return []txn.Commit{{Timestamp: after + 1, Staged: gone}}, after + 1, nil
		}
		if starts, err := server.firstStarts(t.Context()); err != nil || starts[0] <= large {
			t.Errorf("the archive may begin at %v: %v", starts, err)
		}
	})
}

// astray is a cluster whose clocks are all wrong alike.
type astray struct {
	txn.Database
	by time.Duration
}

func (a astray) Now() clock.Timestamp { return clock.Timestamp(time.Now().UnixNano()).Add(a.by) }
func (a astray) TimeOfDay() int64     { return int64(a.Now()) }

func TestArchiversClockShowsThatAllOthersAreWrong(t *testing.T) {
	for _, by := range []time.Duration{0, time.Hour, -time.Hour} {
		db := astray{txntest.New(txntest.Options{}), by}
		server := Server{Database: db, Unready: func() string { return "" }, Epoch: firstEpoch}
		server.Log = func(context.Context, clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
			return nil, db.Now(), nil
		}
		folder, err := place.Access{}.Folder(t.TempDir())
		must(t, err)
		f := fetcher{folder: folder, last: segment{interval: interval{1, db.Now()}, history: historyOf(firstEpoch())}}
		file, err := f.fetch(t.Context(), serve(t, http.HandlerFunc(server.Archive)), 0)
		if err != nil || file.lead.Round(time.Hour) != by || by == 0 && file.lead != 0 {
			t.Errorf("with clocks that are %v off, a file has the lead %v: %v", by, file.lead, err)
		}
	}
}
