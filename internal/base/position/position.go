// Package position gives each change of a commit a number of its own, by which a reader of logical replication may resume.
//
// Positions lie among timestamps. A log stamps at most one commit in each block of BlockSize, and the first numbers of a block
// are for those commits and their ends. The rest are dealt out in turn to lanes, of which each log has one. A commit's changes take
// the last positions of its lane below its block, and its adjudicator sees to it that no earlier commit has had those.
// See journal/positions.md.
package position

import "tidewater/internal/base/clock"

// BlockSize is how many timestamps differ only in the number of their log.
const BlockSize = 256

// Lane is a set of positions that has none in common with another lane of its epoch.
type Lane struct {
	// Logs counts those of the epoch.
	Logs, Number int
}

// Staged is the lane of commits that are made in pieces, as they are only where there is one log. Such a commit's positions reach
// back past smaller commits, which thus need not wait for millions of them. It has no row in common with those.
var Staged = Lane{Logs: 1, Number: 1}

func (l Lane) lanes() int64 { return int64(max(l.Logs, 2)) }

// perBlock returns how many positions a block has for all lanes together.
func (l Lane) perBlock() int64 { return int64(max(BlockSize-1-l.Logs, 1)) }

// Floor returns the moment above which to stamp a commit, if the positions of so many changes are to follow a commit's timestamp.
func (l Lane) Floor(after clock.Timestamp, changes int) clock.Timestamp {
	return after + clock.Timestamp(max(int64(changes)*l.lanes()-1, 0)/l.perBlock()*BlockSize)
}

// Before returns the position of a commit's nth change from the end, where the last is 1.
func (l Lane) Before(commit clock.Timestamp, n int) uint64 {
	last := int64(commit)/BlockSize*l.perBlock() - 1
	place := last - (last-int64(l.Number))%l.lanes() - int64(n-1)*l.lanes()
	return uint64((place/l.perBlock()+1)*BlockSize - l.perBlock() + place%l.perBlock())
}
