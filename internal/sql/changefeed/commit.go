package changefeed

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// Change is a write of one row, which for Observers is a commit's net effect on it, or the emptying of a table.
type Change struct {
	// Table is the definition as of the commit. It is the same pointer for as long as that holds.
	Table *exec.Table
	keys.Write
	// Old is the row's value before the commit, if the table logs that.
	Old []byte
	// OldKey is set for an update that changes the key.
	OldKey keys.Key
	// Redefined says that the commit has altered the table too. It may have added columns after it wrote the row.
	Redefined bool
	// BeginsStatement says that an emptying is not to be joined with those before it.
	BeginsStatement bool
}

// Empties reports whether the change removes all of its table's rows.
func (c *Change) Empties() bool { return c.Key.Table() == keys.EmptiedTable }

// walk is one pass over a commit.
type walk struct {
	*Reader
	commit *txn.Commit
	scope  scope
	visit  func(Change) bool
	// hidden has the ids whose rows are no changes, or is nil.
	hidden map[keys.Table]bool
	// fates has the tables that the commit redefines, by OID, for Observers. renamed is the last result of shownAs.
	fates   map[uint32]*fate
	renamed *exec.Table
	old     oldRows
	heirs   heirs
	steps   steps
}

// defined returns nil for an id that is no table's.
func (k *walk) defined(id keys.Table) *definition {
	if t := k.table(id); t != nil {
		return k.asOf(t, k.commit.Timestamp)
	}
	return nil
}

// Each visits a commit's changes, until visit returns false, and reports whether it never did. A change lasts only
// for its visit, and a commit of any size takes little memory.
func (r *Reader) Each(commit *txn.Commit, visit func(Change) bool) bool {
	if r.audience == Subscribers && !r.eachFoundEmpty(commit, visit) {
		return false
	}
	if r.audience == Subscribers && isOrdered(commit) {
		return r.eachOrdered(commit, visit)
	}
	return r.eachNet(commit, wholeCommit, visit)
}

// eachFoundEmpty visits the TRUNCATE with which a commit began, if that removed no row. A subscriber's table may have some.
func (r *Reader) eachFoundEmpty(commit *txn.Commit, visit func(Change) bool) bool {
	for i := range commit.Writes {
		note, _ := commit.Writes[i].Key.Redefinition()
		if note.Kind != keys.FoundEmpty || r.table(note.Table) == nil {
			continue
		}
		k := walk{Reader: r}
		t := definition{Table: exec.NewTable(r.definedAt(r.table(note.Table), commit.Timestamp-1))}
		return !k.shows(&t, t.ID) || visit(Change{Table: t.Table, Write: commit.Writes[i]})
	}
	return true
}

// scope says how much of a transaction some net writes are.
type scope uint8

const (
	wholeCommit scope = iota
	// In a partOfCommit, the writes of indexes are still those of the whole.
	partOfCommit
)

func (r *Reader) eachNet(commit *txn.Commit, scope scope, visit func(Change) bool) bool {
	mayKeepOrder := r.audience == Subscribers && commit.InOrder && commit.Staged == nil && scope == wholeCommit
	if r.audience == Subscribers && r.publishesLate(commit) {
		mayKeepOrder = false
		var firstOps rowMap
		defer firstOps.close()
		commit = r.sincePublished(commit, &firstOps)
	}
	k := walk{Reader: r, commit: commit, scope: scope, visit: visit}
	writes, plain, ordered, updates := commit.Writes, commit.Staged == nil, true, 0
	for i, lastOp := 0, keys.Delete; i < len(writes); i++ {
		w := &writes[i]
		switch id := w.Key.Table(); id {
		case keys.OldRowTable:
			if !w.Key.IsEventPart() {
				k.old.add(w.Key)
			}
		case keys.EmptiedTable:
			plain, ordered = false, false
		default:
			t := r.table(id)
			if plain = plain && (t == nil || t.Predecessor == 0 && t.Progress == 0); t != nil && k.defined(id).byOp {
				ordered, lastOp = ordered && w.Op <= lastOp, w.Op
				if w.Op == keys.Update {
					updates++
				}
			}
		}
	}
	if !plain {
		k.hidden = r.copiesIn(commit)
	}
	if !plain && slices.ContainsFunc(writes, isRedefinition) {
		if writes = slices.DeleteFunc(slices.Clone(writes), isRedefinition); r.audience == Observers && !k.redefine() {
			return false
		}
	}
	defer k.close()
	if mayKeepOrder && (ordered && updates < 2 || !k.passesValues(writes)) {
		return k.each(writes, 0)
	}
	if !plain && r.audience == Subscribers {
		k.hideMisplaced()
	}
	if updates > 1 {
		k.noteHeirs(writes)
	}
	if k.heirs != nil {
		writes = k.withSteps(writes)
	}
	if !ordered || k.heirs != nil {
		writes = k.inOrder(writes)
	}
	if !plain && r.audience == Subscribers {
		writes = r.inRounds(writes)
	}
	if !ordered || k.heirs != nil {
		k.sortPartitions(writes)
	}
	if commit.Staged == nil {
		return k.each(writes, 0)
	}
	return k.eachInRounds(writes)
}

