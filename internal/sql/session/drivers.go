package session

import (
	"hash/maphash"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// Drivers send transactions of which their applications know nothing. This file sees that tidewater.next_name
// goes to the one that it was meant for.

// repeat is the name of a transaction that was told to prepare a statement again. Outside a block, drivers such as JDBC then send
// the transaction once more, and their application never hears of it. To the application the two are one, so they need one name.
// They repeat only a statement that was alone in its request, and send nothing in between. Other drivers report the error, so the
// name must pass to nothing else.
type repeat struct {
	name    string
	opening opening
}

// opening has hashes of a transaction's first statement and of its parameters. It leaves out the formats of the results, which a
// driver chooses anew. statement is 0 for one that the connection has never had, as when a pooler has replaced that.
type opening struct{ statement, params uint64 }

var openingSeed = maphash.MakeSeed()

func hashOfText(text string) uint64 { return maphash.String(openingSeed, text) }

func hashOfParams(args arguments) uint64 {
	_, params := args.split()
	return maphash.Bytes(openingSeed, params.data)
}

func openingOf(p *portal) opening {
	o := opening{hashOfText(p.prepared.statement.Source), hashOfParams(p.args)}
	if p.argsBy != nil {
		o.params ^= hashOfText(p.argsBy.Source)
	}
	return o
}

var errMayBeRepeat = &pgerr.Error{
	Code:    "26000",
	Message: "the statement was not run, since it may be a driver's repeat of a named request whose prepared statement did not exist",
	Hint:    "Send it again, with tidewater.next_name if it had one. Behind a pooler, set that after BEGIN.",
}

// noteOpening comes before a transaction's statements are run, up to its first real work. That takes the name, or if it is a repeat, its old one.
// It fails if it cannot tell: a repeat without the name would be called uncommitted, and another request with it would pass for the first.
func (s *Session) noteOpening(p *portal) error {
	last := s.repeat
	switch s.purposeOfPortal(p) {
	case ping:
		s.repeat = repeat{} // No driver pings before it repeats.
		return nil
	case catalogLookup:
		return nil
	}
	s.spendName()
	s.executed = true
	if s.repeat = (repeat{}); s.block != noBlock || s.name == "" && last.name == "" {
		return nil
	}
	switch s.opening = openingOf(p); {
	case s.name != "" || s.requested != 1:
	case s.opening == last.opening:
		s.own(txn.NameText(last.name))
		s.repeats = true
	case last.opening == opening{params: s.opening.params} && !s.simple:
		return errMayBeRepeat
	}
	return nil
}

// maxDeallocated bounds Session.deallocated.
const maxDeallocated = 256

// noteDeallocated comes before SQL drops a prepared statement, which a driver may go on using.
func (s *Session) noteDeallocated(name string) {
	if s.deallocated == nil || len(s.deallocated) == maxDeallocated {
		s.deallocated = map[uint64]uint64{}
	}
	s.deallocated[hashOfText(name)] = hashOfText(s.prepared[name].statement.Source)
}

// expectRepeatOfMissing follows a Bind of a statement that does not exist.
func (s *Session) expectRepeatOfMissing(statement []byte, params []Param) {
	if s.block == noBlock && s.name != "" && !s.executed {
		s.repeat = repeat{s.name, opening{s.deallocated[hashOfText(string(statement))], hashOfParams(appendArguments(nil, params, nil))}}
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
