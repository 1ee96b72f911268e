package sim

import (
	"math/rand/v2"
	"slices"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/txn"
)

const tinyFragment = 12

// useTinyPieces has a process stage transactions of two or three writes, with a few bytes in each run, request and piece.
func (p *process) useTinyPieces() {
	random := rand.New(rand.NewPCG(uint64(p.board.Self.Boot), 2))
	sizes := &p.cores.Gateway.Sizes
	sizes.WholeWrites, sizes.RunBytes = oneOf(random, 0, 0, 1, 3), oneOf(random, 1, 100, 4096)
	sizes.RequestBytes, sizes.PieceBytes, sizes.RequestsAhead = oneOf(random, 1, 200, 4096), oneOf(random, 1, 4096), oneOf(random, 0, 4, 192)
	sizes.TrackedParents = int(p.board.Self.Boot % 7)
	if p.sqlShape != nil {
		sizes.SummarizeShort = true
		sizes.FragmentBytes = oneOf(random, tinyFragment, 4096) // The record finds other runs' values by their bytes.
	}
	if random.IntN(2) == 0 {
		p.cores.All[actor.Frontier].(*frontier.Follower).MoveSlowly()
	}
}

// stagedWrites has the pieces of each stage that adjudicators have accepted.
type stagedWrites map[staged.ID][]keys.Write

// assemble returns a commit as the checks are to see it, or false if it is no transaction's. The writes of one that links a
// stage are those that were accepted, whatever its link says of their number.
func (p *process) assemble(c commitlog.Commit) (commitlog.Commit, bool) {
	role, r := staged.RoleOf(c.Writes), &p.record
	if role == staged.Ordinary {
		return c, true
	}
	if r.staged == nil {
		r.staged = stagedWrites{}
	}
	id := staged.IDOf(c.Writes[len(c.Writes)-1].Key)
	if role == staged.Stages {
		r.staged[id] = append(r.staged[id], c.Writes...)
	}
	if role != staged.Links {
		return c, false
	}
	var err error
	if c.Writes, err = new(staged.Assembler).Append(slices.Clone(c.Writes[:len(c.Writes)-1]), r.staged[id]); err != nil {
		p.fail("order", "the commit at %s links pieces that cannot be read", stamp(c.Timestamp))
	}
	p.reach(linkedPieces)
	return c, true
}

// withStaged reads the pieces of large commits into their Writes.
func withStaged(commits []txn.Commit, err error) ([]txn.Commit, error) {
	for i := 0; i < len(commits) && err == nil; i++ {
		var all []keys.Write
		err = commits[i].Parts(func(writes []keys.Write) error {
			all = append(all, writes...)
			return nil
		})
		commits[i].Writes, commits[i].Staged = all, nil
	}
	return commits, err
}
