package pgwire

import (
	"io"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/replication"
	"tidewater/internal/sql/types"
)

// replication returns the session's Options.CopyBoth, which is nil unless the client has asked for a replication connection.
func (c *conn) replication(parameters map[string]string) (copyBoth func(), err error) {
	value, given := parameters["replication"]
	if !given {
		return nil, nil
	}
	switch on, err := types.ParseText(types.Bool, value, nil); {
	case value == "database":
		return func() { c.message('W', []byte{0, 0, 0}) }, nil
	case err != nil:
		return nil, pgerr.New("22023", `invalid value for parameter "replication": %q; give database or false`, value)
	case on.Bool():
		return nil, replication.ErrPhysical
	}
	return nil, nil
}

func (c *conn) handleInStream(kind byte, body []byte) error {
	switch kind {
	case msgCopyData:
		return c.session.Feedback(body)
	case msgCopyDone:
		c.session.EndStream()
		return nil
	case msgTerminate:
		return io.EOF
	}
	return pgerr.New(protocolViolation, "invalid standby message type %q", kind)
}
