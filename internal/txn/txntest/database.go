// Package txntest is a txn.Database in one process's memory, for testing SQL without a cluster.
//
// It keeps every version of every row, and checks a commit by walking the commits since its start.
// That is far too slow for a node, and simple enough to be seen to be right.
package txntest

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RaduBerinde/btreemap"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn"
)

// Options configure a Database.
type Options struct {
	// Rerun, if set, decides every Run that has a program. The first attempt is made and thrown away,
	// as after a conflict in a cluster.
	//
	// It is off since it runs everything twice. Set it in a test of what must survive a rerun. It has no figures, and no journal
	// entry.
	Rerun txn.Rerun
	// Calls, with Rerun, leaves out the first attempt wherever a cluster might. Set it in a test of calls or of shortcuts.
	Calls bool
	// Routines, with Rerun, has a flat program decide wherever one can. Set it in a test of those. journal/flat-programs.md has the design.
	Routines func(program []byte) (_ adjudicator.Routine, arguments []byte)
	// Summarize, if set, has a few rows at a time reduced wherever a cluster might with thousands. Set it in a test of reports. It is
	// off since groups then come in another order. journal/reports.md has the design.
	Summarize store.Summarize
	// Scale, if set, gives each table a sample, by which it seems so many times as large. It is off for the same reason.
	Scale func(keys.Table) float64
	// WorkMemory, if not 0, is that of txn.Resources. It is off since the scratch files are in memory too.
	WorkMemory int
	// InPieces has the change feed show each commit as a large one, whose order is lost. Set it in a test of subscribers.
	// It has no figures: see journal/large-commits-in-order.md.
	InPieces bool
}

// Database implements txn.Database.
type Database struct {
	opts                    Options
	roundTrips, replaysHere atomic.Int64
	startedCalls, scratch   atomic.Int64
	flatRuns, piecesRead    atomic.Int64
	refusing                atomic.Bool
	calls                   calls
	// turn gives Rerun one caller at a time. No other attempt holds it, since one may wait for another Run.
	turn sync.Mutex

	mu      sync.RWMutex
	last    clock.Timestamp
	rows    *btreemap.BTreeMap[string, *row]
	commits []txn.Commit
	written map[keys.Table]clock.Timestamp

	// naming guards names, which goes by their texts. It is taken before mu, since a txn.NameRule reads rows.
	naming sync.Mutex
	names  map[string]txn.Fates
}

// row is a key's versions, oldest first. A nil value is a deletion.
type row struct {
	key      keys.Key
	versions []version
}

type version struct {
	at    clock.Timestamp
	value []byte
}

func (r *row) valueAt(at clock.Timestamp) []byte {
	for i := len(r.versions) - 1; i >= 0; i-- {
		if r.versions[i].at <= at {
			return r.versions[i].value
		}
	}
	return nil
}

// New returns an empty database.
func New(opts Options) *Database {
	return &Database{opts: opts, rows: newTree[*row](), names: map[string]txn.Fates{}, written: map[keys.Table]clock.Timestamp{}}
}

// RoundTrips counts the calls that would have crossed a wide-area link in a cluster.
func (db *Database) RoundTrips() int64 { return db.roundTrips.Load() }

// ReplaysHere counts the replays that Options.Rerun did not settle.
func (db *Database) ReplaysHere() int64 { return db.replaysHere.Load() }

// PiecesRead counts the readings of a commit's piece, under Options.InPieces.
func (db *Database) PiecesRead() int64 { return db.piecesRead.Load() }

// NewSession implements txn.Database.
func (db *Database) NewSession() txn.Session { return &session{db: db} }

// Env implements txn.Database.
func (db *Database) Env() sched.Env { return sched.Real{} }

// Now implements txn.Database.
func (db *Database) Now() clock.Timestamp { return clock.Timestamp(time.Now().UnixNano()) }

// History implements txn.Database.
func (*Database) History() (id uint64, timeline int) { return 1, 1 }

// TimeOfDay implements txn.Database.
func (db *Database) TimeOfDay() int64 { return int64(db.Now()) }

// Stalled implements txn.Database.
func (db *Database) Stalled() error { return nil }

// Peek implements txn.Database.
func (db *Database) Peek(ctx context.Context, read func(txn.Tx) error) error {
	return read(db.begin(ctx, txn.Options{}))
}

