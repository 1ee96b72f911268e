package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/server/admin"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// forgetful is a database whose first few transactions fail half way through the buckets.
type forgetful struct {
	txn.Database
	code         pgerr.Code
	losses, seen atomic.Int32
}

type forgetfulSession struct {
	txn.Session
	db *forgetful
}

type forgotten struct {
	txn.Open
	code pgerr.Code
}

func (db *forgetful) NewSession() txn.Session { return forgetfulSession{db.Database.NewSession(), db} }

func (s forgetfulSession) Begin(ctx context.Context, opts txn.Options) (txn.Open, error) {
	tx, err := s.Session.Begin(ctx, opts)
	if s.db.seen.Add(1) <= s.db.losses.Load() {
		tx = forgotten{tx, s.db.code}
	}
	return tx, err
}

func (tx forgotten) Export(tables []keys.Table, visit func(keys.Key, []byte) error) error {
	if err := tx.Open.Export(tables[:len(tables)/2], visit); err != nil {
		return err
	}
	return &pgerr.Error{Code: tx.code, Message: "the scan has failed"}
}

func TestBackupBeginsAgainWhenItsSnapshotIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		code                 pgerr.Code
		losses, tries, files int
	}{
		"a few times":     {pgerr.SerializationFailure, 3, 4, 1},
		"every time":      {pgerr.SerializationFailure, 100, 10, 0},
		"another failure": {pgerr.Overloaded, 1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			db := &forgetful{Database: txntest.New(txntest.Options{}), code: c.code}
			db.losses.Store(int32(c.losses))
			mux := http.NewServeMux()
			mux.HandleFunc("/backup", Server{Database: db, Epoch: firstEpoch}.Backup)
			node := httptest.NewServer(mux)
			defer node.Close()
			client, err := admin.NewClient(admin.Target{URL: node.URL})
			if err != nil {
				t.Fatal(err)
			}
			path := filepath.Join(t.TempDir(), "backup")
			if err = Take(t.Context(), client, fileAt(t, path), DefaultRate, io.Discard); err == nil {
				err = Check(t.Context(), fileAt(t, path), io.Discard)
			}
			left, _ := os.ReadDir(filepath.Dir(path))
			if tries := int(db.seen.Load()); tries != c.tries || len(left) != c.files || (err == nil) != (c.files == 1) {
				t.Errorf("after %d tries it ended with %v, and left %v", tries, err, left)
			}
		})
	}
}

// The file is read once to be checked, and again to be loaded. Whatever is loaded stays, also if the restore is run again.
func TestRestoreLoadsOnlyWhatItHasChecked(t *testing.T) {
	checked, _ := sample(t, nil)
	var other bytes.Buffer
	w, err := newWriter(&other, backupFile)
	if err != nil {
		t.Fatal(err)
	}
	stranger := row{keys.Append(nil, keys.FirstUserTable, []byte("stranger")), []byte("v")}
	path := filepath.Join(t.TempDir(), "backup")
	err = errors.Join(w.write(headerFrame, &header{format: backupFile.newest, id: 8, catalog: []byte("{}")}), w.write(bodyFrame, &batch{[]row{stranger}}), w.finish(nil))
	if err := errors.Join(err, os.WriteFile(path, checked, 0o600)); err != nil {
		t.Fatal(err)
	}
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/begin") {
			t.Errorf("%s was sent from a file that had not been checked", r.URL.Path)
		} else if err := os.WriteFile(path, other.Bytes(), 0o600); err != nil {
			t.Error(err)
		}
	}))
	defer node.Close()
	client, err := admin.NewClient(admin.Target{URL: node.URL})
	if err != nil {
		t.Fatal(err)
	}
	if err := Restore(t.Context(), client, fileAt(t, path), Selection{}, io.Discard); err == nil {
		t.Error("the restore has succeeded")
	}
}

// On a narrow link, many batches would queue for longer than a commit may take.
func TestRestoreSendsOneBatchAtATimeUntilOneHasGoneWell(t *testing.T) {
	var file bytes.Buffer
	w, err := newWriter(&file, backupFile)
	if err != nil {
		t.Fatal(err)
	}
	err = w.write(headerFrame, &header{format: backupFile.newest, id: 8, catalog: []byte("{}")})
	for i := range byte(batchesAtOnce) {
		err = errors.Join(err, w.write(bodyFrame, &batch{[]row{{keys.Append(nil, keys.FirstUserTable, []byte{i}), []byte("v")}}}))
	}
	path := filepath.Join(t.TempDir(), "backup")
	if err := errors.Join(err, w.finish(nil), os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	const refusals = 3
	var arrived, answered atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/restore/count" {
			fmt.Fprint(w, answered.Load())
		} else if strings.HasSuffix(r.URL.Path, "/rows") {
			if n := arrived.Add(1); n <= refusals {
				time.Sleep(50 * time.Millisecond) // for another to come, if it may
				if arrived.Load() != n {
					t.Error("a batch was sent beside one that was about to fail")
				}
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				answered.Add(1)
			}
		}
	}))
	defer node.Close()
	client, err := admin.NewClient(admin.Target{URL: node.URL})
	if err != nil {
		t.Fatal(err)
	}
	if err := Restore(t.Context(), client, fileAt(t, path), Selection{}, io.Discard); err != nil || answered.Load() != batchesAtOnce {
		t.Errorf("the restore has loaded %d batches, and ended with %v", answered.Load(), err)
	}
}

func TestThrottleWidensAndNarrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		th := newThrottle(batchesAtOnce)
		for _, step := range []struct {
			takes        time.Duration
			times, limit int
		}{{slowBatch / 4, 100, batchesAtOnce}, {slowBatch, 1, batchesAtOnce / 2}, {slowBatch, 100, 1}} {
			for range step.times {
				_ = th.run(func() error { time.Sleep(step.takes); return nil })
			}
			if th.limit != step.limit {
				t.Errorf("after batches of %v the limit is %d, and not %d", step.takes, th.limit, step.limit)
			}
		}
	})
}
