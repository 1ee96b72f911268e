package txn

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/txn/admission"
)

// A one-message transaction makes its first attempt at its gateway, since gateways grow in number with the machines. But an
// attempt that is going to conflict is wasted, with its reads and its large request. So a gateway notes for each template how its
// attempts fare. Once most have conflicted, its transactions go to the adjudicator as calls. One in every probePeriod is
// still attempted here, and by those the template comes back. This only schedules: either way gives the same answers.

const (
	probePeriod = 200 * time.Millisecond
	// A template's score is its attempts that conflicted less those that did not. It goes to the adjudicator at placingScore,
	// and comes back at 0, which from maxScore takes about five seconds.
	placingScore, maxScore = 16, 24
	// A request that is run again costs the adjudicator about two calls, and any other under half of one. So a rerun outweighs rerunWeight others.
	rerunWeight = 2
	// A call that is sent back costs its client a second round trip. If more than one in sentBackWeight is, so that they add up
	// to maxSentBack, the template stays at the gateway for barredFor.
	sentBackWeight, maxSentBack = 32, 8 * 32
	barredFor                   = 10 * time.Second
	// maxCallSteps keeps at the gateways the transactions of which a few thousand a second would fill the adjudicator's thread,
	// unless they are run again there anyway.
	maxCallSteps = int(250 * time.Microsecond / StepWork)
	// When the adjudicator is short of time, calls of over lightSteps leave it twice as fast as the others.
	lightSteps = int64(20 * time.Microsecond / StepWork)

	// An attempt counts once more for each stepsPerWeight, up to maxAttemptWeight times. So a heavy template is placed after a few attempts,
	// and is probed that much more seldom.
	stepsPerWeight, maxAttemptWeight = int(32 * time.Microsecond / StepWork), 8

	// A template is forgotten after templateLife without an attempt. Each counts as its bytes and templateCharge.
	templateLife                      = 30 * time.Second
	maxTemplateMemory, templateCharge = 8 << 20, 1 << 10
	// Templates that have never conflicted get no more than maxSimpleMemory, and so cannot crowd out those that have.
	maxSimpleMemory = maxTemplateMemory / 2

	// An attempt that a batch gives up is wasted. If more than one in leftWeight is, so that they add up to maxLeft, batches make none for barredFor.
	leftWeight, maxLeft = 3, 3 * 32
)

// Template is what a node knows of the transactions that differ only in their arguments. It is safe for concurrent use.
type Template struct {
	wire  *adjudicator.Template
	class admission.ClassID
	// sql is SQL's part of wire.
	sql []byte

	// placed says that its transactions are calls.
	placed atomic.Bool
	// attemptedAt is when one was last chosen to be attempted here.
	attemptedAt atomic.Int64
	sentBack    atomic.Int64
	// extraWeight is that of the last attempt. reruns weighs its conflicts that no delta made up for against its other attempts, up to maxScore.
	extraWeight, reruns atomic.Int64
	// rows and steps are those of the last attempt, and stand for a call's in admission control.
	rows, steps atomic.Int64
	// written is how many bytes it wrote.
	written atomic.Int64
	// simple is as the last attempt that a session made was. left and unbatchedUntil are of the attempts that batches have given up.
	simple               atomic.Bool
	left, unbatchedUntil atomic.Int64

	mu          sync.Mutex
	score       int
	barredUntil time.Duration
}

func (t *Template) weight() int { return 1 + int(t.extraWeight.Load()) }

// NoteAnswered follows a transaction that was answered by a call, or could have been.
func (t *Template) NoteAnswered() {
	if t.sentBack.Load() > 0 {
		t.sentBack.Add(-1)
	}
}

// NoteSentBack follows a transaction that needed its gateway.
func (t *Template) NoteSentBack() {
	if t.sentBack.Add(sentBackWeight) >= maxSentBack {
		t.placed.Store(false)
	}
}

