package changefeed

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// orderedCommit is one that has logged its events from some point on: see keys.Event. Subscribers get its net changes
// as of that point, by the definitions that held then, and after them each event by its own. A journal begins with the transaction, so
// the only net changes that go with it are the insertions into a table from before that was published.
type orderedCommit struct {
	*Reader
	commit    *txn.Commit
	journaled bool
	// earlier has, for each row with an event, its net change before the first. Its tag is that event's number, or else netted.
	earlier rowMap
	// truncated has the ids that events have emptied.
	truncated map[keys.Table]bool
	// ended has the first definition of each id that an event has ended. late has those ids for which it was in no publication.
	ended map[keys.Table]int
	late  map[keys.Table]bool
}

// netted tags a row for which the commit has a net write.
const netted = math.MaxUint32 - 1

func isOrdered(commit *txn.Commit) bool {
	return slices.ContainsFunc(commit.Writes, func(w keys.Write) bool {
		note, _ := w.Key.Redefinition()
		return note.Kind == keys.Ordered || note.Kind == keys.Journaled
	})
}

// eachOrdered is Each for a commit that isOrdered.
func (r *Reader) eachOrdered(commit *txn.Commit, visit func(Change) bool) bool {
	k := walk{Reader: r, commit: commit}
	mayShow := func(id keys.Table) bool {
		t := k.defined(id)
		return t.redefined || k.shows(t, id) // Its events may go by an earlier definition.
	}
	if tables := keys.JournaledTables(commit.Writes); tables != nil && !slices.ContainsFunc(tables, mayShow) {
		return true
	}
	o := orderedCommit{Reader: r, commit: commit, truncated: map[keys.Table]bool{}, ended: map[keys.Table]int{}, late: map[keys.Table]bool{}}
	defer o.earlier.close()
	defer r.unpin()
	if o.journaled = keys.JournaledEvents(commit.Writes) > 0; !o.journaled || r.publishesLate(commit) {
		o.survey()
	}
	for id, n := range o.ended {
		r.pin(id, n)
	}
	if !o.journaled && !r.eachNet(o.withoutEvents(func(id keys.Table) bool { return !o.late[id] }), partOfCommit, visit) {
		return false
	}
	var held []keys.Event
	for _, e := range o.events() {
		var oldKey keys.Key
		if e.Kind == keys.KeyChange || len(held) == 1 {
			held = append(held, e)
			continue
		} else if held != nil {
			e.Op, e.Old, oldKey, held = keys.Update, held[1].Old, held[1].Key, nil
		}
		if !o.send(e, oldKey, visit) {
			return false
		}
	}
	return true
}

func (o *orderedCommit) survey() {
	for number, e := range o.events() {
		switch id := e.Tables[0]; e.Kind {
		case keys.Truncation:
			for _, id := range e.Tables {
				o.truncated[id] = true
			}
		case keys.EndOfDefinition:
			if _, known := o.ended[id]; !known {
				o.ended[id], o.late[id] = e.Definition, !o.before(o.table(id), e.Definition).Published()
			}
		case keys.FirstWrite, keys.FurtherWrite:
			if o.journaled && !o.late[id] {
				continue
			}
			if _, known := o.earlier.get(e.Key); !known {
				o.earlier.put(o.Run, earlierWrite(e), number)
			}
		}
	}
	o.parts(o.commit, func(writes []keys.Write) bool {
		for _, w := range writes {
			o.Run.Tick()
			if earlier, has := o.earlier.get(w.Key); has {
				o.earlier.put(o.Run, keys.Write{Op: earlierOp(earlier.Op, w.Op), Key: w.Key, Value: earlier.Value}, netted)
			}
		}
		return true
	})
}

// earlierWrite returns what the transaction had made of a row before its first event: nothing, a deletion, or an insertion.
func earlierWrite(e keys.Event) keys.Write {
	switch {
	case e.Kind == keys.FirstWrite:
		return keys.Write{Key: e.Key}
	case e.Op == keys.Insert:
		return keys.Write{Op: keys.Delete, Key: e.Key}
	}
	return keys.Write{Op: keys.Insert, Key: e.Key, Value: e.Old}
}

