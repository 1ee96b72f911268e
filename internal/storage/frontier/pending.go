package frontier

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

// pending has the commits of one log that have arrived, and are not yet applied. Each is decoded once. Mostly all are applied
// in the turn in which they came, so the same memory serves again and again.
type pending struct {
	// commits are in order. Those before first have been applied.
	commits []pendingCommit
	first   int
	// links are the timestamps of those that link a stage.
	links []clock.Timestamp

	room commitlog.Room
	// outcomes is room for the next ones.
	outcomes []commitlog.Commit
}

type pendingCommit struct {
	at     clock.Timestamp
	writes []keys.Write
	// outcome is nil unless it is of this node's gateway.
	outcome *commitlog.Commit
}

// add takes the commits of a feed that lie above a timestamp, and returns the tables that those have written or dropped.
// Of a malformed feed it takes nothing.
func (p *pending) add(feed []byte, after clock.Timestamp, self cluster.Boot) ([]commitlog.TableWrites, error) {
	if p.first > len(p.commits)/2 {
		p.commits, p.first = slices.Delete(p.commits, 0, p.first), 0
	}
	var tables commitlog.TableList
	var c commitlog.Commit
	before := len(p.commits)
	for at := 0; at < len(feed); {
		if at = p.room.Decode(&c, feed, at); at == wire.Bad {
			p.commits = slices.Delete(p.commits, before, len(p.commits))
			return nil, wire.ErrMalformed
		}
		if c.Timestamp <= after {
			continue
		}
		tables.Note(c.Writes)
		p.commits = append(p.commits, pendingCommit{})
		added := &p.commits[len(p.commits)-1]
		if added.at, added.writes = c.Timestamp, c.Writes; c.Origin == self {
			added.outcome = p.keep(&c)
		}
	}
	if slices.ContainsFunc(tables.List, func(t commitlog.TableWrites) bool { return t.Table == keys.EndingTable || t.Table == keys.DroppedTable }) {
		return p.noteWholeTables(p.commits[before:], tables.List), nil
	}
	return tables.List, nil
}

// noteWholeTables appends the tables that some commits have dropped, or have written by linking a stage.
func (p *pending) noteWholeTables(commits []pendingCommit, tables []commitlog.TableWrites) []commitlog.TableWrites {
	for _, c := range commits {
		if link := staged.LinkIn(c.writes); link != nil {
			p.links = append(p.links, c.at)
			for _, table := range link.Tables {
				tables = append(tables, commitlog.TableWrites{Table: table.ID, Changed: table.Changed})
			}
		}
		for i := range c.writes {
			// The stores discard its rows, so a later read finds none, and that must not be taken for what an earlier snapshot has.
			if table, dropped := c.writes[i].Key.DroppedTable(); dropped {
				tables = append(tables, commitlog.TableWrites{Table: table, Changed: keys.Whole})
			}
		}
	}
	return tables
}

// keep returns a copy of a commit without its writes, whose memory later ones take. Several copies share an allocation.
func (p *pending) keep(c *commitlog.Commit) *commitlog.Commit {
	const together = 16
	if len(p.outcomes) == 0 {
		p.outcomes = make([]commitlog.Commit, together)
	}
	kept := &p.outcomes[0]
	*kept, p.outcomes = *c, p.outcomes[1:]
	kept.Writes = nil
	return kept
}

func (p *pending) all() []pendingCommit { return p.commits[p.first:] }

func (p *pending) empty() bool { return p.first == len(p.commits) }

// next returns the timestamp of the first, or cluster.Never.
func (p *pending) next() clock.Timestamp {
	if p.empty() {
		return cluster.Never
	}
	return p.commits[p.first].at
}

// take returns those up to a timestamp. They last until release or add.
func (p *pending) take(through clock.Timestamp) []pendingCommit {
	from := p.first
	for p.first < len(p.commits) && p.commits[p.first].at <= through {
		p.first++
	}
	return p.commits[from:p.first]
}

// release lets go of the feeds, once all their commits have been applied.
func (p *pending) release() {
	const keptCommits = 8 << 10
	if !p.empty() {
		return
	}
	if clear(p.commits); cap(p.commits) > keptCommits {
		p.commits = nil
	}
	p.commits, p.first = p.commits[:0], 0
	p.room.Reuse()
}
