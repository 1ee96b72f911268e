package session

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"

	"tidewater/internal/base/governor"
)

// transcript is what an open transaction has run, and what its client has been shown of each result.
// From it the transaction can be made again after a conflict: see replay.go.
//
// It holds no results, only their hashes. One that outgrows its memory is dropped, and its
// transaction is then an ordinary one.
type transcript struct {
	ops []op
	// oneMessage is set for a simple query with a COPY FROM in it. The protocol has the client told the
	// results so far before it is asked for the data, so its transaction is opened like an interactive one.
	oneMessage bool
	// settled is of the notices that its deferred triggers have sent.
	settled digest128
	// latest is when the last op began.
	latest int64
	// charged has the statements that size counts, and memory is what the node has granted for that.
	charged map[*statement]bool
	size    int
	memory  governor.Account
}

// ending is what a client knows of how a statement ended.
type ending uint8

const (
	// endShown is for a client that was given the statement's tag or its error.
	endShown ending = iota
	// endUnread is for a statement that ran to its end, and has rows left in its portal.
	endUnread
)

// allRecords is the extent of a result that was read to its end.
const allRecords = math.MaxInt

// shown is what a client has been given of one op's answer.
type shown struct {
	// began is when the op first ran. It is unique in its transaction, and fixes the op's random numbers
	// and hidden keys, so that they do not depend on how many the ops before it have drawn.
	began int64
	// extent counts the records before the end that were given, or is allRecords.
	extent int
	ending ending
	digest digest128
	// hash takes the records as they are given, until it becomes the digest.
	hash hash.Hash
}

// digest128 is half of a SHA-256. Other clients choose the values that go into it, so a fast hash would not do.
type digest128 [16]byte

func hashRecord(h hash.Hash, kind recordKind, body []byte) {
	var header [1 + binary.MaxVarintLen64]byte
	h.Write(binary.AppendUvarint(append(header[:0], byte(kind)), uint64(len(body))))
	h.Write(body)
}

func digestOf(h hash.Hash) digest128 {
	var sum [sha256.Size]byte
	return digest128(h.Sum(sum[:0]))
}

// digestOfAll returns zero if there are no records.
func digestOfAll(records []byte) digest128 {
	if len(records) == 0 {
		return digest128{}
	}
	sum := sha256.Sum256(records)
	return digest128(sum[:])
}

// note takes a record that the client is being given. It does nothing without a transcript.
func (sh *shown) note(kind recordKind, body []byte) {
	if sh == nil || sh.hash == nil {
		return
	}
	if kind == recordShape {
		body = nil // A replay expects this shape, and so leaves it out.
	}
	hashRecord(sh.hash, kind, body)
	if kind.ends() || kind == recordShape {
		sh.extent, sh.ending = allRecords, endShown
		sh.seal()
	} else {
		sh.extent++
	}
}

// noteOnlyError takes the error of a statement whose rows were being set aside, and so were never given.
func (sh *shown) noteOnlyError(body []byte) {
	if sh != nil {
		sh.note(recordError, body)
		sh.extent = 0
	}
}

func (sh *shown) seal() {
	if sh.hash != nil {
		sh.digest, sh.hash = digestOf(sh.hash), nil
	}
}

// startTranscript is called as a transaction takes its snapshot.
func (s *Session) startTranscript() {
	if s.settings.replay && s.transcript == nil && !s.goesByStatement() {
		s.transcript = &transcript{memory: s.engine.kept.Account()}
	}
	if s.program.hasSeed = false; s.transcript != nil {
		s.program.drawSeed(s.engine.env)
	}
}

func (s *Session) dropTranscript() {
	if s.transcript != nil {
		s.transcript.memory.Close()
		s.transcript = nil
	}
}

// watchReplies links each op that is about to run to the reply and the portal through which its records go.
func (s *Session) watchReplies() {
	t, replies := s.transcript, s.replies[s.sent:]
	for i := range s.program.ops {
		o := &s.program.ops[i]
		if !o.answers() {
			continue
		}
		for replies[0].kind < replyShape {
			replies = replies[1:]
		}
		t.latest = max(t.latest+1, s.db.TimeOfDay())
		o.shown = &shown{began: t.latest, ending: endUnread, hash: sha256.New()}
		if replies[0].shown = o.shown; replies[0].limit != 0 {
			replies[0].portal.shown = o.shown
		}
		replies = replies[1:]
	}
}

// unwatchReplies takes that back, for a program that is to be run as one message after all.
func (s *Session) unwatchReplies() {
	for i := range s.program.ops {
		s.program.ops[i].shown = nil
	}
}

// transcribe adds an op of the program that has been run, in a form that refers to nothing else.
func (s *Session) transcribe(o op) {
	t := s.transcript
	if t == nil {
		return
	}
	switch {
	case o.kind == opDescribe:
		o.expect = o.seen.wholeHash
	case o.kind == opFreeze && o.index > 0:
		o.expect, o.index = s.program.ops[o.index-1].seen.hash, 0
	case o.kind == opExecute && o.index > 0:
		o.expect, o.index = s.program.ops[o.index-1].seen.hash, 0
		// To expect the shape here makes a description just before it needless.
		if last := len(t.ops) - 1; last >= 0 && t.ops[last].kind == opDescribe && t.ops[last].statement == o.statement {
			t.ops = t.ops[:last]
		}
	}
	o.args, o.lifted = bytes.Clone(o.args), nil
	t.ops = append(t.ops, o)
	if t.charge(&o); t.size > maxHeld || t.memory.Set(s.User(), t.size) != nil {
		s.dropTranscript()
	}
}

// charge counts an op's memory. A statement may outlive its place in the node's cache here.
func (t *transcript) charge(o *op) {
	t.size += replyCharge + len(o.args) + len(o.copyData)
	if n := len(t.ops); n > 1 && t.ops[n-2].settings != o.settings {
		t.size += o.settings.size
	}
	for _, st := range [...]*statement{o.statement, o.argsBy} {
		if st != nil && !t.charged[st] {
			if t.charged == nil {
				t.charged = map[*statement]bool{}
			}
			t.charged[st], t.size = true, t.size+st.unshared()
		}
	}
}

// transcribeSilentOp adds an op that was made directly on the open transaction, and so is in no program.
func (s *Session) transcribeSilentOp(kind opKind, index int) {
	if s.transcript != nil {
		o := s.newOp(kind, nil)
		o.index = index
		s.transcribe(o)
	}
}

func (sh *shown) encode(dst []byte, now int64) []byte {
	dst = binary.AppendUvarint(dst, uint64(sh.began-now))
	dst = binary.AppendUvarint(append(dst, byte(sh.ending)), uint64(allRecords-sh.extent))
	return append(dst, sh.digest[:]...)
}

func (sh *shown) decode(r *reader, now int64) {
	sh.began = now + int64(r.uvarint())
	sh.ending = ending(r.byte())
	sh.extent = allRecords - int(r.uvarint())
	copy(sh.digest[:], r.take(uint64(len(sh.digest))))
}
