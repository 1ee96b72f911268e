package sim

import (
	"math/rand/v2"
	"slices"

	"tidewater/internal/adjudicator"
	"tidewater/internal/txn"
)

// newThreads returns an adjudicator's threads, which are woken for any batch at all.
func (p *process) newThreads() adjudicator.Threads {
	newPool := func(stream uint64) *pool {
		return &pool{random: rand.New(rand.NewPCG(uint64(p.board.Self.Boot), stream))}
	}
	threads := adjudicator.Threads{Pool: newPool(0), LeastWork: 1}
	for range p.settings.AdjudicatorThreads - 1 {
		threads.Helpers = append(threads.Helpers, txn.NewRunner(rerun))
	}
	if len(threads.Helpers) > 0 {
		threads.Unpacker = newPool(1)
	}
	return threads
}

// pool implements adjudicator.Pool. It does tasks in a random order and at random times, so it does all that real threads may, except race.
type pool struct {
	random            *rand.Rand
	threads, released int
	after             [][]int32
	do                func(thread, task int)
	done              []bool
}

func (p *pool) Start(threads int, after [][]int32, do func(thread, task int)) {
	p.threads, p.released, p.after, p.do, p.done = threads, 0, after, do, make([]bool, len(after))
}

func (p *pool) Release(tasks int) {
	for p.released = tasks; p.random.IntN(2) == 0; {
		p.doOne()
	}
}

func (p *pool) Await(task int) {
	for !p.done[task] || p.random.IntN(2) == 0 {
		p.doOne()
	}
}

func (p *pool) doOne() {
	for _, task := range p.random.Perm(p.released) {
		if !p.done[task] && !slices.ContainsFunc(p.after[task], func(earlier int32) bool { return !p.done[earlier] }) {
			p.do(p.random.IntN(p.threads), task)
			p.done[task] = true
			return
		}
	}
}
