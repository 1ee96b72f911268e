package replication

import (
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// batchCommits bounds one read of the logs, which their holder answers on the thread that replicates commits.
const batchCommits = 2048

// Decoder makes the messages for a slot's reader.
type Decoder struct {
	// Position follows the last commit that has been sent whole, or passed over.
	Position LSN

	slot    *Slot
	reader  *changefeed.Reader
	encoder encoder
}

// NewDecoder returns one that begins where the slot is. Times are written in the zone.
func NewDecoder(slot *Slot, options Options, zone *time.Location, emit func(Message)) *Decoder {
	return &Decoder{Position: slot.Confirmed, slot: slot, encoder: encoder{Options: options, zone: zone, emit: emit, described: map[uint32]string{}}}
}

// Step sends some of the commits up to the run's snapshot, whose schema is s. It asks wanted before each, and reports
// whether there may be more to send.
func (d *Decoder) Step(run *exec.Run, s *plan.Schema, wanted func(commit LSN) bool) (more bool) {
	d.follow(run, s)
	commits, err := run.Tx.Changes(d.Position.passed(), batchCommits)
	if err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld {
		lost := pgerr.New(wrongState, "can no longer get changes from replication slot %q", d.slot.Name)
		lost.Detail = "The commit logs no longer have the changes after " + d.Position.String() + "."
		lost.Hint = "Drop the slot, and copy the tables anew with another. Logs are kept for a slot up to a tenth of a disk that has room, and 12 times history_age."
		fail.Raise(lost)
	}
	if run.Check(err); len(commits) == 0 {
		d.Position = max(d.Position, After(run.Tx.Snapshot()))
		return false
	}
	e := &d.encoder
	defer func() { e.commit = nil }()
	change := e.change
	for i := range commits {
		if e.commit = &commits[i]; !wanted(LSN(e.commit.Timestamp)) {
			return false
		}
		if e.names.advance(e.commit.Timestamp) {
			clear(e.relations)
		}
		d.reader.Each(e.commit, change)
		e.end()
		d.Position = After(e.commit.Timestamp)
	}
	return true
}

func (d *Decoder) follow(run *exec.Run, s *plan.Schema) {
	if e, c := &d.encoder, s.Catalog; e.schema == nil || e.schema.Catalog != c {
		e.names = namesAt(run, c, d.slot.Database, e.Publications, d.Position.passed())
		if len(e.described) > 2*len(c.Tables) { // Most have been dropped.
			clear(e.described)
		}
		e.schema, e.relations = s, map[keys.Table]*relation{}
		d.reader = changefeed.NewReader(run, c, d.slot.Database, changefeed.Subscribers)
		d.reader.MaySplit, d.reader.Wants, d.reader.Progress = e.maySplit, e.sendsAny, e.progress
		if d.reader.GetsEmptying = e.sendsTruncate; e.Messages {
			d.reader.Message = e.message
		}
	}
	if names := d.encoder.names; len(names.coming) == 0 {
		names.requireAll() // A slip shows at once, and not at the first change.
	}
	d.reader.Run, d.encoder.run = run, run
}
