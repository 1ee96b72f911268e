package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"tidewater/internal/base/keys"
)

// A commit may drop a million tables, each with rows in every bucket, and must still be cheap to apply. So it only
// adds them to a queue in the Engine. Each layer that is written is followed by a bounded part of the deleting.
// Nothing waits for that, since an id is never used again.
const (
	// discardWork is what may follow one layer. A seek or the deletion of a row counts as one.
	discardWork = 1 << 17
	// A table that has more than fewRows in a bucket is deleted as a range, which cuts each run in two.
	fewRows = 16
	// discardGroup is how many tables are looked for in one pass over the buckets.
	discardGroup = 128
)

// discardQueue lists the dropped tables that may still have rows. An entry's key is discardPrefix and the table's id.
type discardQueue struct {
	// Invariant: no entry is below from, unless copying. So a pass need not step over those that have been removed.
	from keys.Table
	// copying says that chunks may yet come that were read before a table was dropped. Its entry stays for a last pass.
	copying bool
}

func (q *discardQueue) setCopying(copying bool) {
	if q.copying && !copying {
		q.from = 0
	}
	q.copying = copying
}

// isQueued reports whether a table's rows are to be deleted. It says no if the queue cannot be read.
func isQueued(s Snapshot, table keys.Table) bool {
	it, err := s.Iterate(discardKey(table), discardKey(table+1))
	if err != nil {
		return false
	}
	queued := it.First()
	return it.Close() == nil && queued
}

const noTable = ^keys.Table(0)

func discardKey(table keys.Table) []byte {
	return binary.BigEndian.AppendUint32([]byte(discardPrefix), uint32(table))
}

func (q *discardQueue) add(batch Batch, table keys.Table) {
	batch.Set(discardKey(table), []byte{})
	q.from = min(q.from, table)
}

// drain does the next part of the deleting, in a batch of its own.
func (q *discardQueue) drain(engine Engine) error {
	if q.from == noTable {
		return nil
	}
	snapshot := engine.Snapshot()
	defer snapshot.Close()
	it, err := snapshot.Iterate(discardKey(q.from), discardKey(noTable))
	if err != nil {
		return err
	}
	d := discarder{it: it, engine: engine}
	for q.from != noTable && d.work < discardWork {
		group := d.queued(q.from)
		if len(group) == 0 {
			q.from = noTable
		} else if d.empty(group) {
			for i := 0; i < len(group) && !q.copying; i++ {
				d.changes().Delete(discardKey(group[i]))
			}
			q.from = group[len(group)-1] + 1
		}
	}
	if err := errors.Join(d.err, it.Close()); err != nil || d.batch == nil {
		return err
	}
	return d.batch.Commit()
}

// discarder is one call of drain.
type discarder struct {
	it     Iterator
	engine Engine
	// batch is nil until there is something to delete.
	batch Batch
	work  int
	err   error
}

func (d *discarder) changes() Batch {
	if d.batch == nil {
		d.batch = d.engine.NewBatch()
	}
	return d.batch
}

func (d *discarder) seek(start, end []byte) bool {
	d.work++
	if d.err == nil {
		d.err = d.it.Error()
	}
	d.it.SetBounds(start, end)
	return d.it.First()
}

// queued returns the next group of tables, in order.
func (d *discarder) queued(from keys.Table) (group []keys.Table) {
	for ok := d.seek(discardKey(from), discardKey(noTable)); ok && len(group) < discardGroup; ok = d.it.Next() {
		group = append(group, keys.Table(binary.BigEndian.Uint32(d.it.Key()[len(discardPrefix):])))
	}
	d.work += len(group)
	return group
}

// empty deletes the rows of some tables, and reports whether it has got through them all.
func (d *discarder) empty(group []keys.Table) bool {
	for bucket := range keys.All.Each() {
		end := partitionKey(bucket, group[len(group)-1]+1, nil)
		for rest := group; len(rest) > 0 && d.seek(partitionKey(bucket, rest[0], nil), end); {
			found := keys.Key(d.it.Key()).Table()
			for ; len(rest) > 0 && rest[0] <= found; rest = rest[1:] {
				if rest[0] == found {
					d.emptyPartition(bucket, found)
				}
			}
			if d.work >= discardWork {
				return false
			}
		}
	}
	return true
}

// emptyPartition deletes a table's rows in a bucket, at the first of which the iterator stands.
func (d *discarder) emptyPartition(bucket keys.Bucket, table keys.Table) {
	var rows [][]byte
	for ok := true; ok && len(rows) <= fewRows && keys.Key(d.it.Key()).Table() == table; ok = d.it.Next() {
		rows = append(rows, bytes.Clone(d.it.Key()))
	}
	if d.work += len(rows); len(rows) > fewRows {
		d.changes().DeleteRange(partitionKey(bucket, table, nil), partitionKey(bucket, table+1, nil))
		return
	}
	for _, row := range rows {
		d.changes().Delete(row)
	}
}
