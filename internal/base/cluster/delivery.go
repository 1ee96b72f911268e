package cluster

import (
	"time"

	"tidewater/internal/base/wire"
)

// Delivery is what has lately become of the packets that one node sends straight to another site's.
type Delivery struct {
	Carrier Carrier
	// Packets were sent in the last DeliveryWindow, and Lost of them did not arrive.
	Packets, Lost int
	// Rate is how many bytes were sent in the last second, with all that the transport adds.
	Rate int
	// CommitRate is the part of that which cannot wait.
	CommitRate int
	// Lossy says that the link loses more than the transport can make up for, so that a detour is quicker.
	Lossy bool
	// Narrow says that commits have lately had to be sent more slowly than they came.
	Narrow bool
	// Full says that packets of any class meet a long queue.
	Full bool
	// Queue is how long they have been queueing on the way.
	Queue time.Duration
	// Hauling says that the stream for commits has a backlog, such as a large entry, and that this is getting through.
	Hauling bool
}

// Carrier is how packets travel between sites.
type Carrier uint8

// The carriers. The last two are TCP, with the reason.
const (
	Datagrams Carrier = iota
	// TooLarge means that only small datagrams get through, and Blocked that none do.
	TooLarge
	Blocked
)

// DeliveryWindow is long enough for pings alone to show that a link is still lossy.
const DeliveryWindow = 6 * time.Second

// Fields implements wire.Value.
func (d *Delivery) Fields(c *wire.Codec) {
	wire.Int(c, &d.Packets)
	wire.Int(c, &d.Lost)
	wire.Int(c, &d.Rate)
	wire.Int(c, &d.CommitRate)
	wire.Int(c, &d.Queue)
	wire.Flags(c, &d.Lossy, &d.Narrow, &d.Full, &d.Hauling)
	wire.Int(c, &d.Carrier)
	c.Require(d.Carrier <= Blocked)
}
