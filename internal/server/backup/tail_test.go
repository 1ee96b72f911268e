package backup

import (
	"context"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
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
