package session

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/replication"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// walsender is what a replication connection has beside an ordinary one. Its commands are carried out at once, and never join a program.
type walsender struct {
	*Session
	client   replication.Client
	copyBoth func()
	// reader takes the messages of a stream.
	reader replication.Output
	// leases has the connection's temporary slots, and the one that it streams.
	leases map[string]*replication.Lease
	// doomed names one that has been answered as dropped. It goes when the client has shown that it has that answer.
	doomed string
	// exported keeps the snapshot of the slot that the last command made.
	exported txn.Session

	stream *replication.Stream
	// The stream's next turn is due after wait, from when its last one's output has been written.
	wait time.Duration
	due  time.Time
}

// streamStaleness is how old a site's newest snapshot may be, before a stream asks for a fresh one. At a site that is
// cut off that fails, so that the reader goes to another.
const streamStaleness = 2 * time.Second

// admitWalsender checks a replication connection. Its 57P03 makes libpq try the next host.
func admitWalsender(opts *Options) error {
	if opts.CopyBoth == nil {
		return nil
	}
	if err := replication.Authorize(&catalog.Role{Superuser: opts.Login.Superuser, Replication: opts.Login.Replication}); err != nil {
		return err
	}
	return opts.Database.Stalled()
}

func (s *Session) becomeWalsender(opts *Options) {
	if opts.CopyBoth != nil {
		client := replication.Client{DB: s.db, Database: opts.Login.Database, Process: s.process}
		s.walsender = &walsender{Session: s, client: client, copyBoth: opts.CopyBoth, reader: opts.Reader, leases: map[string]*replication.Lease{}}
	}
}

// Streaming reports whether the session is sending changes. Expire then sends more, and the client's messages go to Feedback and EndStream.
func (s *Session) Streaming() bool { return s.walsender != nil && s.walsender.stream != nil }

// Feedback takes a CopyData while Streaming. If it returns an error the connection must end.
func (s *Session) Feedback(data []byte) error { return s.walsender.stream.Receive(data) }

// EndStream takes a CopyDone while Streaming.
func (s *Session) EndStream() {
	s.walsender.stopStream()
	s.out.Signal(CopyDone)
	s.out.CommandComplete([]byte("COPY 0"))
	s.out.CommandComplete([]byte(replication.StartReplication))
	s.Sync()
}

// serves carries out a simple query, and returns true, unless the query is SQL. Like close, it may be called on nil.
func (w *walsender) serves(text []byte) bool {
	if w == nil {
		return false
	}
	if w.endExport(); w.doomed != "" {
		w.release(w.doomed)
		w.doomed = ""
	}
	c, err := replication.Parse(text)
	if c == nil && err == nil {
		return false
	}
	if w.block == failedBlock {
		err = errInFailedBlock
	}
	if err == nil {
		err = w.inSnapshot(0, func(tx txn.Tx, _ *engine.Schema) error { return w.run(c, replication.After(tx.Snapshot())) })
	}
	switch {
	case err != nil:
		w.Fail(err)
	case w.stream != nil:
		return true
	default:
		w.out.CommandComplete([]byte(c.Verb))
	}
	w.Sync()
	return true
}

// inSnapshot checks that the role may still replicate, and then does some work beside the client's transaction.
func (w *walsender) inSnapshot(staleness time.Duration, work func(txn.Tx, *engine.Schema) error) error {
	id, aside := w.defaults.identity, w.db.NewSession()
	defer aside.Close()
	defer w.task.End()
	tx, err := aside.Begin(w.ctx, txn.Options{Role: id.user, ReadOnly: true, MaxStaleness: staleness, Upkeep: true})
	if err != nil {
		return err
	}
	schema, err := w.engine.sql.SchemaOf(tx)
	if err != nil {
		return err
	}
	role := schema.Catalog.Role(id.user)
	if !id.trusted && schema.RoleOID(id.user) != id.userOID {
		role = new(catalog.Role) // It has been dropped.
	}
	if err := replication.Authorize(role); err != nil {
		return err
	}
	return work(tx, schema)
}

func (w *walsender) run(c *replication.Command, current replication.LSN) error {
	switch c.Verb {
	case replication.IdentifySystem:
		columns := textColumns("systemid", "timeline", "xlogpos", "dbname")
		columns[1].Type = types.Int4
		id, timeline := w.db.History()
		w.sendRow(columns, strconv.FormatUint(id&math.MaxInt64, 10), strconv.Itoa(timeline), current.String(), w.databaseName)
		return nil
	case replication.CreateSlot:
		return w.createSlot(c)
	case replication.DropSlot:
		return w.dropSlot(c)
	}
	if c.Start > current {
		return pgerr.New("55000", "requested starting point %s is ahead of this cluster's position, %s", c.Start, current)
	}
	return w.startStream(c)
}

func (w *walsender) dropSlot(c *replication.Command) error {
	switch held, late := w.leases[c.Slot] != nil, replication.DroppedLate(c.Slot); {
	case !late && !held:
		return w.client.Drop(w.ctx, c.Slot, c.Wait)
	case !late:
		w.release(c.Slot)
		return nil
	case !held:
		lease, err := w.client.Doom(w.ctx, c.Slot, c.Wait)
		if err != nil {
			return err
		}
		w.leases[c.Slot] = lease
	}
	w.doomed = c.Slot
	return nil
}

