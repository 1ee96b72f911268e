package sim

import (
	"bytes"
	"cmp"
	"errors"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// The queue is an index on the jobs: each entry's value is the key of a job. When all clients take its
// first entry, their reruns share a cached range, and the adjudicator reads the next jobs ahead.

// jobsPerFill is more than the writes that get a range cached. Eight fills name every job once.
const jobsPerFill = 32

// A take with the arg looksAhead first reads the jobs of the first aheadJobs entries, in small pages. It breaks that
// scan off with an error, which it catches.
const looksAhead, aheadJobs = 5, 6

const brokenScan = "a scan broke off half-way"

var errLookedEnough = errors.New("the scan has looked far enough")

func (x *execution) lookAhead() {
	seen := 0
	x.err = x.tx.Scan(keys.Span{Table: queueTable}, txn.ScanOptions{Expect: 1, Leads: true}, func(key keys.Key, job []byte) (bool, error) {
		x.see(key, job)
		x.read(job, txn.Plain)
		if seen++; seen == aheadJobs {
			return false, cmp.Or(x.err, errLookedEnough)
		}
		return true, x.err
	})
	if x.err == errLookedEnough {
		x.err, x.brokeOff = nil, true
	}
}

// take works on the first job, or fills the queue if it is empty. With an arg of 0 or 1 it also writes
// a job that is further down, and so may have been read ahead.
func (x *execution) take(s step) {
	var entry, job keys.Key
	if x.err == nil && s.arg == looksAhead {
		x.lookAhead()
	}
	if x.err == nil {
		x.err = x.tx.Scan(keys.Span{Table: queueTable}, txn.ScanOptions{Expect: 1}, func(key keys.Key, value []byte) (bool, error) {
			x.see(key, value)
			entry, job = bytes.Clone(key), bytes.Clone(value)
			return false, nil
		})
	}
	if x.err != nil {
		return
	}
	if entry == nil {
		fill := x.bump(rowKey(cardTable, s.row), txn.Plain, 1)
		for i := uint8(0); i < jobsPerFill && x.err == nil; i++ {
			x.err = x.tx.Write(keys.Insert, rowKey(queueTable, i), rowKey(jobTable, fill*jobsPerFill+i))
		}
		return
	}
	x.err = x.tx.Write(keys.Delete, entry, nil)
	x.bump(job, txn.Plain, 1)
	if s.arg < 2 {
		x.bump(rowKey(jobTable, job.Columns()[0]+2+5*s.arg), txn.Plain, 3)
	}
}
