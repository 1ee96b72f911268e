package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/sql/catalog"
)

const (
	// batchesAtOnce hides the wide-area round trip that each batch of a restore takes. It is the most: see throttle.
	batchesAtOnce = 16
	// A step of a restore is repeated for retryFor, which outlasts a fail-over or a node's restart.
	retryFor, retryPause = time.Minute, 250 * time.Millisecond
)

// Selection says what to restore. The zero value is all of the backup, as it is.
type Selection struct {
	// Archive, if not nil, has the commits by which the backup is rolled forward.
	Archive *place.Folder
	// Before is the first moment to leave out, or zero for none.
	Before Moment
	// Scratch is a folder for the rows that were written since the backup, or "" for the system's.
	Scratch string
	// Table, if not "", is the only one to restore, into a cluster that is in use. As is its name there, by default the same.
	Table, As string
}

// image is a database at one timestamp, which has been checked and is ready to be loaded.
type image struct {
	*header
	// each hands all rows to visit, which may keep them.
	each func(visit func(*batch) error) error
}

// Restore checks a backup and the part of the archive that it needs, and only then loads them. If it is interrupted it may be run again.
// All of a database goes only into a cluster that has never had a schema, which shows no tables until the end.
func Restore(ctx context.Context, client *admin.Client, file place.File, selection Selection, log io.Writer) error {
	file, release, err := file.Local(ctx)
	if err != nil {
		return errUnfit(file, err)
	}
	defer release()
	m, err := checkedImage(ctx, file, log)
	if err != nil {
		return err
	}
	if selection.Archive != nil {
		written, err := newOverlay(vfs.Default, selection.Scratch)
		if err != nil {
			return errUnfit(file, err)
		}
		defer written.close()
		if m, err = rollForward(ctx, m, written, selection, log); err != nil {
			return fmt.Errorf("the archive in %s cannot roll %s forward, and nothing was changed: %w", selection.Archive, file, err)
		}
	}
	if selection.Table != "" {
		return restoreTable(ctx, client, m, selection, log)
	}
	address := fmt.Sprintf("/restore/%016x/", m.id)
	opening, err := m.openingCatalog()
	if err != nil {
		return errUnfit(file, err)
	}
	if _, err := beginRestore(ctx, client, address, opening); err != nil {
		return err
	}
	return m.load(ctx, client, address, batchesAtOnce, m.catalog, log)
}

// openingCatalog returns the catalog by which a node decides whether its cluster can take the image. The stored one may
// understate the format: it follows its cluster's a little later, while the names of transactions do so at once.
func (m image) openingCatalog() ([]byte, error) {
	if m.format <= backupFile.untied {
		return m.catalog, nil
	}
	c, err := catalog.Decode[catalog.Catalog](m.catalog)
	if err != nil {
		return nil, err
	}
	c.RowFormat = max(c.RowFormat, wire.Format10)
	return catalog.Encode(c), nil
}

var errFileChanged = errors.New("the file has changed since it was checked")

func checkedImage(ctx context.Context, file place.File, log io.Writer) (image, error) {
	// What has been loaded stays. So the second reading cannot wait for the file's end to tell that it differs from the first.
	var sums [][sha256.Size]byte
	var encoded []byte
	sumOf := func(b *batch) [sha256.Size]byte {
		encoded = wire.Append(encoded[:0], b)
		return sha256.Sum256(encoded)
	}
	h, _, err := check(ctx, file, log, func(b *batch) { sums = append(sums, sumOf(b)) })
	return image{h, func(visit func(*batch) error) error {
		left := sums
		_, err := readFile(ctx, file, func(b *batch) error {
			if len(left) == 0 || left[0] != sumOf(b) {
				return errFileChanged
			}
			left = left[1:]
			return visit(b)
		})
		if err == nil && len(left) > 0 {
			return errFileChanged
		}
		return err
	}}, err
}

// beginRestore is not repeated, so that a wrong URL is reported at once.
func beginRestore(ctx context.Context, client *admin.Client, address string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, retryFor)
	defer cancel()
	answer, err := client.Do(ctx, http.MethodPost, address+"begin", body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

// load takes the steps of a restore that follow its beginning. finish is the body of the last.
func (m image) load(ctx context.Context, client *admin.Client, address string, atOnce int, finish []byte, log io.Writer) error {
	loaded, pace, sent := newProgress(log, "loaded"), newThrottle(atOnce), tally{}
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(atOnce)
	err := m.each(func(b *batch) error {
		sent.add(b)
		senders.Go(func() error { return insist(sending, client, pace, address+"rows", wire.Append(nil, b)) })
		return errors.Join(loaded.add(b), sending.Err())
	})
	if err = cmp.Or(senders.Wait(), err); err == nil {
		err = sent.compare(ctx, client, log)
	}
	if err == nil {
		err = insist(ctx, client, pace, address+"finish", finish)
	}
	if err != nil {
		return fmt.Errorf("the restore did not finish, and may be run again: %w", err)
	}
	loaded.end(m.header)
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
		if err == nil || isFinal(err) || ctx.Err() != nil || time.Since(start) > retryFor {
			return err
		}
	}
}

// isFinal reports whether a node has said that trying again will not help.
func isFinal(err error) bool {
	refusal, refused := errors.AsType[*admin.Refusal](err)
	return refused && refusal.Code != http.StatusServiceUnavailable || HasEnded(err)
}