// noteAttempt follows a transaction whose first attempt was made here.
func (t *Template) noteAttempt(conflicted bool, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.sentBack.Load() >= maxSentBack:
		t.sentBack.Store(0)
		t.score, t.barredUntil = 0, now+barredFor
	case now < t.barredUntil:
	case conflicted:
		t.score = min(t.score+t.weight(), maxScore)
	default:
		t.score = max(t.score-t.weight(), 0)
	}
	t.placed.Store(t.score >= placingScore || t.score > 0 && t.placed.Load())
}

// learn follows a transaction that was decided after an attempt here.
func (t *Template) learn(a *attempt, conflicted, needsRerun bool, now time.Duration) {
	if !t.placed.Load() {
		t.attemptedAt.Store(int64(now))
	}
	t.rows.Store(int64(a.rowsUsed()))
	t.steps.Store(int64(a.steps))
	t.written.Store(int64(a.writeBytes))
	t.noteCost(a, needsRerun)
	t.noteAttempt(conflicted, now)
}

// noteSimple follows an attempt that a session has made, and returns suitsBatch.
func (t *Template) noteSimple(simple bool, now time.Duration) bool {
	t.simple.Store(simple)
	return t.suitsBatch(now)
}

func (t *Template) suitsBatch(now time.Duration) bool {
	return t.simple.Load() && now >= time.Duration(t.unbatchedUntil.Load())
}

func (t *Template) noteBatched() {
	if t.left.Load() > 0 {
		t.left.Add(-1)
	}
}

func (t *Template) noteLeftToRun(now time.Duration) {
	if t.left.Add(leftWeight) >= maxLeft {
		t.left.Store(0)
		t.unbatchedUntil.Store(int64(now + barredFor))
	}
}

// choosesCall reports whether the template's next transaction is to be a call.
func (t *Template) choosesCall(shortcuts *shortcut.Switches, now time.Duration) bool {
	if mode := shortcuts.Ask(shortcut.Calls); mode != shortcut.Usual {
		return mode == shortcut.Forced
	}
	last := t.attemptedAt.Load()
	switch {
	case !t.placed.Load():
		return false
	case now < time.Duration(last)+probePeriod*time.Duration(t.weight()):
		return true
	}
	return !t.attemptedAt.CompareAndSwap(last, int64(now))
}

func (t *Template) usage() admission.Usage {
	return admission.Usage{Statements: 1, Rows: int(t.rows.Load()), Computing: time.Duration(t.steps.Load()) * StepWork}
}

// templates has those of which some attempt has lately conflicted, or been simple. It is safe for concurrent use.
type templates struct {
	mu     sync.RWMutex
	byKey  map[templateKey]*Template
	memory int
}

type templateKey struct{ role, bytes string }

func (ts *templates) find(role string, bytes []byte) *Template {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	return ts.byKey[templateKey{role, string(bytes)}]
}

// add returns the template, or nil if all together have reached the limit.
func (ts *templates) add(class admission.ClassID, bytes []byte, limit int, now time.Duration) *Template {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	key := templateKey{class.Role, string(bytes)}
	if t := ts.byKey[key]; t != nil || ts.memory >= limit {
		return t
	}
	t := &Template{wire: NewTemplate(class.Role, false, bytes), class: class}
	t.sql = t.wire.Bytes[len(t.wire.Bytes)-len(bytes):]
	t.attemptedAt.Store(int64(now))
	ts.byKey[key] = t
	ts.memory += len(bytes) + templateCharge
	return t
}

func (ts *templates) forgetIdle(now time.Duration) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	maps.DeleteFunc(ts.byKey, func(key templateKey, t *Template) bool {
		idle := now > time.Duration(t.attemptedAt.Load())+templateLife
		if idle {
			t.placed.Store(false) // Connections may still have it.
			t.simple.Store(false)
			ts.memory -= len(key.bytes) + templateCharge
		}
		return idle
	})
}

// mayCall reports whether the cluster wants the session's calls of a template just now. Writes that the gateway never sees cannot be
// counted against a share of the disks.
func (s *session) mayCall(t *Template) bool {
	rooms := s.g.room.Load()
	if rooms == nil {
		return false
	}
	room := rooms.Light
	if t.reruns.Load() >= placingScore {
		room = rooms.Rerun // As a request it would cost the adjudicator more.
	} else if t.steps.Load() > lightSteps {
		room = rooms.Heavy - min(adjudicator.RoomForAll-rooms.Heavy, rooms.Heavy)
	}
	return room.Includes(s.id) && s.g.shortage.Load() == nil && !s.g.mustReserve(int(t.written.Load()))
}

