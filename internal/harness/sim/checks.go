package sim

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/txn"
)

// The database's timestamps are taken as its claim to an order. The checks show that the claim
// agrees with real time, and that running every program alone in that order gives the same answers
// and the same writes. Together that proves strict serializability, with no search for cycles.

// judge runs the checks that need the whole record.
type judge struct {
	*world
	*model
	// commits has the commit of each operation that has one.
	commits map[*operation]*accepted
}

func (w *world) judge() {
	j := &judge{world: w, model: newModel(&w.record), commits: map[*operation]*accepted{}}
	w.reached["an accepted commit was void"] += len(w.record.accepted) - len(j.order)
	w.reached["a transaction committed"] += len(j.order)
	checks := []func(){
		j.checkOnce, j.checkSaved, j.checkErrors, j.checkOrder, j.checkLostUpdates, j.checkFresh,
		j.checkStaleness, j.checkClean, j.checkSerial, j.checkNames, j.checkChanges,
	}
	if w.sqlShape != nil {
		checks = []func(){j.checkSaved, j.checkLostUpdates, j.checkSQL, j.checkErrors, j.checkOrder, j.checkFresh, j.checkStaleness, j.checkNames, j.checkChanges}
	}
	for _, check := range checks {
		if w.violation == nil {
			check()
		}
	}
}

// checkOnce finds whose each commit is. No request commits twice, however often it is submitted.
func (j *judge) checkOnce() {
	for i := range j.order {
		c := &j.order[i]
		signed := slices.IndexFunc(c.Writes, func(w keys.Write) bool { return len(w.Value) == valueLen })
		if signed < 0 {
			continue
		}
		op := j.record.operations[writerOf(c.Writes[signed].Value)]
		if first := j.commits[op]; first != nil {
			j.fail("once", "%v committed at %s and again at %s", op, stamp(first.Timestamp), stamp(c.Timestamp))
		}
		j.commits[op] = c
	}
}

// checkSaved is promise 1: what was acknowledged is in the order, and no cut lies below a frontier.
func (j *judge) checkSaved() {
	for _, op := range j.record.ended {
		if upTo := j.upTo(op.Commit); op.Commit != 0 && (len(upTo) == 0 || upTo[len(upTo)-1].Timestamp != op.Commit) {
			j.fail("saved", "%v was acknowledged, and is not in the order", op)
		}
	}
	for _, e := range j.record.epochs {
		if reached, cut := j.record.frontiers[e.Number], j.record.cut(e.Number); reached > cut {
			j.fail("saved", "epoch %d was cut at %s, but a frontier had reached %s", e.Number, stamp(cut), stamp(reached))
		}
	}
}

// checkDurable is the part of promises 1 and 3 that is checked on the spot: whatever a client is
// told of has been synced in two sites.
func (c *client) checkDurable(op *operation) {
	for id := range writers(op.answer) {
		if id != op.id && bits.OnesCount8(c.record.operations[id].synced) < 2 {
			c.fail("durable", "%v read a write of transaction %d, which two sites have not synced", op, id)
		}
	}
	if op.Commit != 0 && op.Name == "" && op.sql == nil && bits.OnesCount8(op.synced) < 2 {
		c.fail("durable", "%v was acknowledged before two sites had synced it", op)
	}
}

// checkErrors: an error is one that the contract allows, and unless it is 40003 committed nothing.
func (j *judge) checkErrors() {
	for _, op := range j.record.ended {
		switch code := op.code(); {
		case code == "" || code == pgerr.CompletionUnknown:
		case j.commits[op] != nil:
			j.fail("errors", "%v committed at %s all the same", op, stamp(j.commits[op].Timestamp))
		case code == pgerr.CannotServe || code == pgerr.Overloaded:
		case code == pgerr.SerializationFailure && op.interactive && op.outcome == nil:
		case code == pgerr.LockNotAvailable && (op.mayWaitInLine() || op.hasWaitedOut()), op.err == errTaken:
		case code == pgerr.LimitExceeded && op.interactive && op.Attempts >= 5 && op.ended-op.began > time.Second: // A slow reader is told to stop trying.
		case code == pgerr.QueryCanceled && op.timeout > 0:
		case code == pgerr.UniqueViolation && op.Name != "":
		case code == pgerr.SnapshotTooOld && op.changes != nil:
		default:
			j.fail("errors", "%v got an error that the contract does not allow it", op)
		}
	}
}

// answerLimit is the contract's ten seconds, and what a coarse tick can add.
const answerLimit = 10*time.Second + 250*ms

