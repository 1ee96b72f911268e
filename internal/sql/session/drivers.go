package session

import (
	"hash/maphash"

	"tidewater/internal/base/pgerr"
)

// Drivers send transactions of which their applications know nothing. This file sees that tidewater.next_name
// goes to the one that it was meant for.

// repeat is the name of a transaction that was told to prepare a statement again. Outside a block, drivers such as JDBC then send
// the transaction once more, and their application never hears of it. To the application the two are one, so they need one name.
// They repeat only a statement that was alone in its request, and send nothing in between. Other drivers report the error, so the
// name must pass to nothing else.
type repeat struct {
	name string
	// opening is as in state.
	opening uint64
}

var openingSeed = maphash.MakeSeed()

// openingOf leaves out the formats of the results, which a driver chooses anew.
func openingOf(p *portal) uint64 {
	var h maphash.Hash
	h.SetSeed(openingSeed)
	_, params := p.args.split()
	maphash.WriteComparable(&h, p.prepared.statement.Source)
	maphash.WriteComparable(&h, string(params.data))
	if p.argsBy != nil {
		maphash.WriteComparable(&h, p.argsBy.Source)
	}
	return h.Sum64()
}

// noteOpening comes before a transaction's statements are run, up to its first real work. That takes the name, or if it is a repeat, its old one.
func (s *Session) noteOpening(p *portal) {
	last := s.repeat
	switch s.purposeOfPortal(p) {
	case ping:
		s.repeat = repeat{} // No driver pings before it repeats.
		return
	case catalogLookup:
		return
	}
	s.spendName()
	s.executed = true
	if s.repeat = (repeat{}); s.block != noBlock || s.name == "" && last.name == "" {
		return
	}
	if s.opening = openingOf(p); s.name == "" && s.opening == last.opening && s.requested == 1 {
		s.name, s.giver, s.repeats = last.name, s.settings.identity, true
	}
}

// noteRequested counts statements of the present request, also those that are skipped.
func (s *Session) noteRequested(statements int) {
	if s.requested += statements; s.repeats {
		s.name, s.repeats = "", false
	}
}

// endRequested follows the request.
func (s *Session) endRequested() {
	if s.requested > 1 {
		s.repeat = repeat{}
	}
	s.requested = 0
}

// expectRepeat follows an error that has ended the transaction.
func (s *Session) expectRepeat(err error) {
	if s.block == noBlock && pgerr.From(err).Message == ChangedShape {
		s.repeat = repeat{s.name, s.opening}
	}
}
