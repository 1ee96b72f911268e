package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

// Point says how far a backup is to be rolled forward.
type Point struct {
	// Archive is the archive's folder, or "" for the backup alone.
	Archive string
	// Before is the first timestamp to leave out, or 0 for all that the archive has.
	Before clock.Timestamp
	// Scratch is where to keep the rows that were written since the backup, or "" for the system's temporary folder.
	Scratch string
}

// ParseMoment reads a commit timestamp, or a time. One without a zone is in UTC.
func ParseMoment(text string) (clock.Timestamp, error) {
	if ts, err := strconv.ParseInt(text, 10, 64); err == nil && ts > 0 {
		return clock.Timestamp(ts), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, time.DateTime + "Z07", time.DateTime + "Z07:00"} {
		if t, err := time.Parse(layout, text); err == nil && time.Unix(0, t.UnixNano()).Equal(t) && t.UnixNano() > 0 {
			return clock.Timestamp(t.UnixNano()), nil
		}
	}
	return 0, fmt.Errorf("%q is neither a commit timestamp nor a time such as \"2027-01-05 14:30:00\"", text)
}

// rolled is a backup that has been rolled forward.
//
// The commits are not replayed into the cluster. They are folded into the last write of each key first, here. So all of
// the archive has been checked before the cluster is touched, a hot row is loaded once, and a batch may still be repeated
// or overtaken without harm.
type rolled struct {
	// header is what a backup that was taken at the point would have.
	header *header
	tables map[keys.Table]bool
	*overlay
}

func rollForward(ctx context.Context, base *header, point Point, log io.Writer) (*rolled, error) {
	a, err := openArchive(point.Archive)
	if err != nil {
		return nil, err
	}
	wanted := interval{base.taken, max(a.end(), base.taken)}
	if point.Before != 0 {
		wanted.through = point.Before - 1
	}
	switch {
	case base.origin == 0:
		return nil, errors.New("the backup is from a release that kept no archive")
	case wanted.through < wanted.after:
		return nil, fmt.Errorf("the backup is as of %s, which is not before %s; use an earlier one", moment(base.taken), moment(point.Before))
	}
	a.origin = base.origin
	files, err := a.covering(wanted)
	if err != nil {
		return nil, err
	}
	r := new(rolled)
	if r.overlay, err = newOverlay(point.Scratch); err != nil {
		return nil, err
	}
	if err = r.fold(ctx, a, files, wanted, log); err == nil {
		err = r.describe(base, wanted.through)
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *rolled) fold(ctx context.Context, a *archive, files []interval, wanted interval, log io.Writer) error {
	count, reached, began, said := 0, wanted.after, time.Now(), time.Now()
	for i, file := range files {
		err := a.read(file, func(commits []commit) error {
			for _, c := range commits {
				if reached < c.ts && c.ts <= wanted.through {
					r.put(c.writes)
					count, reached = count+1, c.ts
				}
			}
			return cmp.Or(r.failed(), ctx.Err())
		})
		if err != nil {
			return err
		}
		if time.Since(said) >= time.Second {
			said = time.Now()
			fmt.Fprintf(log, "%3d%%  rolled %d commits forward\n", 100*i/len(files), count)
		}
	}
	if err := r.settle(); err != nil {
		return err
	}
	fmt.Fprintf(log, "100%%  rolled %d commits forward in %.1f s\n", count, time.Since(began).Seconds())
	return nil
}

// describe works out the header, and which tables are left.
func (r *rolled) describe(base *header, point clock.Timestamp) error {
	var c *catalog.Catalog
	stored, err := catalog.Read(r)
	if err == nil {
		c, err = stored.Decode()
	} else if errors.Is(err, catalog.ErrMissing) {
		c, err = catalog.Decode[catalog.Catalog](base.catalog) // The schema has not changed since.
	}
	if err != nil {
		return err
	}
	c.DropTemporary()
	// Its id depends on the point, so that an unfinished restore cannot be finished to another.
	r.header = &header{id: base.id + uint64(point-base.taken), cluster: base.cluster, taken: point, catalog: catalog.Encode(c)}
	r.tables = map[keys.Table]bool{}
	for _, table := range liveTables(c) {
		r.tables[table] = true
	}
	return nil
}

// Get implements catalog.Rows.
func (r *rolled) Get(key keys.Key, _ txn.ReadMode) ([]byte, error) { return r.get(key) }

// over returns the rows at the point, given the backup's. It merges them bucket by bucket, so that progress shows.
func (r *rolled) over(backup source) source {
	return func(visit func(*batch) error) error {
		out := batcher{visit: visit}
		add := func(key keys.Key, value []byte) error {
			if !r.tables[key.Table()] {
				return nil
			}
			return out.add(row{key, value})
		}
		merged := 0
		mergeBelow := func(bucket int) (err error) {
			for ; merged < bucket && err == nil; merged++ {
				err = r.each(keys.Bucket(merged), func(key keys.Key, value []byte) error { return add(bytes.Clone(key), bytes.Clone(value)) })
			}
			return err
		}
		err := backup(func(b *batch) error {
			for _, old := range b.rows {
				written, err := r.has(old.key)
				if err == nil && !written {
					err = add(old.key, old.value)
				}
				if err != nil {
					return err
				}
			}
			return mergeBelow(int(b.rows[0].key.Bucket()))
		})
		if err == nil {
			err = mergeBelow(keys.Buckets)
		}
		if err == nil {
			err = out.flush()
		}
		return err
	}
}