// answered checks that a statement has not waited too long, unless its own node stood still.
func (c *client) answered(op *operation) {
	if waited := c.now - op.asked; waited > answerLimit && c.stalled < op.asked {
		c.fail("patience", "%v waited %v for an answer", op, waited)
	}
	op.asked = c.now
}

// checkOrder is promise 5: timestamps are unique, lie in their epochs, and follow real time.
func (j *judge) checkOrder() {
	for i, c := range j.order {
		if i > 0 && j.order[i-1].Timestamp == c.Timestamp {
			j.fail("order", "two commits have the timestamp %s", stamp(c.Timestamp))
		}
		if start := j.record.epochs[c.epoch-1].Start; c.Timestamp <= max(start, c.Start) {
			j.fail("order", "the commit at %s started at %s, in an epoch that starts at %s", stamp(c.Timestamp), stamp(c.Start), stamp(start))
		}
	}
	known := j.known()
	for _, op := range j.record.operations {
		c := j.commits[op]
		if c != nil && c.Timestamp <= known[op.follows] {
			j.fail("order", "%v committed at %s, but began after %s was known", op, stamp(c.Timestamp), stamp(known[op.follows]))
		}
		if c != nil && op.over && op.err == nil && (op.Commit != c.Timestamp || op.Start != c.Start) {
			j.fail("order", "%v is in the order with start %s and commit %s", op, stamp(c.Start), stamp(c.Timestamp))
		}
	}
}

// known returns, for each number of ended operations, the newest commit that they have been told of
// or have had in a fresh snapshot.
func (j *judge) known() []clock.Timestamp {
	known := []clock.Timestamp{0}
	for i, op := range j.record.ended {
		newest := max(known[i], op.Commit)
		if upTo := j.upTo(op.Start); len(upTo) > 0 && op.MaxStaleness == 0 {
			newest = max(newest, upTo[len(upTo)-1].Timestamp)
		}
		known = append(known, newest)
	}
	return known
}

// checkFresh is promise 2. It holds for declines too.
func (j *judge) checkFresh() {
	known := j.known()
	for _, op := range j.record.ended {
		if op.Start != 0 && op.MaxStaleness == 0 && op.Start < known[op.follows] {
			j.fail("fresh", "%v began after the commit at %s was known", op, stamp(known[op.follows]))
		}
	}
}

// checkClean is promise 3: every answer is the model's at the snapshot, so it holds nothing void.
// The audits that end a run read every store, so for them this says that the stores agree.
func (j *judge) checkClean() {
	for _, op := range j.record.ended {
		if !op.shown {
			continue
		}
		check, r := "clean", j.replay(&op.program, op.Start)
		if op.program.steps[0].kind == audit {
			check = "stores"
		}
		if !bytes.Equal(r.answer, op.answer) && !(op.partial && bytes.HasPrefix(r.answer, op.answer)) {
			j.fail(check, "%v got\n%x where the order gives\n%x", op, op.answer, r.answer)
		}
		if op.err == nil && len(r.writes()) > 0 && j.commits[op] == nil {
			j.fail("saved", "%v succeeded, and its writes are not in the order", op)
		}
	}
}

// checkLostUpdates is promise 4: the writers of a row do not overlap.
func (j *judge) checkLostUpdates() {
	for _, c := range j.order {
		for _, w := range c.Writes {
			if j.sqlShape != nil && w.Key.Table() < keys.FirstUserTable {
				continue
			}
			before := j.get(w.Key, c.Timestamp-1)
			unseen := j.sqlShape != nil && !isRow(w) // An index entry may be written without a look.
			if before.at > c.Start || (w.Op == keys.Insert) != (before.value == nil) && !unseen {
				j.fail("no lost update", "the commit at %s, which started at %s, made an %v of %x over the version of %s",
					stamp(c.Timestamp), stamp(c.Start), w.Op, w.Key, stamp(before.at))
			}
		}
	}
}