// eachInRounds visits a large commit, given its own writes. Each round of emptyings follows the staged rows that it removes.
func (k *walk) eachInRounds(writes []keys.Write) bool {
	left := slices.Clone(k.commit.Staged.Tables)
	for _, round := range k.roundsOf(writes) {
		var removed []keys.Table
		left = slices.DeleteFunc(left, func(id keys.Table) bool {
			isRemoved := k.table(id) != nil && id <= round.emptied[k.table(id).OID]
			if isRemoved {
				removed = append(removed, id)
			}
			return isRemoved
		})
		// Observers keep a copy, and need no row that the commit has itself removed.
		if k.audience == Subscribers && !k.eachStaged(removed) || !k.each(round.writes, 0) {
			return false
		}
	}
	return k.eachStaged(left)
}

// round is some writes in which no table is emptied twice. emptied has the id that ends, by the table's OID.
type round struct {
	writes  []keys.Write
	emptied map[uint32]keys.Table
}

// roundsOf counts back from the end, as inRounds does.
func (r *Reader) roundsOf(writes []keys.Write) (rounds []round) {
	end, emptied := len(writes), map[uint32]keys.Table{}
	for i, w := range slices.Backward(writes) {
		t := r.emptiedBy(w)
		if t == nil {
			continue
		}
		if emptied[t.OID] != 0 {
			rounds = append(rounds, round{writes[i+1 : end], emptied})
			end, emptied = i+1, map[uint32]keys.Table{}
		}
		emptied[t.OID] = t.ID
	}
	rounds = append(rounds, round{writes[:end], emptied})
	slices.Reverse(rounds)
	return rounds
}

// emptiedBy returns the table that a write empties as far as the audience is told, or nil.
func (r *Reader) emptiedBy(w keys.Write) *table {
	if id, empties := w.Key.EmptiedTable(); empties && r.table(id) != nil && !r.skipsEmptying(r.table(id)) {
		return r.table(id)
	}
	return nil
}

func (k *walk) close() {
	k.old.close()
	k.steps.sent.close()
}

// each visits the changes among some writes. If turn is not 0, a table that is byOp shows only that kind, and any other shows all in the first turn.
func (k *walk) each(writes []keys.Write, turn keys.Op) bool {
	for i := range writes {
		k.Run.Tick()
		c := Change{Write: writes[i]}
		t := k.defined(tableOf(c.Write))
		switch {
		case !k.shows(t, c.Key.Table()):
			continue
		case turn != 0 && (t.byOp && c.Op != turn || !t.byOp && turn != keys.Delete):
			continue
		case c.Empties():
			if k.skipsEmptying(k.table(t.ID)) {
				continue
			}
		}
		c.Redefined = k.fates[t.OID] != nil
		if c.Table = k.shownAs(t); c.Op != keys.Insert && !c.Empties() && !k.setOld(&c) {
			continue
		}
		if !k.visit(c) {
			return false
		}
	}
	return true
}

// setOld gives an update or a deletion its old row, and reports whether it is news after the row's steps.
func (k *walk) setOld(c *Change) bool {
	sent := k.steps.exchange(k.Run, c.Write)
	switch {
	case sent != nil && bytes.Equal(sent, c.Value):
		return false
	case !c.Table.LogsOldRows() || k.audience == Observers && !c.Table.IdentifiedByOldRow():
	case sent != nil:
		c.Old = sent
	default:
		c.Old = k.old.of(k.Reader, k.commit, c.Key)
	}
	return true
}

// shows reports whether the writes under an id are changes of a table, which may be nil.
func (k *walk) shows(t *definition, id keys.Table) bool {
	if t == nil || k.fates[t.OID] != nil && k.fates[t.OID].isRemoved {
		return false
	}
	return t.Database == k.database && !t.Temporary() && !k.hidden[id] && (k.Wants == nil || k.Wants(t.Table))
}

func (r *Reader) skipsEmptying(t *table) bool {
	if r.audience == Subscribers {
		return t.RewrittenTo != 0
	}
	return t.Partitioning != nil // Each partition has its own.
}

var errEnough = errors.New("the reader wants no more rows")

