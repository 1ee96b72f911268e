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

// A one-message transaction is either attempted at its gateway, or sent to the adjudicator as a call. That goes by its template:
//
//   - A simple one, which gets a few rows by their keys, is a call. That spares the cluster its reads, its session and its large request.
//   - Any other is a call once most of its attempts conflict, since those are wasted. One in every probePeriod is still attempted
//     here, and by those the template comes back.
//
// The adjudicator does not grow with the cluster, so calls that it need not run have an allowance (allowance.go). Nothing here
// goes by a queue. This only schedules: either way gives the same answers. See journal/every-call.md.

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
	// These bound the rows of a simple attempt, and the bytes that it reads and writes.
	maxSimpleRows, maxSimpleBytes = 2 * smallAttempt, 64 << 10
	// A simple template needs trustedAt such attempts in a row. Any other attempt undoes distrustWeight of them, down to leastTrust.
	// It is attempted again every trustFor, since its functions and tables may have changed.
	trustedAt, distrustWeight, leastTrust = 2, 3, -96
	trustFor                              = templateLife / 3

	// An attempt counts once more for each stepsPerWeight, up to maxAttemptWeight times. So a heavy template is placed after a few attempts,
	// and is probed that much more seldom.
	stepsPerWeight, maxAttemptWeight = int(32 * time.Microsecond / StepWork), 8

	// A template is forgotten after templateLife without an attempt. Each counts as its bytes and templateCharge.
	templateLife                      = 30 * time.Second
	maxTemplateMemory, templateCharge = 8 << 20, 1 << 10
	// Templates that have never conflicted get no more than maxSimpleMemory, and so cannot crowd out those that have.
	maxSimpleMemory = maxTemplateMemory / 2
)

// Template is what a node knows of the transactions that differ only in their arguments. It is safe for concurrent use.
type Template struct {
	wire  *adjudicator.Template
	class admission.ClassID
	// onlyReads says that its transactions are those of Begin, which the adjudicator must not let write.
	onlyReads bool

	// Either of these makes its transactions calls. placed goes by score, and simple by trust.
	placed, simple atomic.Bool
	// attemptedAt is when one was last chosen to be attempted here.
	attemptedAt atomic.Int64
	sentBack    atomic.Int64
	// extraWeight is that of the last attempt. reruns weighs its conflicts that no delta made up for against its other attempts, up to maxScore.
	extraWeight, reruns atomic.Int64
	// rows and steps are those of the last attempt, and stand for a call's in admission control.
	rows, steps atomic.Int64
	// logged is how many bytes it wrote, or for a read those of its answer.
	logged atomic.Int64

	mu           sync.Mutex
	score, trust int
	barredUntil  time.Duration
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
		t.simple.Store(false)
	}
}

// noteAttempt follows a transaction whose first attempt was made here.
func (t *Template) noteAttempt(conflicted, simple bool, now time.Duration) {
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
	if t.trust = min(t.trust+1, trustedAt); !simple {
		t.trust = max(t.trust-1-distrustWeight, leastTrust)
	}
	// SQL tells only after an attempt that it needed its gateway.
	t.simple.Store(t.trust == trustedAt && now >= t.barredUntil && (t.simple.Load() || t.sentBack.Load() == 0))
}

// cost is what an attempt has taken.
type cost struct{ rows, steps, logged int }

func (a *attempt) cost() cost { return cost{a.rowsUsed(), a.steps, a.writeBytes} }

// noteCost comes before noteAttempt.
func (t *Template) noteCost(c cost, now time.Duration) {
	if !t.placed.Load() {
		t.attemptedAt.Store(int64(now))
	}
	t.rows.Store(int64(c.rows))
	t.steps.Store(int64(c.steps))
	t.logged.Store(int64(c.logged))
}

