package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
)

const (
	// DefaultRate, in rows a second, copies 700 million rows in the hour that a snapshot is kept.
	DefaultRate = 200_000

	// batchesAtOnce hides the wide-area round trip that each batch of a restore takes.
	batchesAtOnce = 16
)

// Take writes a backup to a new file, at up to rate rows a second. The file gets its name only once it
// is whole, checked and on disk.
func Take(ctx context.Context, client *admin.Client, path string, rate int, log io.Writer) error {
	return take(ctx, client, path, rate, log, silenceLimit)
}

func take(ctx context.Context, client *admin.Client, path string, rate int, log io.Writer, silence time.Duration) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and a backup never replaces a file; give another name", path)
	}
	var h *header
	copied := newProgress(log, "copied")
	err := download(ctx, client, fmt.Sprint("/backup?rate=", rate), silence, path, func(body io.Reader) (_ string, err error) {
		h, err = read(body, copied.add)
		return path, err
	})
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	copied.end(h)
	return nil
}

// partial is in the name of a file that is still being written.
const partial = ".partial-"

// download copies a page into a file beside near, while check reads it. Only if that succeeds does the file get the
// path that check returns, and it is then on disk.
func download(ctx context.Context, client *admin.Client, page string, silence time.Duration, near string, check func(io.Reader) (string, error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var arrived arrivals
	go func() { cancel(arrived.watch(ctx, client, silence)) }()
	body, err := client.Do(ctx, http.MethodGet, page, nil)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	file, err := os.CreateTemp(filepath.Dir(near), filepath.Base(near)+partial)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()

	path, err := check(io.TeeReader(body, io.MultiWriter(&arrived, file)))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Check reads a whole backup, and fails if it is damaged or partial.
func Check(ctx context.Context, path string, log io.Writer) error {
	_, err := check(ctx, path, log)
	return err
}

func check(ctx context.Context, path string, log io.Writer) (*header, error) {
	checked := newProgress(log, "checked")
	h, err := readFile(path, func(b *batch) error { return errors.Join(checked.add(b), ctx.Err()) })
	if err != nil {
		return nil, fmt.Errorf("%s cannot be restored, and nothing was changed: %w", path, err)
	}
	checked.end(h)
	return h, nil
}

func readFile(path string, visit func(*batch) error) (*header, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return read(file, visit)
}

// Restore checks a backup, and then loads it into a cluster that has never had a schema. If point names an archive, it
// loads the rows as they were at that point instead. If it is interrupted, the cluster shows no tables, and it may be run again.
func Restore(ctx context.Context, client *admin.Client, path string, point Point, log io.Writer) error {
	h, err := check(ctx, path, log)
	if err != nil {
		return err
	}
	rows := func(visit func(*batch) error) error {
		again, err := readFile(path, visit)
		if err == nil && again.id != h.id {
			return errors.New("the file was replaced while it was being read")
		}
		return err
	}
	if point.Archive == "" {
		return load(ctx, client, h, rows, log)
	}
	later, err := rollForward(ctx, h, point, log)
	if err != nil {
		return fmt.Errorf("the archive in %s cannot be restored, and nothing was changed: %w", point.Archive, err)
	}
	defer later.close()
	return load(ctx, client, later.header, later.over(rows), log)
}

// source hands each batch of a database's rows to visit, which may keep it. No key comes twice, so their order is of no matter.
type source func(visit func(*batch) error) error

func load(ctx context.Context, client *admin.Client, h *header, rows source, log io.Writer) error {
	address := fmt.Sprintf("/restore/%016x/", h.id)
	// The first step is not repeated, so that a wrong URL is reported at once.
	beginning, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	if err := client.Post(beginning, address+"begin", h.catalog); err != nil {
		return err
	}
	loaded := newProgress(log, "loaded")
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(batchesAtOnce)
	err := rows(func(b *batch) error {
		senders.Go(func() error { return insist(sending, client, address+"rows", wire.Append(nil, b)) })
		return errors.Join(loaded.add(b), sending.Err())
	})
	if err = cmp.Or(senders.Wait(), err); err == nil {
		err = insist(ctx, client, address+"finish", h.catalog)
	}
	if err != nil {
		return fmt.Errorf("the restore did not finish, and may be run again: %w", err)
	}
	loaded.end(h)
	return nil
}

func insist(ctx context.Context, client *admin.Client, path string, body []byte) error {
	for start := time.Now(); ; time.Sleep(retryPause) {
		attempt, cancel := context.WithTimeout(ctx, retryFor)
		err := client.Post(attempt, path, body)
		cancel()
		refusal, refused := errors.AsType[*admin.Refusal](err)
		final := err == nil || refused && refusal.Code != http.StatusServiceUnavailable
		if final || ctx.Err() != nil || time.Since(start) > retryFor {
			return err
		}
	}
}

// progress writes a line a second.
type progress struct {
	log         io.Writer
	verb        string
	start, said time.Time
	rows        int
}

func newProgress(log io.Writer, verb string) *progress {
	return &progress{log: log, verb: verb, start: time.Now(), said: time.Now()}
}

func (p *progress) add(b *batch) error {
	p.rows += len(b.rows)
	if time.Since(p.said) >= time.Second {
		p.said = time.Now()
		fmt.Fprintf(p.log, "%3d%%  %s %d rows\n", 100*int(b.rows[len(b.rows)-1].key.Bucket())/keys.Buckets, p.verb, p.rows)
	}
	return nil
}

func (p *progress) end(h *header) {
	fmt.Fprintf(p.log, "100%%  %s %d rows in %.1f s: cluster %s as of %s\n",
		p.verb, p.rows, time.Since(p.start).Seconds(), h.cluster, moment(h.taken))
}

// moment spells a timestamp both ways in which an operator may give one.
func moment(ts clock.Timestamp) string {
	return fmt.Sprintf("%s UTC (timestamp %d)", time.Unix(0, int64(ts)).UTC().Format(time.DateTime), ts)
}
