package lsm

import (
	"bytes"
	"math"
	"math/bits"
)

// tournament yields the entries of a merge's inputs in order, and of those with one key only the newest.
//
// An Iterator's sorted list suits a read, in which mostly one run stays first. In a merge all runs take turns at random, so every
// comparison would be a branch that the processor gets wrong half of the time. A tree of losers needs none.
type tournament struct {
	// Iterator only places the cursors.
	Iterator
	// winner stands at the least entry, and is nil at the end.
	winner *runCursor
	// losers has who lost at each node. The children of node n are 2n and 2n+1, and cursor c stands at node len(losers)+c.
	losers []player
	ended  []bool
	passed []byte
}

// player is a cursor and the head of its key. One that has ended has the greatest head.
type player struct {
	head
	age uint64
}

func (db *DB) newTournament(runs []*run, within span) *tournament {
	t := &tournament{Iterator: Iterator{bounds: within}, losers: make([]player, len(runs)), ended: make([]bool, len(runs))}
	t.open(runs, db.Prefix)
	for i := range t.cursors {
		c := &t.cursors[i]
		c.sequential, c.slice, c.rows.key = true, c.run.find(within.start), make([]byte, 0, keyRoom)
		t.ended[i] = !t.enterSlice(c)
	}
	if len(runs) > 0 {
		t.crown(t.play(1))
	}
	return t
}

// play returns the winner below a node.
func (t *tournament) play(node int) player {
	if node >= len(t.losers) {
		return t.player(node - len(t.losers))
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if loser.below(winner.head) == 1 || loser.head == winner.head && t.winsTie(loser.age, winner.age) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

func (t *tournament) player(age int) player {
	if t.ended[age] {
		return player{head{math.MaxUint64, math.MaxUint64}, uint64(age)}
	}
	c := &t.cursors[age]
	if key := c.rows.key; len(key) < 16 && cap(key) >= 16 { // This spares headOf a copy.
		c.head = headOf(key[:16])
		c.head.high, c.head.low = c.head.high&^(math.MaxUint64>>uint(8*len(key))), c.head.low&^(math.MaxUint64>>uint(8*max(len(key)-8, 0)))
	} else {
		c.head = headOf(key)
	}
	return player{c.head, uint64(age)}
}

// winsTie decides between two cursors whose heads are equal.
func (t *tournament) winsTie(age, other uint64) bool {
	if t.ended[age] || t.ended[other] {
		return !t.ended[age]
	}
	order := bytes.Compare(t.cursors[age].rows.key, t.cursors[other].rows.key)
	return order < 0 || order == 0 && age < other
}

func (t *tournament) crown(p player) {
	if t.winner = &t.cursors[p.age]; t.ended[p.age] || t.err != nil {
		t.winner = nil
	}
}

// advance moves the winner to its next entry, and replays its matches.
func (t *tournament) advance() {
	c := t.winner
	if !c.forward() {
		if c.err != nil {
			t.err = c.err
		}
		c.slice++
		t.ended[c.age] = !t.enterSlice(c)
	}
	p := t.player(c.age)
	for node := (len(t.losers) + c.age) / 2; node > 0; node /= 2 {
		other := &t.losers[node]
		high, low := other.high^p.high, other.low^p.low
		_, borrow := bits.Sub64(other.low, p.low, 0)
		_, borrow = bits.Sub64(other.high, p.high, borrow)
		if high|low == 0 && t.winsTie(other.age, p.age) {
			borrow = 1
		}
		// If the other has won, the two change places.
		high, low, age := high&-borrow, low&-borrow, (other.age^p.age)&-borrow
		other.high, other.low, other.age = other.high^high, other.low^low, other.age^age
		p.high, p.low, p.age = p.high^high, p.low^low, p.age^age
	}
	t.crown(p)
}

// pass moves beyond the winner's key in all runs, given a copy of it.
func (t *tournament) pass(key []byte) {
	passed := t.winner.head
	for t.advance(); t.winner != nil && t.winner.head == passed && bytes.Equal(t.winner.rows.key, key); {
		t.advance()
	}
}

// settle passes deletions unless they are wanted, and reports whether it stands at an entry.
func (t *tournament) settle(deletions bool) bool {
	for t.winner != nil && t.winner.rows.value == nil && !deletions {
		t.passed = append(t.passed[:0], t.winner.rows.key...)
		t.pass(t.passed)
	}
	return t.winner != nil
}

// othersAreFrom reports whether no cursor but the winner stands below a key.
func (t *tournament) othersAreFrom(key []byte) bool {
	for i := range t.cursors {
		if c := &t.cursors[i]; c != t.winner && !t.ended[i] && bytes.Compare(c.rows.key, key) < 0 {
			return false
		}
	}
	return true
}