// pieces visits a large commit's staged writes, a few megabytes at a time, and reports whether visit never returned false.
func (r *Reader) pieces(commit *txn.Commit, visit func([]keys.Write) bool) bool {
	err := (&txn.Commit{Staged: commit.Staged}).Parts(func(writes []keys.Write) error {
		if r.Progress != nil {
			r.Progress()
		}
		if !visit(writes) {
			return errEnough
		}
		return nil
	})
	if err == errEnough {
		return false
	}
	r.Run.Check(err)
	return true
}

// parts is pieces for all of a commit's writes.
func (r *Reader) parts(commit *txn.Commit, visit func([]keys.Write) bool) bool {
	return visit(commit.Writes) && (commit.Staged == nil || r.pieces(commit, visit))
}

// edited returns a commit whose writes have passed through edit, and are followed by some more.
func edited(commit *txn.Commit, edit func([]keys.Write) []keys.Write, more iter.Seq[keys.Write]) *txn.Commit {
	result := *commit
	if result.Writes = edit(commit.Writes); commit.Staged == nil {
		result.Writes = slices.AppendSeq(result.Writes, more)
		return &result
	}
	result.Staged = txn.NewStaged(commit.Staged.Tables, func(visit func([]keys.Write) error) error {
		if err := (&txn.Commit{Staged: commit.Staged}).Parts(func(writes []keys.Write) error { return visit(edit(writes)) }); err != nil {
			return err
		}
		for w := range more {
			if err := visit([]keys.Write{w}); err != nil {
				return err
			}
		}
		return nil
	})
	return &result
}

// eachStaged reads a large commit's pieces for some of their tables. It does so up to four times if their order will not do, and six if it needs their steps.
func (k walk) eachStaged(tables []keys.Table) bool {
	shown := slices.DeleteFunc(tables, func(id keys.Table) bool { return !k.shows(k.defined(id), id) })
	if len(shown) == 0 {
		return true // It only fills an index or a copy, or is of tables that are not wanted.
	}
	k.steps, k.old, k.heirs, k.hidden = steps{}, oldRows{whole: k.old.whole}, maps.Clone(k.heirs), map[keys.Table]bool{}
	defer k.close()
	for _, id := range k.commit.Staged.Tables {
		k.hidden[id] = true
	}
	for _, id := range shown {
		delete(k.hidden, id)
	}
	// A turn is left out if it would show nothing, as do two of a bulk load's.
	needed := [keys.Delete + 1]bool{0: true}
	turn := func(op keys.Op) bool {
		return !needed[op] || k.pieces(k.commit, func(writes []keys.Write) bool { return k.each(k.splitHeirs(writes, false), op) })
	}
	if !slices.ContainsFunc(shown, func(id keys.Table) bool { return k.defined(id).byOp }) {
		return turn(0)
	}
	k.pieces(k.commit, func(writes []keys.Write) bool {
		for _, w := range writes {
			if t := k.defined(w.Key.Table()); t != nil && t.byOp {
				needed[w.Op] = true
			} else if t != nil {
				needed[keys.Delete] = true
			}
		}
		k.noteHeirs(writes)
		return true
	})
	if k.heirs != nil {
		needed[keys.Delete], needed[keys.Insert] = true, true
	}
	if k.heirs == nil || !slices.Contains(k.commit.Staged.Tables, keys.OldRowTable) {
		return turn(keys.Delete) && turn(keys.Update) && turn(keys.Insert)
	}
	k.pieces(k.commit, func(writes []keys.Write) bool { k.noteSteps(writes); return true })
	return turn(keys.Delete) &&
		k.pieces(k.commit, func(writes []keys.Write) bool { return k.each(k.steps.updates(writes), 0) }) && k.each(k.steps.finish(nil), 0) &&
		turn(keys.Update) && turn(keys.Insert)
}

