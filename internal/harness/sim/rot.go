package sim

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
	"tidewater/internal/transport"
)

// These faults harm several sites, and leave every commit readable in one. The checks then ask that none is lost.

// badBlocks makes some rows unreadable in several sites at once, and in each site others. Two sites have every
// commit, so each row stays readable somewhere, and none may be lost. No disk is destroyed meanwhile.
func badBlocks(w *world, target []*machine, lasts time.Duration) func() {
	if w.nemesis.damaged = slices.DeleteFunc(w.nemesis.damaged, (*machine).whole); len(w.nemesis.damaged) > 0 {
		return nil
	}
	if w.chance(0.5) {
		target = w.machines
	}
	for _, m := range target {
		m.rot(oneOf(w.rand, 0.1, 1))
		m.after(w.between(0, lasts), func() { m.disk.engine.scrubbed = m.hasBadBlocks() })
		if w.verifies {
			m.after(oneOf(w.rand, 0, w.between(0, lasts)), m.outvote)
		}
	}
	return nil
}

// rot spoils a share of the rows that only this machine's site may lose. It spares the store's own.
func (m *machine) rot(share float64) {
	for _, row := range m.disk.engine.newest() {
		key := keys.Key(row.key)
		if key.Table() != 0 && key.Table() != ^keys.Table(0) && int(wire.Checksum(key))%len(siteNames) == m.site && m.chance(share) {
			m.disk.engine.rot(key)
		}
	}
}

// outvote tells a process that its table of rows is wrong, and so are its unreadable rows. Those are the ones that it may lose.
func (m *machine) outvote() {
	p := m.process
	if p == nil {
		return
	}
	verdict := &verify.Outvoted{Boot: p.board.Self.Boot, At: p.board.Store.Load().Frontier}
	for _, key := range slices.Sorted(maps.Keys(m.disk.engine.bad)) {
		verdict.Ranges = append(verdict.Ranges, store.RangeOfKey(keys.Key(key)))
		m.reach("a store was told that a row was outvoted")
	}
	p.loops[actor.Control].Post(actor.Frontier, verdict)
	p.loops[actor.Control].Post(actor.Adjudicator, verdict)
}

func (m *machine) hasBadBlocks() bool { return len(m.disk.engine.bad) > 0 }

// badEntries cuts the power, and inverts a byte in some entries
// of the logs, in each site in others. No disk is destroyed in the rest of the run.
func badEntries(w *world, target []*machine, lasts time.Duration) func() {
	if w.nemesis.damaged = slices.DeleteFunc(w.nemesis.damaged, (*machine).whole); len(w.nemesis.damaged) > 0 || w.nemesis.destroyed {
		return nil
	}
	if w.nemesis.rotten = true; w.chance(0.5) {
		target = w.machines
	}
	return each(func(m *machine) {
		m.losePower()
		share := oneOf(w.rand, 0.01, 0.1)
		for _, file := range m.segmentFiles() {
			m.rotEntries(file, share)
		}
	}, (*machine).start)(w, target, lasts)
}

// segmentFiles returns a machine's segments, oldest first.
func (m *machine) segmentFiles() (files []*inode) {
	for _, name := range m.disk.segments() {
		files = append(files, m.disk.names[name])
	}
	return files
}

func (m *machine) rotEntries(file *inode, share float64) {
	if file.rotten {
		return // Its lengths may be wrong.
	}
	file.rotten, m.disk.spoiled = true, true
	data := file.data[min(commitlog.HeaderOffset(file.data), len(file.data)):]
	data = data[:commitlog.WholeRecords(data)]
	for at := 0; at < len(data); {
		end := at + 8 + int(binary.LittleEndian.Uint32(data[at:]))
		// The first record is the header.
		if at > 0 && int(wire.Checksum(data[at:end]))%len(siteNames) == m.site && m.chance(share) {
			data[at+m.rand.IntN(end-at)] ^= 0xff
		}
		at = end
	}
}

// keepNodesAway begins a run with a power loss, after which some nodes stay away for longer than any timer waits.
// No copy of a store gets through meanwhile. Then one site is destroyed, and all come back.
func (w *world) keepNodesAway() {
	w.reach("nodes stayed away, and then a site was destroyed")
	w.runFor(w.between(0, 45*time.Second))
	doomed := w.site(w.rand.IntN(len(siteNames)))
	heal := w.hinder(hindrance{from: w.machines, to: w.machines, loss: 1, only: func(e *transport.Envelope) bool {
		return nameOf(e.Message) == "copyReply"
	}})
	for _, m := range w.machines {
		if !slices.Contains(doomed, m) || w.chance(0.5) {
			m.losePower()
		}
	}
	for _, m := range w.machines {
		if w.chance(0.5) {
			w.after(w.between(0, time.Second), m.start)
		}
	}
	w.runFor(w.between(20*time.Second, 30*time.Second))
	for _, m := range doomed {
		m.kill()
		m.disk = newDisk()
	}
	w.nemesis.damaged, w.nemesis.destroyed = slices.Clone(doomed), true
	heal()
	w.startAll()
}
