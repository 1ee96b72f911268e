package check

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/check/history"
)

// aimedFaults are those behind bugs that faultKinds had missed. They are not among "all", whose deck decides what a seed does.
var aimedFaults = []faultKind{
	{"late-node", lateNode},
	{"node-stays-down", nodeStaysDown},
	{"slow-disks-stay", slowDisksStay},
	{"full-disks-stay", fullDisksStay},
	{"heal-then-site", loseSiteAfterHeal},
	{"corrupt-stores", corruptStores},
	{"corrupt-logs", corruptLogs},
}

const (
	ballastRows, ballastAtOnce = 20000, 500
	// A file of leastDamaged has so many blocks or entries that two sites' damage does not meet in one.
	leastDamaged = 128 << 10
	// flushLimit is how long the stores may take to write the ballast to their files.
	flushLimit = 45 * time.Second
	// probeTime is more than an uncontended commit takes with a site away.
	probeTime = 500 * time.Millisecond
)

// lateNode is too little for the node to lose its roles, but enough for its neighbours to do without it.
func lateNode(e *episode) {
	e.impair("slow", e.node("all"), "--one-way", "--delay=15ms")
	e.keep()
}

// The next three require commits while their fault is still in force, which no healing then helps.

// nodeStaysDown has the nodes come back one by one after a power loss, but for one, which may have begun to.
func nodeStaysDown(e *episode) {
	site := e.site()
	if len(e.lab.within(site)) < 3 {
		loseNode(kill)(e) // The contract lets a smaller cluster wait for that node.
		return
	}
	lost := e.node(site)
	rest := slices.DeleteFunc(e.lab.names("all"), func(name string) bool { return name == lost })
	e.rng.Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
	for _, name := range append(rest, lost) {
		e.kill(name, "--lose-unsynced")
	}
	e.start(lost)
	for _, name := range rest[1:] {
		e.start(name)
	}
	e.wait(e.between(0, time.Second))
	e.kill(lost)
	e.start(rest[0])
	e.await(rest...)
	e.keep()
}

// slowDisksStay loses each of the other sites in turn, so that one of them has the adjudicator.
func slowDisksStay(e *episode) {
	slow, a, b := e.sites()
	e.excuse("all")
	e.impair("disk", slow, "--delay=600ms")
	e.keep()
	e.kill(a)
	e.await(b)
	e.start(a)
	e.await(a)
	e.keep()
	e.kill(b)
	e.await(a)
}

func fullDisksStay(e *episode) {
	full, restarted, spared := e.sites()
	e.excuse("all")
	e.impair("disk", full, "--full")
	e.keep()
	e.kill(restarted)
	e.wait(e.between(0, 2*time.Second))
	e.start(restarted)
	e.await(restarted, spared)
}

// loseSiteAfterHeal makes a link that has just been very lossy the only one. Its ends are excused for the loss, so the
// episode itself holds them to the pause of a lost site.
func loseSiteAfterHeal(e *episode) {
	a, b, lost := e.sites()
	e.excuse(a, b)
	e.impair("slow", a, b, "--loss=90")
	e.keep()
	e.do("heal")
	e.await("all")
	e.wait(e.between(0, calm))
	e.kill(lost)
	since := e.rec.now()
	e.await(a, b)
	if pause := e.rec.now() - since; e.err == nil && pause > sitePauseLimit+probeTime {
		e.rec.notice(history.Pause, "%s at %s (%s) paused the other sites for %s; the limit is %v",
			e.fault.Kind, history.Format(e.fault.Begin), strings.Join(e.fault.Commands, "; "), history.Format(pause), sitePauseLimit)
	}
}

// corruptStores spoils a block in every node's store, at another place in each site. Every row still has a sound copy.
func corruptStores(e *episode) {
	e.excuse("all")
	c := &conn{rec: e.rec, node: e.lab.nodes[0]}
	defer c.close()
	// These rows make up most of the stores' files, so that one scan meets the damage.
	e.insist(c, "CREATE TABLE IF NOT EXISTS checked_ballast (k int PRIMARY KEY, filler text NOT NULL)")
	for first := 0; first < ballastRows; first += ballastAtOnce {
		e.insist(c, fmt.Sprintf("INSERT INTO checked_ballast SELECT g, repeat(md5(g::text), 30) FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING",
			first, first+ballastAtOnce-1))
	}
	unflushed := func(n *node) bool { return largest(damageable(n, ".sst")) == nil }
	for end := e.rec.now() + flushLimit; e.err == nil && e.rec.now() < end && slices.ContainsFunc(e.lab.nodes, unflushed); {
		e.wait(time.Second)
	}
	e.kill("all")
	for i, site := range e.lab.sites {
		for _, n := range e.lab.within(site) {
			e.invertByte(largest(damageable(n, ".sst")), 0.1+0.2*float64(i)+0.1*e.rng.Float64())
		}
	}
	e.start("all")
	e.await("all")
	for _, site := range e.lab.sites {
		c.moveTo(e.lab.within(site)[0])
		rows := e.insist(c, "SELECT count(*) FROM checked_ballast WHERE filler = repeat(md5(k::text), 30)")
		if e.err == nil && number(rows[0][0]) != ballastRows {
			c.wrong(history.Saved, "%s of %d rows are left after damage at three sites", rows[0][0], ballastRows)
		}
	}
}

// corruptLogs spoils a different entry at each of the two sites that alone have the latest commits.
func corruptLogs(e *episode) {
	a, b, absent := e.sites()
	e.excuse("all")
	e.kill(absent)
	e.await(a, b)
	e.keep()
	e.kill("all")
	for i, site := range []string{a, b} {
		for _, n := range e.lab.within(site) {
			if files := damageable(n, ".log"); len(files) > 0 {
				e.invertByte(&files[0], float64(i+1)/3)
			}
		}
	}
	e.start("all")
}

// insist repeats a statement until it is answered, which must be within the time for a recovery.
func (e *episode) insist(c *conn, sql string) [][][]byte {
	for since := e.rec.now(); e.err == nil; e.err = e.ctx.Err() {
		rows, err := c.query(e.fault.Kind, sql)
		if err == nil {
			return rows
		}
		if e.rec.now()-since > recoveryLimit {
			e.rec.notice(history.Recovery, "%s at %s: for %v %s gave no answer to %s, but %v", e.fault.Kind, history.Format(e.fault.Begin), recoveryLimit, c.node.Name, sql, err)
			e.err = errStalled
			break
		}
	}
	return nil
}

// damageable returns those of a node's larger files that have an extension, newest first.
func damageable(n *node, extension string) []dataFile {
	files, _ := listFiles(n.Data) // A running node may remove a file meanwhile, and then there are fewer.
	return slices.DeleteFunc(files, func(f dataFile) bool { return filepath.Ext(f.path) != extension || f.Size() < leastDamaged })
}

func largest(files []dataFile) (found *dataFile) {
	for i := range files {
		if found == nil || files[i].Size() > found.Size() {
			found = &files[i]
		}
	}
	return found
}

// invertByte damages a file, if there is one, at a share of its length.
func (e *episode) invertByte(file *dataFile, share float64) {
	if file != nil {
		offset := int64(share * float64(file.Size()))
		e.act(fmt.Sprintf("invert the byte at %d of %s", offset, file.path), func() error { return invert(file.path, offset, 1) })
	}
}
