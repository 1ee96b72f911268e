package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/migrate"
)

const (
	// DefaultRate, in rows a second, copies 60 million rows in well under five minutes.
	DefaultRate = 400_000

	// A backup that loses its snapshot is begun up to maxTries times. That outlasts a rolling restart.
	maxTries = 10
)

// Take writes a backup to a new file, at up to rate rows a second. The file gets its name only once it
// is whole, checked and durable. Stores keep a snapshot only while they run, so after restarts it may have to begin again.
func Take(ctx context.Context, client *admin.Client, file place.File, rate int, log io.Writer) error {
	for tries := 1; ; tries++ {
		err := take(ctx, client, file, rate, log, silenceLimit)
		switch {
		case tries == maxTries || file.IsPipe():
			return err
		case errors.Is(err, errSnapshotLost):
			fmt.Fprintln(log, "the stores have lost the snapshot, so the backup begins again at a newer one")
		case errors.Is(err, place.ErrBeginAgain):
			fmt.Fprintln(log, "the storage has dropped the upload, so the backup begins again at a newer snapshot")
		default:
			return err
		}
	}
}

func take(ctx context.Context, client *admin.Client, file place.File, rate int, log io.Writer, silence time.Duration) error {
	var h *header
	copied := newProgress(log, "copied")
	err := file.Stream(ctx, func(out io.Writer) error {
		return download(ctx, client, fmt.Sprint("/backup?rate=", rate, backupFile.query()), silence, func(body io.Reader) (err error) {
			h, err = read(io.TeeReader(body, out), copied.add)
			return err
		})
	})
	if errors.Is(err, place.ErrInDoubt) {
		return fmt.Errorf("the backup may have been made, as `tidewater backup check` can show: %w", err)
	} else if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	copied.end(h)
	noting, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if err := insist(noting, client, newThrottle(1), markPage(backupMark, h.history, h.taken), nil); err != nil {
		fmt.Fprintf(log, "the backup is whole, but the cluster's metrics do not show it: %v\n", err)
	}
	return nil
}

// download hands a page to read, and gives up if the node falls silent.
func download(ctx context.Context, client *admin.Client, page string, silence time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var arrived arrivals
	go func() { cancel(arrived.watch(ctx, client, silence)) }()
	body, err := client.Do(ctx, http.MethodGet, page, nil)
	if err == nil {
		defer body.Close()
		err = read(io.TeeReader(body, &arrived))
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Check reads a whole backup, and fails if it is damaged or partial, or if its schema contradicts itself.
func Check(ctx context.Context, file place.File, log io.Writer) error {
	_, flaws, err := check(ctx, file, log, func(*batch) {})
	if err == nil && len(flaws) > 0 {
		err = fmt.Errorf("%s is whole and can be restored, but its schema has the flaws above; drop or replace those parts after a restore", file)
	}
	return err
}

// check only logs the schema's flaws. They must not keep an operator from the rows.
func check(ctx context.Context, file place.File, log io.Writer, visit func(*batch)) (*header, []catalog.Flaw, error) {
	checked := newProgress(log, "checked")
	h, err := readFile(ctx, file, func(b *batch) error {
		visit(b)
		return checked.add(b)
	})
	var c *catalog.Catalog
	if err == nil {
		c, err = migrate.DecodeCatalog(h.catalog)
	}
	if err != nil {
		return nil, nil, errUnfit(file, err)
	}
	checked.end(h)
	flaws := c.Flaws()
	for _, flaw := range flaws {
		fmt.Fprintf(log, "a flaw in the schema: %s\n", flaw.Text)
	}
	return h, flaws, nil
}

func errUnfit(file place.File, why error) error {
	return fmt.Errorf("%s cannot be restored, and nothing was changed: %w", file, why)
}

func readFile(ctx context.Context, file place.File, visit func(*batch) error) (h *header, err error) {
	err = file.Read(ctx, func(content io.Reader) error {
		h, err = read(content, func(b *batch) error { return cmp.Or(visit(b), ctx.Err()) })
		return err
	})
	return h, err
}
