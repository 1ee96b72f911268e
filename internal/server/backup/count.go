package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/server/admin"
	"tidewater/internal/txn"
)

// A restore writes its rows unseen, so one that overwrote another, or never arrived, would show in no step's answer.
// So it has them counted before it lets anybody use them.

// tablesPerCount keeps a request's address within the 32 KiB that a node takes, at 17 bytes for each.
const tablesPerCount = 1024

// Count answers with the number of rows that the request's tables have in all.
func (s Server) Count(w http.ResponseWriter, r *http.Request) {
	var tables []keys.Table
	for _, text := range r.URL.Query()["table"] {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			http.Error(w, "this is no request of `tidewater restore`", http.StatusBadRequest)
			return
		}
		tables = append(tables, keys.Table(id))
	}
	session := s.Database.NewSession()
	defer session.Close()
	rows := 0
	tx, err := session.Begin(r.Context(), txn.Options{Isolation: txn.RepeatableRead})
	if err == nil {
		err = tx.Export(tables, func(keys.Key, []byte) error {
			if rows++; rows%1024 == 0 {
				return r.Context().Err()
			}
			return nil
		})
	}
	if answer(w, err); err == nil {
		fmt.Fprint(w, rows)
	}
}

// tally has the number of rows that were sent for each table or index. The database's own tables may have others too.
type tally map[keys.Table]int

func (t tally) add(b *batch) {
	for _, r := range b.rows {
		if table := r.key.Table(); table >= keys.FirstUserTable {
			t[table]++
		}
	}
}

// compare fails unless the cluster has as many.
func (t tally) compare(ctx context.Context, client *admin.Client, log io.Writer) error {
	for tables := range slices.Chunk(slices.Sorted(maps.Keys(t)), tablesPerCount) {
		sent, query := 0, url.Values{}
		for _, table := range tables {
			sent += t[table]
			query.Add("table", fmt.Sprint(uint32(table)))
		}
		found, err := askForCount(ctx, client, "/restore/count?"+query.Encode())
		if refusal, ok := errors.AsType[*admin.Refusal](err); ok && refusal.Code == http.StatusNotFound {
			fmt.Fprintln(log, "The node is of an earlier release, which cannot count the rows that have arrived.")
			return nil
		} else if err != nil {
			return fmt.Errorf("its rows could not be counted: %w", err)
		} else if found != sent {
			return fmt.Errorf("%d rows and index entries were sent, and the cluster has %d", sent, found)
		}
	}
	return nil
}

func askForCount(ctx context.Context, client *admin.Client, page string) (rows int, err error) {
	for failing := (time.Time{}); ; time.Sleep(retryPause) {
		err = download(ctx, client, page, silenceLimit, func(body io.Reader) error {
			_, err := fmt.Fscan(body, &rows)
			return err
		})
		if failing.IsZero() {
			failing = time.Now() // The first try may have taken minutes.
		}
		if err == nil || isFinal(err) || ctx.Err() != nil || time.Since(failing) > retryFor {
			return rows, err
		}
	}
}