// Written implements txn.Database.
func (db *Database) Written(table keys.Table) (last, frontier clock.Timestamp) {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.written[table], db.tick()
}

// Notifications implements txn.Database.
func (db *Database) Notifications(ctx context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
	t := db.begin(ctx, txn.Options{})
	commits := db.commitsOf(after, math.MaxInt, func(table keys.Table) bool { return table == keys.NotificationTable })
	return slices.DeleteFunc(commits, func(c txn.Commit) bool { return c.Timestamp > t.start }), t.start, nil
}

// commitsOf returns the first commits after a timestamp that wrote some tables, with those writes alone.
func (db *Database) commitsOf(after clock.Timestamp, limit int, wanted func(keys.Table) bool) (commits []txn.Commit) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	all := db.commits
	for _, c := range all[sort.Search(len(all), func(i int) bool { return all[i].Timestamp > after }):] {
		if len(commits) >= limit {
			break
		}
		c.Writes = slices.DeleteFunc(slices.Clone(c.Writes), func(w keys.Write) bool { return !wanted(w.Key.Table()) })
		if len(c.Writes) > 0 {
			commits = append(commits, c)
		}
	}
	return commits
}

// tick returns a timestamp above all earlier ones. The caller holds mu.
func (db *Database) tick() clock.Timestamp {
	db.last = max(db.last+1, db.Now())
	return db.last
}

func (db *Database) begin(ctx context.Context, opts txn.Options) *tx {
	db.mu.Lock()
	defer db.mu.Unlock()
	return &tx{db: db, ctx: ctx, opts: opts, start: db.tick()}
}

func tablesOf(writes []keys.Write) iter.Seq[keys.Table] {
	return func(yield func(keys.Table) bool) {
		for _, w := range writes {
			if !yield(w.Key.Table()) {
				return
			}
		}
	}
}

// ask judges a question by the newest catalog. The caller holds naming.
func (t *tx) ask(name string) (txn.Answer, error) {
	return t.opts.Names().Ask(t.db.begin(t.ctx, t.opts), name, t.db.names[txn.NameText(name)])
}

// commit checks t against the commits since its start, and returns 0 if it had nothing to write.
func (db *Database) commit(t *tx) (clock.Timestamp, error) {
	writes, name := t.netWrites(), txn.NameText(t.opts.Name)
	var owners txn.Owners
	if name != "" {
		db.naming.Lock()
		defer db.naming.Unlock()
		var err error
		if owners, err = t.opts.Names().Give(t, t.opts.Name, db.names[name], tablesOf(writes)); err != nil {
			return 0, err
		}
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	for i := len(db.commits) - 1; i >= 0 && db.commits[i].Timestamp > t.start; i-- {
		for _, w := range db.commits[i].Writes {
			if t.dependsOn(w) {
				return 0, pgerr.New(pgerr.SerializationFailure, "could not serialize access due to concurrent update")
			}
		}
	}
	if len(writes) == 0 && name == "" {
		return 0, nil
	}
	at := db.tick()
	if name != "" {
		db.names[name] = append(db.names[name], txn.Fate{Owners: owners, Committed: at})
	}
	for _, w := range writes {
		_, r, ok := db.rows.Get(order(w.Key))
		if !ok {
			r = &row{key: w.Key}
			db.rows.ReplaceOrInsert(order(w.Key), r)
		}
		r.versions, db.written[w.Key.Table()] = append(r.versions, version{at, w.Value}), at
	}
	db.commits = append(db.commits, txn.Commit{Start: t.start, Timestamp: at, Name: name, Writes: writes, InOrder: true})
	return at, nil
}

type session struct {
	db       *Database
	last     txn.Summary
	template *txn.Template
	fate     fate
	waited   time.Duration
	// open is the last transaction that Begin returned.
	open *open
}

func (s *session) Last() txn.Summary { return s.last }

// Waited implements txn.Session.
func (s *session) Waited() time.Duration { return s.waited }

// NoteLockWait implements txn.Session.
func (s *session) NoteLockWait(took time.Duration) { s.waited += took }

// BeforeDelay implements txn.Session. No transaction here waits for a row.
func (*session) BeforeDelay(func(txn.Delay)) {}

// FollowHolders implements txn.Session, for an open transaction. It conflicts only if the real one's snapshot could not have moved.
func (s *session) FollowHolders(g txn.Grant) error {
	o := s.open
	if o == nil || o.ended || o.repeatable || o.opts.Isolation != txn.Serializable || g.At <= o.start {
		return nil
	}
	missed, stays := false, o.holds > 0
	if g.WasBypassed != nil {
		var err error
		if missed, err = g.WasBypassed(); err != nil {
			return err
		}
	}
	s.db.mu.RLock()
	defer s.db.mu.RUnlock()
	if _, r, ok := s.db.rows.Get(order(g.Row)); ok {
		for i, v := range r.versions {
			lastedIntoIt := i+1 == len(r.versions) || r.versions[i+1].at > o.start
			missed = missed || lastedIntoIt && g.HasRival(v.value, v.at)
		}
	}
	for _, c := range s.db.commits {
		for i := 0; c.Timestamp > o.start && i < len(c.Writes); i++ {
			stays = stays || o.dependsOn(c.Writes[i])
		}
	}
	if missed && stays {
		return txn.ErrMissedHolder
	}
	return nil
}

func (s *session) startWatch(opts txn.Options) {
	if !opts.Continues {
		s.waited = 0
	}
}

// NoteWait implements txn.Session.
func (*session) NoteWait(time.Duration) {}

// UntilDeadline implements txn.Session.
func (*session) UntilDeadline(ctx context.Context) (context.Context, func()) { return ctx, func() {} }
func (s *session) Close()                                                    {}

func (s *session) Begin(ctx context.Context, opts txn.Options) (txn.Open, error) {
	s.startWatch(opts)
	t := s.db.begin(ctx, opts)
	if opts.Since != 0 {
		t.start = opts.Since
	} else if opts.MaxStaleness == 0 {
		s.db.roundTrips.Add(1)
	}
	s.open = &open{tx: t, session: s}
	return s.open, nil
}

func (s *session) Run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if s.startWatch(opts); opts.Resumes {
		return s.fate.answer, s.fate.err
	}
	if s.template = nil; !s.db.opts.Calls || opts.TemplateBytes == 0 {
		return s.run(ctx, opts, program, attempt)
	}
	s.template = s.db.calls.template(program[:opts.TemplateBytes])
	return s.call(ctx, opts, program)
}