// choosesCall reports whether the template's next transaction is to be a call.
func (t *Template) choosesCall(shortcuts *shortcut.Switches, now time.Duration) bool {
	if mode := shortcuts.Ask(shortcut.Calls); mode != shortcut.Usual {
		return mode == shortcut.Forced
	}
	last, period := t.attemptedAt.Load(), trustFor
	switch {
	case t.simple.Load():
	case t.placed.Load():
		period = probePeriod * time.Duration(t.weight())
	default:
		return false
	}
	return now < time.Duration(last)+period || !t.attemptedAt.CompareAndSwap(last, int64(now))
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

type templateKey struct {
	role, bytes string
	onlyReads   bool
}

func (ts *templates) find(role string, bytes []byte, onlyReads bool) *Template {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	return ts.byKey[templateKey{role, string(bytes), onlyReads}]
}

// add returns the template, or nil if all together have reached the limit.
func (ts *templates) add(class admission.ClassID, bytes []byte, onlyReads bool, limit int, now time.Duration) *Template {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	key := templateKey{class.Role, string(bytes), onlyReads}
	if t := ts.byKey[key]; t != nil || ts.memory >= limit {
		return t
	}
	t := &Template{wire: NewTemplate(class.Role, onlyReads, bytes), class: class, onlyReads: onlyReads}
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

// callable reports whether the transaction's program could be sent as a call.
func (r *runner) callable() bool {
	const headers = 16
	size := r.opts.TemplateBytes
	return size > 0 && r.program != nil && len(NameText(r.opts.Name)) <= maxNameLen &&
		size+headers <= adjudicator.MaxTemplateBytes && len(r.program)-size+len(r.opts.Name)+headers <= adjudicator.MaxArgumentBytes
}

func (r *runner) addTemplate(limit int) {
	r.template = r.g.templates.add(r.class(), r.program[:r.opts.TemplateBytes], false, limit, r.g.env.Now())
}

func (r *runner) findTemplate() *Template {
	return r.g.templates.find(r.opts.Role, r.program[:r.opts.TemplateBytes], false)
}

// choosePlacement comes before the transaction's first attempt.
func (r *runner) choosePlacement() {
	if !r.callable() {
		return
	}
	g := r.g
	if r.template = r.findTemplate(); r.template == nil && g.board.Shortcuts.Takes(shortcut.Calls, false) {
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
	switch {
	case r.template != nil || !r.g.hasOneAdjudicator():
	case conflicted:
		r.addTemplate(maxTemplateMemory)
	case r.opts.Repeats && r.isSimple():
		r.addTemplate(maxSimpleMemory)
	}
	t := r.template
	if t == nil {
		return
	}
	now := r.g.env.Now()
	needsRerun := conflicted && o.commit != nil && !o.commit.Commuted
	t.noteCost(r.cost(), now)
	t.noteReruns(&r.attempt, needsRerun)
	fits := r.rerunnable(r.program, r.answer) && !adjudicator.IsLargeAnswer(r.answer, r.writeBytes)
	t.noteAttempt(fits && conflicted && r.suitsAdjudicator(needsRerun), fits && r.isSimple(), now)
	r.summary.Simple = t.simple.Load() && r.g.takesCalls(t)
}

// isSimple reports whether the attempt has only got a few rows by their keys, and done little with them.
func (a *attempt) isSimple() bool {
	switch {
	case len(a.spans) > 0, len(a.rows) > maxSimpleRows, a.steps > maxCallSteps, a.writeBytes+a.valueBytes > maxSimpleBytes:
		return false
	case a.log != nil, a.needsGateway, a.triesLocks, a.counted, a.drew():
		return false
	}
	return a.bareNotifications() == 0
}

// noteReruns comes before noteAttempt. A scan of all buckets is heavy for the stores, however few rows it finds.
func (t *Template) noteReruns(a *attempt, needsRerun bool) {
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
	return r.bareNotifications() == 0 && (needsRerun && r.writes > 0 || r.steps <= maxCallSteps) &&
		!slices.ContainsFunc(r.spans, func(read spanRead) bool { return !read.suitsCall() })
}

// suitsCall reports whether an adjudicator is likely to have the rows of such a scan: a few under one prefix, or those that
// every transaction goes through, such as the head of a queue or all of a small table.
// Any others it would have to fetch for each call, where a request brings them along.
func (read *spanRead) suitsCall() bool {
	return read.span.Narrow && read.examined < adjudicator.MaxCallScan || (read.skims != nil || read.fromEnd) && read.examined <= maxBrought
}
