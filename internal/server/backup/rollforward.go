package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/sql/catalog"
)

// The commits of an archive are not replayed into the cluster. They are first folded into the last write of each key. So all of
// the archive has been checked before the cluster is touched, a hot row is loaded once, and a batch may still be repeated
// or overtaken without harm.

// rollForward returns what a backup would hold that was taken just before the selected moment. It keeps the commits in written.
func rollForward(ctx context.Context, base image, written *overlay, selection Selection, log io.Writer) (image, error) {
	if base.format < firstWithHistory {
		return image{}, errors.New("the backup is from a release that kept no archive; restore it without --archive")
	}
	a, err := awaitArchive(ctx, selection.Archive, selection.Before.timestamp-1)
	if err != nil {
		return image{}, err
	}
	wanted := interval{base.taken, max(a.last().through, base.taken)}
	if before := selection.Before.timestamp; before > base.taken {
		wanted.through = before - 1
	} else if before != 0 {
		return image{}, fmt.Errorf("the backup is as of %s, which is not before %s; use an earlier one", moment(base.taken), moment(before))
	}
	segments, err := a.covering(base.history, base.epoch, wanted)
	if err != nil {
		return image{}, err
	}
	if selection.Before.isTime {
		if err := a.checkTime(ctx, base.history, selection.Before.timestamp); err != nil {
			return image{}, fmt.Errorf("%w; give --before a commit timestamp", err)
		}
	}
	if err := a.fold(ctx, segments, wanted, written, log); err != nil {
		return image{}, err
	}
	c, err := catalogAfter(base, written)
	if err != nil {
		return image{}, err
	}
	h := *base.header
	if slices.ContainsFunc(segments, segment.tied) { // An upgrade may have been finalized since the backup.
		h.format = backupFile.newest
	}
	// The id depends on the moment, so that an unfinished restore cannot be finished to another.
	h.id, h.taken, h.catalog = h.id+uint64(wanted.through-wanted.after), wanted.through, catalog.Encode(c)
	return image{&h, func(visit func(*batch) error) error { return merge(base, written, liveTables(c), visit) }}, nil
}

// awaitArchive opens an archive. A timestamp that has only just passed may be in the archiver's next file, so it waits for that.
func awaitArchive(ctx context.Context, folder *place.Folder, through clock.Timestamp) (*archive, error) {
	const patience = 6 * DefaultEvery
	for {
		a, err := openArchive(ctx, folder)
		if err != nil || a.last().through >= through || time.Since(time.Unix(0, int64(through))).Abs() > patience {
			return a, err
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// fold puts an interval's writes into an overlay.
func (a *archive) fold(ctx context.Context, segments []segment, wanted interval, written *overlay, log io.Writer) error {
	count, reached, began, said := 0, wanted.after, time.Now(), time.Now()
	for i, s := range segments {
		after, last := reached, reached
		err := a.read(ctx, s, func(k *chunk) error {
			for _, c := range k.commits {
				if c.timestamp <= after || c.timestamp > wanted.through {
					continue
				}
				if written.put(c.writes); c.timestamp != last {
					count, last = count+1, c.timestamp
				}
			}
			reached = max(reached, k.through)
			return written.failed()
		})
		if err != nil {
			return err
		}
		if time.Since(said) >= time.Second {
			said = time.Now()
			fmt.Fprintf(log, "%3d%%  rolled %d commits forward\n", 100*i/len(segments), count)
		}
	}
	if err := written.settle(); err != nil {
		return err
	}
	fmt.Fprintf(log, "100%%  rolled %d commits forward in %.1f s, as with --before %d\n", count, time.Since(began).Seconds(), wanted.through+1)
	return nil
}

func catalogAfter(base image, written *overlay) (*catalog.Catalog, error) {
	stored, err := catalog.Read(written)
	if errors.Is(err, catalog.ErrMissing) {
		return catalog.Decode[catalog.Catalog](base.catalog) // The schema has not changed since.
	} else if err != nil {
		return nil, err
	}
	c, err := stored.Decode()
	if err != nil {
		return nil, err
	}
	if newest := max(c.Format, c.RowFormat); newest > wire.Spoken.Newest {
		return nil, wire.Spoken.CheckFile("the catalog", newest)
	}
	c.DropTemporary()
	return c, nil
}

// merge visits the rows that some tables have once written is laid over base. It goes bucket by bucket, so that progress shows.
func merge(base image, written *overlay, tables []keys.Table, visit func(*batch) error) error {
	live := map[keys.Table]bool{}
	for _, table := range tables {
		live[table] = true
	}
	out, merged := batcher{visit: visit}, 0
	addWrittenBelow := func(bucket int) (err error) {
		for ; merged < bucket && err == nil; merged++ {
			err = written.each(keys.Bucket(merged), func(key keys.Key, value []byte) error {
				if !live[key.Table()] {
					return nil
				}
				return out.add(key, value)
			})
		}
		return err
	}
	err := base.each(func(b *batch) error {
		untouched, err := written.without(b.rows)
		for _, r := range untouched {
			if err == nil && live[r.key.Table()] {
				err = out.add(r.key, r.value)
			}
		}
		if err != nil {
			return err
		}
		return addWrittenBelow(int(b.rows[0].key.Bucket()))
	})
	if err == nil {
		err = addWrittenBelow(keys.Buckets)
	}
	if err != nil {
		return err
	}
	return out.flush()
}