// earlierOp corrects that of an earlierWrite by the row's net write, which tells whether it was there before the commit.
func earlierOp(earlier, net keys.Op) keys.Op {
	switch wasThere := net != keys.Insert; {
	case earlier == keys.Insert && wasThere:
		return keys.Update
	case earlier == keys.Delete && !wasThere:
		return 0
	}
	return earlier
}

// withoutEvents returns the commit that the transaction would have made of some tables without them.
func (o *orderedCommit) withoutEvents(has func(keys.Table) bool) *txn.Commit {
	keeps := func(w keys.Write) bool {
		switch id, empties := w.Key.EmptiedTable(); {
		case w.Key.Table() == keys.OldRowTable:
			return !o.journaled && !w.Key.IsEventPart()
		case empties && o.table(id) != nil && o.skipsEmptying(o.table(id)):
			return true // It tells which rows are only copies.
		case empties && o.truncated[id]:
			return false
		}
		return w.Op != 0 && has(tableOf(w))
	}
	undo := func(writes []keys.Write) (kept []keys.Write) {
		for _, w := range writes {
			o.Run.Tick()
			if earlier, has := o.earlier.get(w.Key); has {
				w = earlier.Write
			}
			if keeps(w) {
				kept = append(kept, w)
			}
		}
		return kept
	}
	// A row that was inserted before the events, and deleted by one, has no net write.
	shortLived := func(yield func(keys.Write) bool) {
		for number, e := range o.events() {
			if e.Kind != keys.FurtherWrite || e.Op == keys.Insert || !has(e.Key.Table()) {
				continue
			}
			if earlier, _ := o.earlier.get(e.Key); earlier.tag == number && !yield(earlier.Write) {
				return
			}
		}
	}
	return edited(o.commit, undo, shortLived)
}

func (o *orderedCommit) send(e keys.Event, oldKey keys.Key, visit func(Change) bool) bool {
	k := walk{Reader: o.Reader, commit: o.commit}
	switch id := e.Tables[0]; e.Kind {
	case keys.EndOfDefinition:
		if !o.late[id] || !o.before(o.table(id), e.Definition+1).Published() {
			return true
		}
		delete(o.late, id)
		o.pin(id, e.Definition+1)
		return o.eachNet(o.withoutEvents(func(other keys.Table) bool { return other == id }), partOfCommit, visit)
	case keys.Truncation:
		isFirst := true
		for _, id := range e.Tables {
			o.pin(id, o.table(id).Renamings)
			if t := k.defined(id); k.shows(t, id) {
				if !visit(Change{Table: t.Table, Write: keys.Write{Op: keys.Delete, Key: keys.Emptied(id)}, BeginsStatement: isFirst}) {
					return false
				}
				isFirst = false
			}
		}
		return true
	default:
		o.pin(id, e.Definition)
		t := k.defined(id)
		if !t.LogsOldRows() {
			e.Old = nil
		}
		return !k.shows(t, id) || visit(Change{Table: t.Table, Write: e.Write, Old: e.Old, OldKey: oldKey})
	}
}

// events returns the commit's, in order and with their numbers.
func (o *orderedCommit) events() iter.Seq2[uint32, keys.Event] {
	return func(yield func(uint32, keys.Event) bool) {
		var number uint32
		var value []byte
		flush := func() bool {
			for len(value) > 0 {
				var event []byte
				if o.journaled {
					event, value = keys.CutPack(value)
				} else {
					event, value = value, nil
				}
				if number++; !yield(number, keys.DecodeEvent(event)) {
					return false
				}
			}
			value = nil
			return true
		}
		sorted := *o.commit
		sorted.Writes = slices.DeleteFunc(slices.Clone(sorted.Writes), func(w keys.Write) bool { return !w.Key.IsEventPart() })
		slices.SortFunc(sorted.Writes, func(a, b keys.Write) int { return bytes.Compare(a.Key, b.Key) })
		hasEnded := false
		wantsMore := o.parts(&sorted, func(writes []keys.Write) bool {
			for _, w := range writes {
				if hasEnded = value != nil && w.Key.Table() != keys.OldRowTable; hasEnded {
					return false // A table's pieces lie together.
				}
				if o.Run.Tick(); !w.Key.IsEventPart() {
					continue
				}
				_, n, part := w.Key.OldPart()
				if n == 0 && !flush() {
					return false
				}
				value = append(value, part...)
			}
			return true
		})
		if wantsMore || hasEnded {
			flush()
		}
	}
}
