package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

func TestDroppedSuperuserGetsNoLaterCommit(t *testing.T) {
	server := Server{Database: txntest.New(txntest.Options{}), Unready: func() string { return "" }, Epoch: firstEpoch, User: new("fired")}
	setRoles := func(roles ...*catalog.Role) error {
		_, err := server.transact(t.Context(), txn.Options{}, func(tx txn.Tx) ([]byte, error) {
			c := catalog.Empty()
			c.Roles = roles
			return nil, publish(tx, c)
		})
		return err
	}
	must(t, setRoles(&catalog.Role{Name: "fired", Superuser: true}))
	const dropped = 3
	server.Log = func(_ context.Context, after clock.Timestamp) (_ []txn.Commit, through clock.Timestamp, err error) {
		if through = after + 1; through == dropped {
			err = setRoles()
		} else if through > dropped {
			err = io.EOF
		}
		return nil, through, err
	}
	f := &fetcher{folder: newStory(t, 1).folder, last: segment{interval: interval{0, 1}, history: 1}}
	if file, err := f.fetch(t.Context(), serve(t, http.HandlerFunc(server.Archive)), time.Hour); err != nil || file.through >= dropped {
		t.Errorf("the file is %s, with %v", file.name(), err)
	}
	err := Take(t.Context(), serve(t, http.HandlerFunc(server.Backup)), f.folder.File("backup"), DefaultRate, io.Discard)
	if !strings.Contains(fmt.Sprint(err), "only a superuser") {
		t.Errorf("a backup that had been let in gave %v", err)
	}
}