// callable reports whether the transaction's program could be sent as a call.
func (r *runner) callable() bool {
	const headers = 16
	size := r.opts.TemplateBytes
	return size > 0 && r.program != nil && len(NameText(r.opts.Name)) <= maxNameLen &&
		size+headers <= adjudicator.MaxTemplateBytes && len(r.program)-size+len(r.opts.Name)+headers <= adjudicator.MaxArgumentBytes
}

func (r *runner) addTemplate(limit int) {
	r.template = r.g.templates.add(r.class(), r.program[:r.opts.TemplateBytes], limit, r.g.env.Now())
}

// choosePlacement comes before the transaction's first attempt.
func (r *runner) choosePlacement() {
	if !r.callable() {
		return
	}
	g := r.g
	if r.template = g.templates.find(r.opts.Role, r.program[:r.opts.TemplateBytes]); r.template == nil && g.board.Shortcuts.Takes(shortcut.Calls, false) {
		r.addTemplate(maxTemplateMemory)
	}
	chosen := r.toAttempt
	if r.toAttempt = nil; r.template == nil || r.template == chosen || !r.template.choosesCall(g.board.Shortcuts, g.env.Now()) {
		return
	}
	// Only an attempt can tell beforehand that a name will come with no write.
	if r.opts.Name == "" || g.names.hasRoom(r.opts.Role, nameCost(r.opts.Name), g.env.Now()) {
		r.callsLeft = maxCalls
	}
}

// learnPlacement follows a transaction that has been decided.
func (r *runner) learnPlacement(o outcome) {
	if r.called || o.kind != decided || !r.callable() {
		return
	}
	conflicted := r.summary.Attempts > 1
	if r.template == nil && conflicted && r.g.hasOneAdjudicator() {
		r.addTemplate(maxTemplateMemory)
	} else if r.template == nil && r.opts.Repeats && r.isSimple() {
		r.addTemplate(maxSimpleMemory)
	}
	t := r.template
	if t == nil {
		return
	}
	now := r.g.env.Now()
	needsRerun := conflicted && o.commit != nil && !o.commit.Commuted
	t.learn(&r.attempt, conflicted && r.suitsAdjudicator(needsRerun), needsRerun, now)
	r.summary.Simple = t.noteSimple(r.isSimple(), now)
}

// noteCost comes before noteAttempt. A scan of all buckets is heavy for the stores, however few rows it finds.
func (t *Template) noteCost(a *attempt, needsRerun bool) {
	extra := min(a.steps/stepsPerWeight, maxAttemptWeight-1)
	if slices.ContainsFunc(a.spans, func(read spanRead) bool { return !read.span.Narrow }) {
		extra = maxAttemptWeight - 1
	}
	t.extraWeight.Store(int64(extra))
	change := -int64(t.weight())
	if needsRerun {
		change *= -rerunWeight
	}
	t.reruns.Store(min(max(t.reruns.Load()+change, 0), maxScore))
}

// suitsAdjudicator reports whether the last attempt would have done well as a call. One that must be run again there costs
// that thread no more as a call, however long it is.
func (r *runner) suitsAdjudicator(needsRerun bool) bool {
	return r.rerunnable(r.program, r.answer) && r.bareNotifications() == 0 && (needsRerun && r.writes > 0 || r.steps <= maxCallSteps) &&
		!slices.ContainsFunc(r.spans, func(read spanRead) bool { return !read.suitsCall() })
}

// suitsCall reports whether an adjudicator is likely to have the rows of such a scan: a few under one prefix, or those that
// every transaction goes through, such as the head of a queue or all of a small table.
// Any others it would have to fetch for each call, where a request brings them along.
func (read *spanRead) suitsCall() bool {
	return read.span.Narrow && read.examined < adjudicator.MaxCallScan || (read.skims != nil || read.fromEnd) && read.examined <= maxBrought
}
