package workload

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgx/v5/pgconn"
)

// A source is where sessions read: at the nodes of some URLs, and in an exported snapshot if it names one.
type source struct {
	urls     []string
	snapshot string
}

func (from source) session() *session { return &session{urls: from.urls, snapshot: from.snapshot} }

// exportSnapshot takes a fresh snapshot, which any node can import by its name until the holder is closed.
func exportSnapshot(ctx context.Context, holder *session) (name string, err error) {
	ask := func(column int, sql func() string) error {
		return holder.retry(ctx, func(ctx context.Context, c *pgconn.PgConn) error {
			results, err := c.Exec(ctx, sql()).ReadAll()
			if err == nil {
				name = string(results[len(results)-1].Rows[0][column])
			}
			return err
		})
	}
	err = ask(0, func() string { return beginSnapshot + "SELECT pg_export_snapshot()" })
	if err == nil || transient(err) {
		return name, err
	}
	// That was PostgreSQL's way. Tidewater exports only the snapshot of a new slot.
	holder.close()
	holder.replication = true
	err = ask(2, func() string {
		return fmt.Sprintf("CREATE_REPLICATION_SLOT audit_%x TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT", rand.Uint64())
	})
	return name, err
}

const beginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "

// enterSnapshot opens a transaction in the session's snapshot, unless it has none or is in it.
func (s *session) enterSnapshot(ctx context.Context) error {
	sql := fmt.Sprintf("%sSET TRANSACTION SNAPSHOT '%s'", beginSnapshot, s.snapshot)
	switch status := s.conn.TxStatus(); {
	case s.snapshot == "" || status == 'T':
		return nil
	case status == 'E':
		sql = "ROLLBACK; " + sql
	}
	return s.conn.Exec(ctx, sql).Close()
}

// lostSnapshot reports whether a read has failed because its snapshot's holder is gone, or the stores no longer keep it.
func lostSnapshot(err error) bool {
	state := sqlState(err)
	return state == invalidValue || state == conflict || state == snapshotTooOld
}
