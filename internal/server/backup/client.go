package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/migrate"
)

const (
	// DefaultRate, in rows a second, copies 700 million rows in the hour that a snapshot is kept.
	DefaultRate = 200_000

	// A backup that loses its snapshot within snapshotLife is begun up to maxTries times. That outlasts a rolling restart.
	snapshotLife, maxTries = time.Hour, 10

	// batchesAtOnce hides the wide-area round trip that each batch of a restore takes. It is the most: see throttle.
	batchesAtOnce = 16
	// A step of a restore is repeated for retryFor, which outlasts a fail-over or a node's restart.
	retryFor, retryPause = time.Minute, 250 * time.Millisecond
)

// Take writes a backup to a new file, at up to rate rows a second. The file gets its name only once it
// is whole, checked and on disk. Stores keep a snapshot only while they run, so after restarts it may have to begin again.
func Take(ctx context.Context, client *admin.Client, path string, rate int, log io.Writer) error {
	for tries := 1; ; tries++ {
		began := time.Now()
		err := take(ctx, client, path, rate, log, silenceLimit)
		// One that was merely too slow would be so again.
		if !errors.Is(err, errSnapshotLost) || tries == maxTries || time.Since(began) >= snapshotLife {
			return err
		}
		fmt.Fprintln(log, "the stores have lost the snapshot, so the backup begins again at a newer one")
	}
}

func take(ctx context.Context, client *admin.Client, path string, rate int, log io.Writer, silence time.Duration) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and a backup never replaces a file; give another name", path)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var arrived arrivals
	go func() { cancel(arrived.watch(ctx, client, silence)) }()
	body, err := client.Do(ctx, http.MethodGet, fmt.Sprint("/backup?rate=", rate), nil)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()

	copied := newProgress(log, "copied")
	h, err := read(io.TeeReader(body, io.MultiWriter(&arrived, file)), copied.add)
	if err != nil {
		return fmt.Errorf("no backup was made: %w", cmp.Or(context.Cause(ctx), err))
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
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	copied.end(h)
	return nil
}

// Check reads a whole backup, and fails if it is damaged or partial, or if its schema contradicts itself.
func Check(ctx context.Context, path string, log io.Writer) error {
	_, flaws, err := check(ctx, path, log, func(*batch) {})
	if err == nil && len(flaws) > 0 {
		err = fmt.Errorf("%s is whole and can be restored, but its schema has the flaws above; drop or replace those parts after a restore", path)
	}
	return err
}

// check only logs the schema's flaws. They must not keep an operator from the rows.
func check(ctx context.Context, path string, log io.Writer, visit func(*batch)) (*header, []catalog.Flaw, error) {
	checked := newProgress(log, "checked")
	h, err := readFile(path, func(b *batch) error {
		visit(b)
		return errors.Join(checked.add(b), ctx.Err())
	})
	var c *catalog.Catalog
	if err == nil {
		c, err = migrate.DecodeCatalog(h.catalog)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s cannot be restored, and nothing was changed: %w", path, err)
	}
	checked.end(h)
	flaws := c.Flaws()
	for _, flaw := range flaws {
		fmt.Fprintf(log, "a flaw in the schema: %s\n", flaw.Text)
	}
	return h, flaws, nil
}

func readFile(path string, visit func(*batch) error) (*header, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return read(file, visit)
}

var errFileChanged = errors.New("the file has changed since it was checked")

// Restore checks a backup, and then loads it into a cluster that has never had a schema. If it is
// interrupted, the cluster shows no tables, and it may be run again.
func Restore(ctx context.Context, client *admin.Client, path string, log io.Writer) error {
	// What has been loaded stays. So the second reading cannot wait for the file's end to tell that it differs from the first.
	var sums [][sha256.Size]byte
	h, _, err := check(ctx, path, log, func(b *batch) { sums = append(sums, sha256.Sum256(wire.Append(nil, b))) })
	if err != nil {
		return err
	}
	address := fmt.Sprintf("/restore/%016x/", h.id)
	// The first step is not repeated, so that a wrong URL is reported at once.
	beginning, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	if err := client.Post(beginning, address+"begin", h.catalog); err != nil {
		return err
	}
	loaded, pace := newProgress(log, "loaded"), newThrottle()
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(batchesAtOnce)
	_, err = readFile(path, func(b *batch) error {
		body := wire.Append(nil, b)
		if len(sums) == 0 || sums[0] != sha256.Sum256(body) {
			return errFileChanged
		}
		sums = sums[1:]
		senders.Go(func() error { return insist(sending, client, pace, address+"rows", body) })
		return errors.Join(loaded.add(b), sending.Err())
	})
	if failed := senders.Wait(); failed != nil {
		err = failed
	} else if err == nil && len(sums) > 0 {
		err = errFileChanged
	} else if err == nil {
		err = insist(ctx, client, pace, address+"finish", h.catalog)
	}
	if err != nil {
		return fmt.Errorf("the restore did not finish, and may be run again: %w", err)
	}
	loaded.end(h)
	return nil
}

func insist(ctx context.Context, client *admin.Client, pace *throttle, path string, body []byte) error {
	for start := (time.Time{}); ; time.Sleep(retryPause) {
		err := pace.run(func() error {
			start = cmp.Or(start, time.Now()) // The wait for its first turn does not count.
			attempt, cancel := context.WithTimeout(ctx, retryFor)
			defer cancel()
			return client.Post(attempt, path, body)
		})
		refusal, refused := errors.AsType[*admin.Refusal](err)
		if err == nil || refused && refusal.Code != http.StatusServiceUnavailable || ctx.Err() != nil || time.Since(start) > retryFor {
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
	fmt.Fprintf(p.log, "100%%  %s %d rows in %.1f s: cluster %s as of %s UTC\n",
		p.verb, p.rows, time.Since(p.start).Seconds(), h.cluster, time.Unix(0, int64(h.taken)).UTC().Format(time.DateTime))
}
