package adjudicator

import (
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func init() { transport.Register[Moving](60, transport.Urgent) }

// Moving tells a gateway that an epoch is being sealed for its standby. The gateway sends its requests ahead at once.
// If it waited to find the log silent, those from the farthest site would come long after the council has decided.
type Moving struct{ Epoch cluster.EpochNumber }

// Fields implements wire.Value.
func (m *Moving) Fields(c *wire.Codec) { wire.Int(c, &m.Epoch) }