// writtenIDs returns in order those under which a commit has any write.
func writtenIDs(commit *txn.Commit) []keys.Table {
	ids := slices.Clone(stagedTables(commit))
	for _, w := range commit.Writes {
		ids = append(ids, w.Key.Table())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// copiesIn returns the ids under which a commit has only copied rows.
func (r *Reader) copiesIn(commit *txn.Commit) map[keys.Table]bool {
	ids, copies := writtenIDs(commit), map[keys.Table]bool{}
	for _, w := range commit.Writes {
		if id, empties := w.Key.EmptiedTable(); empties && r.audience == Subscribers && r.table(id) != nil && r.table(id).RewrittenTo != 0 {
			copies[r.table(id).RewrittenTo] = true
		}
	}
	written := func(id keys.Table) bool {
		_, found := slices.BinarySearch(ids, id)
		return found
	}
	for _, id := range ids {
		if t := r.table(id); t != nil && (written(t.Predecessor) || written(t.Progress)) {
			copies[id] = true
		}
	}
	return copies
}

// hideMisplaced is for a commit whose order is lost. It hides the removed rows of a partition that goes out as its table, if nothing
// tells which of that table's emptyings they came before. In the wrong place they would stay at a subscriber, or stop it.
func (k *walk) hideMisplaced() {
	emptyings, isSent, emptied := map[uint32]int{}, map[uint32]bool{}, map[keys.Table]bool{}
	for _, w := range k.commit.Writes {
		if t := k.emptiedBy(w); t != nil {
			emptyings[t.OID]++
			emptied[t.ID] = true
			isSent[t.OID] = isSent[t.OID] || k.GetsEmptying == nil || k.GetsEmptying(k.defined(t.ID).Table)
		}
	}
	for _, id := range writtenIDs(k.commit) {
		t := k.table(id)
		if t == nil {
			continue
		}
		for _, o := range k.defined(id).Replication.Outlets {
			if o.Root == nil || !isSent[o.Root.OID] {
				continue
			}
			// Each TRUNCATE of the table empties the partition too, so if that had no other, their rounds agree.
			if ended := k.endedIn(t); ended != nil && (!emptied[ended.ID] || emptyings[t.OID] != emptyings[o.Root.OID]) {
				k.hidden[id] = true
			}
		}
	}
}

// endedIn returns the id under which the commit has emptied or dropped a table, after any rewrites, or nil if it has done neither.
func (k *walk) endedIn(t *table) *table {
	for ; WrittenAt(k.Run, catalog.RetiredKey(t.ID)) == k.commit.Timestamp; t = k.table(t.RewrittenTo) {
		if t.RewrittenTo == 0 {
			return t
		}
	}
	return nil
}

// inOrder returns a commit's writes with each emptying after the rows that it removes, and before those that it does not.
//
// A commit has its keys in the order in which they were first touched, if only by what was then rolled back. But a table gets
// a higher id each time that it is emptied. So its writes are sorted by that, and then byOp, among the places that they have.
func (k *walk) inOrder(writes []keys.Write) []keys.Write {
	places := map[uint32][]int{}
	for i, w := range writes {
		k.Run.Tick()
		if t := k.table(tableOf(w)); t != nil {
			places[t.OID] = append(places[t.OID], i)
		}
	}
	rank := func(i int) uint64 {
		id, step := tableOf(writes[i]), keys.Op(0)
		if writes[i].Key.Table() == keys.EmptiedTable {
			step = keys.Delete
		} else if k.defined(id).byOp {
			step = keys.Delete - writes[i].Op
		}
		return uint64(id)<<8 | uint64(step)
	}
	sorted := slices.Clone(writes)
	for _, own := range places {
		for to, from := range slices.SortedStableFunc(slices.Values(own), func(a, b int) int { return cmp.Compare(rank(a), rank(b)) }) {
			sorted[own[to]] = writes[from]
		}
	}
	return sorted
}

// sortPartitions sorts the writes of all partitions that are viaRoot by their op, among the places that they have between two emptyings.
// So a row that has moved to another partition is deleted before it is inserted.
func (k *walk) sortPartitions(writes []keys.Write) {
	var places []int
	var own []keys.Write
	for i, w := range writes {
		if t := k.defined(w.Key.Table()); t != nil && t.viaRoot {
			places, own = append(places, i), append(own, w)
		}
		if k.Run.Tick(); w.Key.Table() != keys.EmptiedTable && i < len(writes)-1 {
			continue
		}
		slices.SortStableFunc(own, func(a, b keys.Write) int { return cmp.Compare(b.Op, a.Op) })
		for n, place := range places {
			writes[place] = own[n]
		}
		places, own = places[:0], own[:0]
	}
}

// inRounds brings together the emptyings among writes that are inOrder, since a subscriber must empty a table at once with
// those that refer to it. Each table's last emptying is in the last round, the one before in the round before, and so on.
func (r *Reader) inRounds(writes []keys.Write) []keys.Write {
	var steps [][]keys.Write // They count back from the end. The odd ones have emptyings.
	emptied := map[uint32]int{}
	for _, w := range slices.Backward(writes) {
		t := r.table(tableOf(w))
		if r.Run.Tick(); t == nil {
			continue
		}
		step := 2 * emptied[t.OID]
		if r.emptiedBy(w) != nil {
			emptied[t.OID]++
			step++
		}
		for len(steps) <= step {
			steps = append(steps, nil)
		}
		steps[step] = append(steps[step], w)
	}
	sorted := slices.Concat(steps...)
	slices.Reverse(sorted)
	return sorted
}
