package replication

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

const (
	// gatherTime is how long a stream lets commits gather, once it has sent all that there are.
	gatherTime = 20 * time.Millisecond
	// A stream that is behind stops after each turnTime, and listens to its reader for listenTime.
	turnTime, listenTime = 100 * time.Millisecond, time.Millisecond
	// keepaliveEvery is how often a reader hears how far the stream has come. A subscriber's first copy of a table waits for that.
	keepaliveEvery = 500 * time.Millisecond
)

// Output is a reader's connection. Each method may wait for the reader.
type Output interface {
	// BeginCopyData begins a message of so many bytes, which ContinueCopyData then takes in parts.
	BeginCopyData(size int)
	ContinueCopyData([]byte)
	// Send writes all that is buffered.
	Send()
}

// Stream is a START_REPLICATION in progress. Its connection alternates between Turn and waiting for the reader's messages.
type Stream struct {
	lease   *Lease
	decoder *Decoder
	out     Output
	buf     []byte
	// held is nil unless messages are being held back.
	held []heldMessage
	// now is the time of day of the present turn.
	now       int64
	keptAlive time.Time
	// silence is how long the reader has been listened to in vain. That ends the stream at timeout, unless that is 0.
	silence, timeout time.Duration
	paused           time.Time
}

// NewStream begins to serve a command.
func NewStream(lease *Lease, c *Command, zone *time.Location, timeout time.Duration, out Output) *Stream {
	s := &Stream{lease: lease, out: out, timeout: timeout, paused: time.Now()}
	lease.writeTimeout.Store(int64(timeout))
	s.decoder = NewDecoder(&lease.Slot, c.Options, zone, s.sendData)
	s.decoder.Position, s.decoder.encoder.progress = max(c.Start, lease.Confirmed()), s.keepAlive
	s.decoder.encoder.hold = s.hold
	return s
}

func (s *Stream) sendData(m Message) {
	s.buf = network.AppendUint64(network.AppendUint64(append(s.buf[:0], 'w'), uint64(m.LSN)), uint64(m.LSN))
	s.buf = appendTime(s.buf, s.now)
	s.send(s.buf, m.Data)
}

func (s *Stream) send(head, data []byte) {
	if s.held != nil {
		s.holdBack(head, data)
		return
	}
	s.out.BeginCopyData(len(head) + len(data))
	s.write(head)
	s.write(data)
}

func (s *Stream) write(part []byte) {
	s.lease.writes.Add(1)
	defer s.lease.writes.Add(1)
	s.out.ContinueCopyData(part)
}

func (s *Stream) flush() {
	s.lease.writes.Add(1)
	defer s.lease.writes.Add(1)
	s.out.Send()
}

// keepAlive is also called within a large commit, which may take longer to read than a subscriber waits for a word.
func (s *Stream) keepAlive() {
	if time.Since(s.keptAlive) >= keepaliveEvery {
		s.sendKeepalive()
		s.flush()
	}
}

func (s *Stream) sendKeepalive() {
	wantsReply := byte(0)
	if s.timeout > 0 && s.silence > s.timeout/2 {
		wantsReply = 1
	}
	s.buf = append(appendTime(network.AppendUint64(append(s.buf[:0], 'k'), uint64(s.decoder.Position)), s.now), wantsReply)
	s.send(s.buf, nil)
	s.keptAlive = time.Now()
}

// ErrSilent ends a connection whose reader no longer answers.
var ErrSilent = pgerr.New("57P05", "terminating walsender process due to replication timeout")

// Turn sends commits up to the run's snapshot, given its schema. It returns how long to wait for the next turn.
func (s *Stream) Turn(run *exec.Run, schema *plan.Schema) (wait time.Duration, err error) {
	defer fail.Catch(&err)
	fail.If(s.lease.Err())
	began, db := time.Now(), s.lease.client.DB
	// A node that has been paused has not been listening.
	if s.silence += min(began.Sub(s.paused), turnTime); s.timeout > 0 && s.silence > s.timeout {
		return 0, ErrSilent
	}
	s.now = db.TimeOfDay()
	// Only wrong clocks make a lead that counts. A smaller one is the time between two readings, and must not show in commits' times.
	s.decoder.encoder.lead = max(db.Now().Sub(clock.Timestamp(s.now)), 0).Truncate(time.Second)
	for wait = gatherTime; s.decoder.Step(run, schema, func(LSN) bool { return true }); {
		if time.Since(began) > turnTime {
			wait = listenTime
			break
		}
	}
	s.keepAlive()
	s.flush()
	s.paused = time.Now()
	return wait, nil
}

// Receive takes the content of a CopyData from the reader.
func (s *Stream) Receive(data []byte) error {
	const statusLen = 1 + 4*8 + 1
	switch s.silence = 0; {
	case len(data) > 0 && data[0] == 'h': // A standby's feedback holds nothing back here.
	case len(data) != statusLen || data[0] != 'r':
		return pgerr.New("08P01", "invalid standby message")
	default:
		if s.lease.Confirm(min(LSN(network.Uint64(data[1+8:])), s.decoder.Position)); data[statusLen-1] != 0 {
			s.sendKeepalive()
		}
	}
	return nil
}
