package adjudicator

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/quota"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// A call that only reads is run and stamped like any other, but the log gets nothing of it. Its answer goes straight to its gateway when
// the entry closes that it would have been in, and is shown once the frontier has that entry in this epoch. All that it has seen is then
// durable. And since the entry was made after the read came, no later epoch had begun by then [R3]. See journal/reads.md.

// readMark is in the Request of such a commit, which never leaves this process.
const readMark = 1 << 61

// Answers share the links with the log, so all gateways together get only answerBytesPerSecond of them, and each answerBytesAtOnce.
// Their allowances keep them below that, unless answers have grown.
const answerBytesPerSecond, answerBytesAtOnce = 8 << 20, 64 << 10

// Answers has those of one gateway's reads, for the length of an entry.
type Answers struct {
	// Closed is the entry's timestamp.
	Closed clock.Timestamp
	Data   []byte
}

// Fields implements wire.Value.
func (m *Answers) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.Closed)
	wire.Bytes(c, &m.Data)
}

func answerFields(c *wire.Codec, read *commitlog.Commit) {
	wire.Int(c, &read.Request)
	wire.Fixed(c, &read.Start)
	wire.Bytes(c, &read.Answer)
}

// Commits returns the reads, as commits that wrote nothing. Their answers point into Data. One that is left to its gateway has no Reruns.
func (m *Answers) Commits() []*commitlog.Commit {
	var reads []*commitlog.Commit
	for c := wire.Decoder(m.Data); c.More(); {
		read := &commitlog.Commit{Timestamp: m.Closed}
		if answerFields(&c, read); c.Err() == nil {
			read.Reruns, reads = min(len(read.Answer), 1), append(reads, read)
		}
	}
	return reads
}

// reader is a gateway that has sent reads.
type reader struct {
	stream *transport.Stream
	// held has the answers that wait for the entry.
	held  wire.Codec
	share quota.Bucket
}

// readers is a term's part in reads.
type readers struct {
	all []reader
	// waiting says that some answer is held.
	waiting bool
}

// Reader is a Routine that can tell whether its calls were sent as reads. It gives up any of those that writes or locks.
type Reader interface{ OnlyReads() bool }

func onlyReads(r Routine) bool {
	reader, is := r.(Reader)
	return is && reader.OnlyReads()
}

// answersReads is false before format 12, when only a gateway of release 0.3.0 sends reads, and looks for them in the log.
// They then take the ordinary way, on which a Runner refuses them.
func (t *term) answersReads() bool { return t.epoch.ActiveFormat() >= wire.Format12 }

// request returns the Request of the call's commit.
func (c *call) request() uint64 {
	if c.routine.onlyReads {
		return c.ID | readMark
	}
	return c.ID
}

// leaveRead gives a read no answer, so that its gateway makes it. That still shows the gateway when its frontier is fresh.
func (t *term) leaveRead(c *call) {
	read := c.commit(new(Result))
	t.stamp(&read, 0)
	t.logCommit(&read, nil)
}

func isRead(c *commitlog.Commit) bool { return c.Request&readMark != 0 }

// holdAnswer is logCommit for a read.
func (t *term) holdAnswer(c *commitlog.Commit) {
	r, read := t.readerOf(c.Origin), commitlog.Commit{Request: c.Request &^ readMark, Start: c.Start, Answer: c.Answer}
	share := quota.Rate{Burst: answerBytesAtOnce, PerSecond: answerBytesPerSecond / max(len(t.epoch.Members), 1)}
	if !r.share.TryTake(share, len(c.Answer), t.appended) {
		read.Answer = nil
	}
	answerFields(&r.held, &read)
	t.readers.waiting = true
}

func (t *term) readerOf(gateway cluster.Boot) *reader {
	all := &t.readers.all
	for i := range *all {
		if r := &(*all)[i]; r.stream.Peer().Boot == gateway {
			return r
		}
	}
	i := slices.IndexFunc(t.gateways, func(s *transport.Stream) bool { return s.Peer().Boot == gateway })
	*all = append(*all, reader{stream: t.gateways[i], held: wire.Encoder(nil)})
	return &(*all)[len(*all)-1]
}

// sendAnswers follows the close of an entry.
func (t *term) sendAnswers(closed clock.Timestamp) {
	if !t.readers.waiting {
		return
	}
	t.readers.waiting = false
	for i := range t.readers.all {
		r := &t.readers.all[i]
		if data := r.held.Buffer(); len(data) > 0 {
			write(r.stream, answersRecord, &Answers{closed, data})
			r.stream.Flush(t.board.View.Load(), t.appended)
			r.held = wire.Encoder(data[:0])
		}
	}
}