func textColumns(names ...string) (columns []engine.Column) {
	for _, name := range names {
		columns = append(columns, engine.Column{Name: name, Type: types.Text})
	}
	return columns
}

// sendRow sends a result of one row, in which an empty value stands for NULL.
func (w *walsender) sendRow(columns []engine.Column, values ...string) {
	var row []byte
	for _, v := range values {
		if v == "" {
			row = append(row, 0)
		} else {
			row = appendTextValue(row, v)
		}
	}
	w.out.RowDescription(columns, nil)
	w.out.DataRow(row)
}

func (w *walsender) createSlot(c *replication.Command) error {
	wanted := replication.Slot{Name: c.Slot, Temporary: c.Temporary, Exported: c.Snapshot == replication.ExportSnapshot}
	var err error
	if wanted.Origin, err = w.snapshotFor(c.Snapshot); err != nil {
		return err
	}
	slot, lease, err := w.client.Create(w.ctx, wanted, c.Plugin)
	if err != nil {
		w.endExport()
		return err
	}
	if lease != nil {
		w.leases[slot.Name] = lease
	}
	w.sendRow(textColumns("slot_name", "consistent_point", "snapshot_name", "output_plugin"), slot.Name, slot.Origin.String(), slot.SnapshotName(), c.Plugin)
	return nil
}

// snapshotFor takes the snapshot of a new slot, and returns the position after it, or 0 if none is wanted.
func (w *walsender) snapshotFor(use replication.SnapshotUse) (replication.LSN, error) {
	switch {
	case use == replication.NoSnapshot:
		return 0, nil
	case use == replication.UseSnapshot:
		if err := w.openForCopy("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use')", 0); err != nil {
			return 0, err
		}
		return replication.After(w.open.Snapshot()), nil
	case w.block != noBlock:
		return 0, pgerr.New(activeTransaction, "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export') must not be called inside a transaction")
	}
	w.exported = w.db.NewSession()
	tx, err := w.exported.Begin(w.ctx, txn.Options{Role: w.User(), ReadOnly: true, Upkeep: true})
	if err != nil {
		return 0, err
	}
	return replication.After(tx.Snapshot()), nil
}

func (w *walsender) endExport() {
	if w.exported != nil {
		w.exported.Close()
		w.exported = nil
	}
}

func (w *walsender) startStream(c *replication.Command) error {
	if w.block != noBlock {
		return pgerr.New(activeTransaction, "%s cannot run inside a transaction block", c.Verb)
	}
	if w.leases[c.Slot] == nil {
		lease, err := w.client.Hold(w.ctx, c.Slot)
		if err != nil {
			return err
		}
		w.leases[c.Slot] = lease
	}
	timeout, _ := w.settings.get("wal_sender_timeout")
	w.stream, w.wait = replication.NewStream(w.leases[c.Slot], c, w.settings.identity.zone(), option.Duration(timeout), w.reader), 0
	w.copyBoth()
	return nil
}

func (w *walsender) deadline() time.Time {
	if w.due.IsZero() {
		w.due = w.engine.env.Now().Add(w.wait)
	}
	return w.due
}

// turn sends the next changes. If it returns an error the connection must end.
func (w *walsender) turn() error {
	w.due = time.Time{}
	err := w.inSnapshot(streamStaleness, func(tx txn.Tx, schema *engine.Schema) (err error) {
		id := w.settings.identity
		run, user := w.engine.sql.NewRun(tx, streamEnv{id: id}), cmp.Or(id.role, id.user)
		defer run.Finish()
		schema = schema.In(id.scope, user)
		run.Actor, run.Catalog = schema.Actor(user), schema.Catalog
		if err = tx.Step(0); err == nil {
			w.wait, err = w.stream.Turn(run, schema.Schema)
		}
		return err
	})
	if err == nil || err == error(replication.ErrSilent) {
		return err
	}
	w.stopStream()
	w.Fail(err)
	w.Sync()
	return nil
}

func (w *walsender) stopStream() {
	w.stream = nil
	for name, lease := range w.leases {
		if !lease.Slot.Temporary {
			w.release(name)
		}
	}
}

func (w *walsender) release(slot string) {
	w.leases[slot].Release()
	delete(w.leases, slot)
}

func (w *walsender) close() {
	if w == nil {
		return
	}
	if w.endExport(); w.doomed != "" {
		w.leases[w.doomed].Abandon()
		delete(w.leases, w.doomed)
	}
	for name := range w.leases {
		w.release(name)
	}
}

// streamEnv has the connection's settings. That is enough for row filters, which are immutable, and for the texts of values.
type streamEnv struct {
	engine.Env
	id *identity
}

func (e streamEnv) User() string         { return e.id.user }
func (e streamEnv) UserOID() uint32      { return e.id.userOID }
func (e streamEnv) Trusted() bool        { return e.id.trusted }
func (e streamEnv) Role() string         { return e.id.role }
func (e streamEnv) Scope() engine.Scope  { return e.id.scope }
func (e streamEnv) Zone() *time.Location { return e.id.zone() }
func (e streamEnv) ISOIntervals() bool   { return e.id.isoIntervals }