func (s *session) run(ctx context.Context, opts txn.Options, program []byte, attempt txn.Attempt) ([]byte, error) {
	if s.db.refusing.Load() && !opts.Waited {
		s.last = txn.Summary{}
		return nil, txn.ErrRefused
	}
	s.db.roundTrips.Add(1)
	rerun, run := s.db.opts.Rerun != nil && program != nil, attempt
	for attempts := 1; ; attempts++ {
		if rerun && attempts == 2 {
			s.db.turn.Lock()
			defer s.db.turn.Unlock()
			if opts.Preamble != nil {
				program = slices.Concat(*opts.Preamble, program)
			}
			run = func(tx txn.Tx) ([]byte, bool, error) {
				if answer, ok := s.db.runFlat(tx, program); ok {
					return answer, true, nil
				}
				return Prepared(s.db.opts.Rerun)(tx, program, nil)
			}
		}
		t := s.db.begin(ctx, opts)
		// As in a cluster, a gateway whose attempt has lost leaves the counters to claims.
		t.oneMessage = attempts == 1 || rerun
		s.last = txn.Summary{Start: t.start, Attempts: attempts}
		answer, commit, err := run(t)
		switch {
		case err != nil:
			return nil, err
		case rerun && attempts == 1:
			continue
		case !commit && t.counters == nil:
			return answer, nil
		case !commit:
			t.Buffer, t.opts.Name = txn.Buffer{}, ""
		}
		if err = s.commit(t); err == nil {
			return answer, nil
		} else if pgerr.From(err).Code != pgerr.SerializationFailure {
			return nil, err
		}
	}
}

func (s *session) commit(t *tx) (err error) {
	s.last.Commit, err = s.db.commit(t)
	if len(t.netWrites()) > len(t.counters) {
		return err
	}
	if t.opts.Name == "" {
		s.last.Commit = 0
	}
	s.last.OnlyName = s.last.Commit != 0
	return err
}

type open struct {
	// These are set by NoteQuery.
	queried, repeatable bool
	*tx
	session *session
	ended   bool
	holds   int
}

func (o *open) SetContext(ctx context.Context) { o.ctx, o.session.waited = ctx, 0 }

func (o *open) SetLockTimeout(time.Duration) {}

func (o *open) SetIsolation(level txn.Isolation) { o.opts.Isolation = level }

