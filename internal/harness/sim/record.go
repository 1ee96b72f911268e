package sim

import (
	"bytes"
	"fmt"
	"iter"
	"reflect"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/txn"
)

// record is what the checks go by: all that clients sent and got, all that adjudicators accepted,
// and the epochs that say which of that counts.
type record struct {
	// operations are in the order begun, and ended in the order ended. A program's id is its place.
	operations, ended []*operation
	names             []string
	accepted          []accepted
	logged            logged
	acks              []ack
	staged            stagedWrites
	// epochs has the first revision of each epoch at its number less one, and revisions all of them likewise.
	epochs, revisions []*cluster.Epoch
	// frontiers has the highest that any node reached in each epoch.
	frontiers map[cluster.EpochNumber]clock.Timestamp
}

type accepted struct {
	commitlog.Commit
	epoch cluster.EpochNumber
	// at is when it was logged.
	at time.Duration
}

// operation is one try at a transaction, as its client saw it.
type operation struct {
	request
	program
	// sql is nil unless it is a transaction of SQL, which has no program.
	sql  *dialogue
	node cluster.NodeID
	boot cluster.Boot
	// follows is how many operations had ended when it began.
	follows int
	// asked is when its last statement was sent.
	began, asked, ended time.Duration
	// synced has a bit for each site that has synced a value of its.
	synced uint8

	// over is false if its process died first. The rest is then not known.
	over bool
	err  error
	txn.Summary
	// shown says that the client got answer, and partial that an error cut that short.
	answer         []byte
	shown, partial bool
	outcome        *outcome
	changes        *changes
}

type outcome struct {
	name      string
	committed clock.Timestamp
}

type changes struct {
	after   clock.Timestamp
	limit   int
	commits []txn.Commit
}

func (op *operation) code() pgerr.Code {
	if op.err == nil {
		return ""
	}
	return pgerr.From(op.err).Code
}

func (op *operation) String() string {
	text := fmt.Sprintf("transaction %d at %s (begun %.4f, %v, interactive %v, isolation %d, name %q, start %v, commit %v, attempts %d, error %v)",
		op.id, op.node, op.began.Seconds(), op.program.steps, op.interactive, op.Isolation, op.Name, stamp(op.Start), stamp(op.Commit), op.Attempts, op.err)
	if op.sql != nil {
		text += op.sql.String()
	}
	return text
}

// stamp shows a timestamp as the time since the run began.
func stamp(ts clock.Timestamp) string {
	if ts == 0 {
		return "none"
	}
	return fmt.Sprintf("%.9f", ts.Sub(dawn).Seconds())
}

func (c *client) begin(r request) *operation {
	op := &operation{
		request: r, program: program{id: uint32(len(c.record.operations)), cards: uint8(c.cards), steps: r.steps},
		node: c.id, boot: c.board.Self.Boot, follows: len(c.record.ended), began: c.now, asked: c.now,
	}
	c.record.operations, c.busy = append(c.record.operations, op), op
	return op
}

func (c *client) end(op *operation, err error) *operation {
	op.over, op.ended, op.err = true, c.now, err
	if op.shown && op.sql == nil || op.outcome != nil || op.changes != nil {
		op.Summary = c.session.Last()
	}
	c.record.ended = append(c.record.ended, op)
	c.record.noteAck(op)
	c.tracef("%v", op)
	if err != nil {
		c.reach("a client got " + string(op.code()))
	}
	c.answered(op)
	c.checkDurable(op)
	return op
}

// writers yields the ids in all values that data holds.
func writers(data []byte) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for {
			i := bytes.Index(data, []byte(valueMark))
			if i < 0 || i+valueLen > len(data) || !yield(writerOf(data[i:])) {
				return
			}
			data = data[i+valueLen:]
		}
	}
}

// noteSynced looks for values in what a disk has synced, and so needs no knowledge of the format.
func (r *record) noteSynced(site int, data []byte) {
	for id := range writers(data) {
		if int(id) < len(r.operations) {
			r.operations[id].synced |= 1 << site
		}
	}
}

// witness records what the cores of a process tell each other.
func (p *process) witness(part actor.Part, event any) {
	if p.offRecord {
		return
	}
	r := &p.record
	if c := p.current; c != nil {
		c.reading = nameOf(event) == "readCall" || nameOf(event) == "historyCall" || nameOf(event) == "pieceCall"
	}
	switch e := event.(type) {
	case *commitlog.Append:
		commits, err := commitlog.DecodeCommits(nil, e.Entry.Commits())
		if err != nil {
			p.fail("order", "%s logged an entry that cannot be decoded", p.id)
		}
		for _, c := range commits {
			_, answersRead := adjudicator.FloorIn(&c, e.Name.Epoch)
			if c, counts := p.assemble(c); counts && !answersRead {
				r.accepted = append(r.accepted, accepted{c, e.Name.Epoch, p.now})
			}
		}
	case *frontier.Advance:
		// A node whose store is newer than its control file announces an old epoch, without moving.
		if e.Frontier > p.frontier {
			p.frontier, r.frontiers[e.Epoch] = e.Frontier, max(r.frontiers[e.Epoch], e.Frontier)
		}
	case *cluster.Epoch:
		if int(e.Number) > len(r.epochs) {
			r.epochs = append(r.epochs, e)
		}
		if int(e.Revision) > len(r.revisions) {
			r.revisions = append(r.revisions, e)
			p.tracef("revision %d: epoch %d starts at %s with logs %v and council %v", e.Revision, e.Number, stamp(e.Start), voters(e), e.Council)
		} else if part == actor.Gateway && !bytes.Equal(wire.Append(nil, e), wire.Append(nil, r.revisions[e.Revision-1])) {
			p.fail("order", "%s has another revision %d than the one that was decided first", p.id, e.Revision)
		}
	}
}

func voters(e *cluster.Epoch) (logs [][]cluster.NodeID) {
	for i := range e.Logs {
		logs = append(logs, e.Logs[i].Nodes())
	}
	return logs
}

// epoch returns the newest revision that any node knows.
func (r *record) epoch() *cluster.Epoch {
	if len(r.epochs) == 0 {
		return &cluster.Epoch{}
	}
	return r.revisions[len(r.revisions)-1]
}

// cut returns the timestamp up to which an epoch's commits exist.
func (r *record) cut(number cluster.EpochNumber) clock.Timestamp {
	if int(number) < len(r.epochs) {
		return r.epochs[number].Start
	}
	return r.frontiers[number]
}

// nameOf returns the name of a message's type, which is mostly not exported.
func nameOf(message any) string { return reflect.Indirect(reflect.ValueOf(message)).Type().Name() }

func show(message any) string { return fmt.Sprintf("%+v", reflect.Indirect(reflect.ValueOf(message))) }
