package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// The SQLSTATEs that the workload tells apart.
const (
	invalidValue    = "22023"
	uniqueViolation = "23505"
	conflict        = "40001"
	fateUnknown     = "40003"
	deadlock        = "40P01"
	undefinedTable  = "42P01"
	duplicateTable  = "42P07"
	overloaded      = "53000"
	lockTimeout     = "55P03"
	shuttingDown    = "57P01"
	cannotServe     = "57P03"
	snapshotTooOld  = "72000"
)

// sqlState returns the server's code for err, or "" if the server did not answer. A pooler says that with a code of class 08.
func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && !strings.HasPrefix(e.Code, "08") {
		return e.Code
	}
	return ""
}

// inDoubt reports whether a transaction that ended with err may have committed.
func inDoubt(err error) bool {
	state := sqlState(err)
	return !errors.Is(err, errNotSent) && (state == "" || state == fateUnknown)
}

// transient reports whether another try may succeed.
func transient(err error) bool {
	switch sqlState(err) {
	case "", conflict, fateUnknown, deadlock, overloaded, lockTimeout, shuttingDown, cannotServe:
		return true
	}
	return false
}

var binaryFormat = []int16{1}

// integer decodes a boolean, int or bigint in binary format.
func integer(b []byte) int64 {
	switch len(b) {
	case 1:
		return int64(b[0])
	case 4:
		return int64(int32(binary.BigEndian.Uint32(b)))
	case 8:
		return int64(binary.BigEndian.Uint64(b))
	}
	return 0
}

const (
	connectTimeout = 15 * time.Second
	// statementTimeout bounds one try of a load or a scan, so that a hung node is left.
	statementTimeout = 2 * time.Minute
	// retryFor is how long a session keeps trying after its first failure.
	retryFor = time.Minute
)

// A session does the work that is not timed: loading and auditing. It moves among its URLs
// when one fails.
type session struct {
	urls []string
	// snapshot, if set, names the one in which all its queries read.
	snapshot string
	// replication says that its connections take the commands for slots.
	replication bool
	next        int
	conn        *pgconn.PgConn
}

var errNoURL = errors.New("no URL was given; name the nodes with --url or --lab")

// connect tries each URL once.
func (s *session) connect(ctx context.Context) error {
	err := errNoURL
	for range s.urls {
		attempt, cancel := context.WithTimeout(ctx, connectTimeout)
		s.conn, err = s.dial(attempt, s.urls[s.next%len(s.urls)])
		cancel()
		s.next++
		if err == nil {
			return nil
		}
	}
	return err
}

func (s *session) dial(ctx context.Context, url string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	if s.replication {
		config.RuntimeParams["replication"] = "database"
	}
	return pgconn.ConnectConfig(ctx, config)
}

func (s *session) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		s.conn.Close(ctx)
		s.conn = nil
	}
}

// retry calls try, which must be safe to repeat, until it succeeds or fails for good.
func (s *session) retry(ctx context.Context, try func(context.Context, *pgconn.PgConn) error) error {
	if s.conn == nil {
		// A URL that is simply wrong should be reported at once.
		if err := s.connect(ctx); err != nil && sqlState(err) != cannotServe {
			return err
		}
	}
	var deadline time.Time
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := s.tryOnce(ctx, try)
		if deadline.IsZero() {
			deadline = time.Now().Add(retryFor)
		}
		if err == nil || !transient(err) || time.Now().After(deadline) {
			return err
		}
		if state := sqlState(err); state != conflict && state != overloaded && state != lockTimeout {
			s.close()
		}
		if !sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (s *session) tryOnce(ctx context.Context, try func(context.Context, *pgconn.PgConn) error) error {
	if s.conn == nil {
		if err := s.connect(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	if err := s.enterSnapshot(ctx); err != nil {
		return err
	}
	return try(ctx, s.conn)
}

// query hands each row to row, in binary format. Before each try it calls reset, if there is one.
func (s *session) query(ctx context.Context, sql string, reset func(), row func([][]byte)) error {
	return s.queryAs(ctx, binaryFormat, sql, reset, row)
}

func (s *session) queryAs(ctx context.Context, format []int16, sql string, reset func(), row func([][]byte)) error {
	err := s.retry(ctx, func(ctx context.Context, c *pgconn.PgConn) error {
		if reset != nil {
			reset()
		}
		rows := c.ExecParams(ctx, sql, nil, nil, nil, format)
		for rows.NextRow() {
			row(rows.Values())
		}
		_, err := rows.Close()
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	return nil
}

// inParallel does jobs 0 to n-1 on a number of sessions, which it spreads over the source's nodes.
func inParallel(ctx context.Context, from source, sessions, n int, do func(context.Context, *session, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for i := range min(sessions, n) {
		group.Go(func() error {
			s := from.session()
			s.next = i
			defer s.close()
			for job := int(taken.Add(1)) - 1; job < n; job = int(taken.Add(1)) - 1 {
				if err := do(ctx, s, job); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