// checkSerial: a commit wrote what its program writes at its start, and what its level checks was
// not written between its start and itself.
func (j *judge) checkSerial() {
	for _, op := range j.record.operations {
		c := j.commits[op]
		if c == nil {
			continue
		}
		r, wrote := j.replay(&op.program, c.Start), map[string][]byte{}
		for _, w := range c.Writes {
			if w.Key.Table() != keys.NameTable {
				wrote[string(w.Key)] = w.Value
			}
		}
		if !maps.EqualFunc(wrote, r.writes(), bytes.Equal) {
			j.fail("serial", "%v wrote\n%x where its program at %s writes\n%x", op, wrote, stamp(c.Start), r.writes())
		}
		checked := r.read
		if op.Isolation == txn.RepeatableRead {
			checked = r.guarded
		}
		for _, read := range checked {
			was := j.get(read.key, c.Start)
			for _, now := range j.versionsBetween(read.key, c.Start, c.Timestamp) {
				if read.use == nil || !bytes.Equal(visible(read.use, was.value), visible(read.use, now.value)) {
					j.fail("serial", "%v committed at %s, although %x was written at %s", op, stamp(c.Timestamp), read.key, stamp(now.at))
				}
				j.reach("a commit outlived a write to other parts of a row that it read")
			}
		}
		for _, p := range r.passed {
			for _, now := range j.versionsBetween(p.key, c.Start, c.Timestamp) {
				if (p.guarded || op.Isolation == txn.Serializable) && now.value != nil && p.match(p.key, now.value) {
					j.fail("serial", "%v committed at %s, although %x came to match its filter at %s", op, stamp(c.Timestamp), p.key, stamp(now.at))
				}
			}
		}
	}
}

// checkNames: a name commits with its transaction and at most once, and outcome tells the truth.
func (j *judge) checkNames() {
	fate := func(name string) (committed clock.Timestamp, settled bool) {
		v := j.get(keys.Append(nil, keys.NameTable, []byte(txn.NameText(name))), cluster.Never)
		fates, err := txn.DecodeFates(v.value, v.at)
		if err != nil {
			j.fail("names", "the row of %q is %x: %v", name, v.value, err)
		}
		return fates.Committed(name), fates.Taken(name)
	}
	for _, op := range j.record.operations {
		committed, settled := fate(op.Name)
		if c := j.commits[op]; op.Name != "" && c != nil && c.Timestamp != committed || op.code() == pgerr.UniqueViolation && !settled {
			j.fail("names", "%v has a name whose commit is %s", op, stamp(committed))
		}
		if op.outcome == nil || !op.over || op.err != nil {
			continue
		}
		if committed, settled = fate(op.outcome.name); !settled || committed != op.outcome.committed {
			j.fail("names", "%v was told that the commit of %q is %s, and it is %s", op, op.outcome.name, stamp(op.outcome.committed), stamp(committed))
		}
	}
}

// fullPage is the size from which a page of changes may end before its limit.
const fullPage = 4 << 20

// checkChanges is the rest of promise 5: every site's change feed shows the one order.
func (j *judge) checkChanges() {
	for _, op := range j.record.ended {
		if op.changes == nil || op.err != nil {
			continue
		}
		var want []txn.Commit
		for _, c := range j.upTo(op.Start) {
			writes := slices.DeleteFunc(slices.Clone(c.Writes), func(w keys.Write) bool { return !w.Key.Table().InChangeFeed() })
			if c.Timestamp > op.changes.after && len(writes) > 0 && len(want) < op.changes.limit {
				want = append(want, txn.Commit{Start: c.Start, Timestamp: c.Timestamp, Writes: writes})
			}
		}
		size := 0
		for i := range op.changes.commits {
			size += op.changes.commits[i].Size()
		}
		if size >= fullPage {
			want = want[:min(len(want), len(op.changes.commits))]
		}
		if !slices.EqualFunc(want, op.changes.commits, func(a, b txn.Commit) bool {
			return a.Start == b.Start && a.Timestamp == b.Timestamp && slices.EqualFunc(a.Writes, b.Writes, func(a, b keys.Write) bool {
				return a.Op == b.Op && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
			})
		}) {
			j.fail("changes", "%v got %d changes after %s that are not the order's %d", op, len(op.changes.commits), stamp(op.changes.after), len(want))
		}
	}
}

func (p *process) logs() *commitlog.Logs { return p.cores.All[actor.CommitLog].(*commitlog.Logs) }

// checkLogsAreKept holds each disk to what no crash, power loss or failed write may do. Other sites would mostly hide that.
func (p *process) checkLogsAreKept() {
	if !p.watchesDisks || p.disk.spoiled {
		return
	}
	found := p.logs().Stretches()
	for _, had := range p.disk.logged {
		through := had.After
		for _, s := range found {
			if s.Epoch == had.Epoch && s.Log == had.Log && s.After <= through {
				through = max(through, s.Through)
			}
		}
		if through < had.Through {
			p.fail("saved", "%s had synced %+v, and with a sound disk has that only through %d", p.id, had, through)
		}
	}
	if err := p.logs().Damage(); err != nil {
		p.fail("progress", "%s has a sound disk, and %v", p.id, err)
	}
}