func (o *open) SetName(name string) { o.opts.Name = name }

func (o *open) LockingOneByOne(run func()) { run() }

// HasOutdatedRows implements txn.Open.
func (o *open) HasOutdatedRows() bool { return false }

// WaitOut implements txn.Open.
func (o *open) WaitOut() {}

// HoldSnapshot implements txn.Open.
func (o *open) HoldSnapshot() (release func()) {
	o.holds++
	return sync.OnceFunc(func() { o.holds-- })
}

// NoteQuery implements txn.Open.
func (o *open) NoteQuery(level txn.Isolation) {
	o.queried, o.repeatable = true, level == txn.RepeatableRead
}

// HasQueried implements txn.Open.
func (o *open) HasQueried() bool { return o.queried }

// Refresh implements txn.Open.
func (o *open) Refresh() error {
	if o.holds == 0 {
		o.start, o.keys, o.spans = o.db.begin(o.ctx, o.opts).start, nil, nil
	}
	return nil
}

// KeepingLocks implements txn.Open.
func (o *open) KeepingLocks(rollBack func()) { rollBack() }

// CheckLocks implements txn.Open.
func (o *open) CheckLocks() error { return nil }

func (o *open) PeekOutcome(name string) (clock.Timestamp, error) {
	o.db.naming.Lock()
	defer o.db.naming.Unlock()
	answer, err := o.ask(name)
	return answer.Committed, err
}

// Locking moves the snapshot only for a transaction that has touched nothing.
func (o *open) Locking(run func() error) error {
	for {
		before, idle := o.Savepoint(), len(o.netWrites())+len(o.keys)+len(o.spans) == 0
		err := run()
		retry, ok := err.(*txn.RetryAfter)
		if !ok {
			return err
		}
		o.RollbackTo(before)
		if _, err := retry.Wait(); err != nil {
			return err
		}
		if idle && o.holds == 0 && !o.repeatable {
			o.start, o.keys, o.spans = o.db.begin(o.ctx, o.opts).start, nil, nil
		}
	}
}

func (o *open) Commit() (err error) {
	o.Rollback()
	if len(o.netWrites()) > 0 || o.forUpdate || o.opts.Name != "" {
		o.db.roundTrips.Add(1)
		err = o.session.commit(o.tx)
	}
	return err
}

func (o *open) CommitOrReplay(program []byte, replay txn.Attempt) error {
	db, conflict := o.db, o.Commit()
	if conflict == nil || pgerr.From(conflict).Code != pgerr.SerializationFailure {
		return conflict
	}
	t, same := db.begin(o.ctx, o.opts), false
	if db.opts.Rerun != nil && program != nil {
		db.turn.Lock()
		if o.opts.Preamble != nil {
			program = slices.Concat(*o.opts.Preamble, program)
		}
		_, same, _ = Prepared(db.opts.Rerun)(t, program, nil)
		db.turn.Unlock()
	}
	if !same {
		db.replaysHere.Add(1)
		t = db.begin(o.ctx, o.opts)
		var err error
		if _, same, err = replay(t); !same {
			return cmp.Or(err, conflict)
		}
	}
	o.session.last = txn.Summary{Start: t.start, Attempts: 2}
	return o.session.commit(t)
}

func (o *open) Rollback() {
	if !o.ended {
		o.ended = true
		o.session.last = txn.Summary{Start: o.start, Attempts: 1}
	}
}

// Prepared returns a Rerun that does on the spot whatever rerun asks to have prepared.
func Prepared(rerun txn.Rerun) txn.Rerun {
	return func(tx txn.Tx, program, buf []byte) ([]byte, bool, error) {
		for {
			start := tx.Savepoint()
			answer, commit, err := rerun(tx, program, buf)
			unprepared, ok := err.(*txn.Unprepared)
			if !ok {
				return answer, commit, err
			}
			tx.RollbackTo(start)
			unprepared.Prepare()
		}
	}
}

// Forbid implements txn.Database.
func (db *Database) Forbid(ctx context.Context, by txn.Options, name string, _ time.Duration) error {
	committed, err := db.begin(ctx, by).Outcomes(name)
	if len(committed) > 0 {
		return txn.ErrNameCommitted(name)
	}
	return err
}

// Behind implements txn.Database.
func (*Database) Behind() error { return nil }

// Age implements txn.Database.
func (*Database) Age() time.Duration { return 0 }
