// Package notify carries notifications from NOTIFY to LISTEN.
//
// A notification is a write of its transaction, so it exists only if that commits, and has its place in
// the order of commits. The write deletes a key that never was, and that holds the whole message: the
// commit log carries it to every site, and no row is left. A node with listeners reads those writes back
// from the log, when its frontier shows that there have been any.
package notify

import (
	"encoding/binary"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// PostgreSQL's limits, in bytes.
const maxChannel, maxPayload = 63, 7999

// Channel is a name in a database.
type Channel struct {
	Database uint32
	Name     string
}

// Notification is what a listener is told.
type Notification struct {
	Channel
	// Sender is the pg_backend_pid of the connection that sent it.
	Sender  uint32
	Payload string
}

// Fields implements wire.Value.
func (n *Notification) Fields(c *wire.Codec) {
	wire.Int(c, &n.Database)
	wire.String(c, &n.Name)
	wire.Int(c, &n.Sender)
	wire.String(c, &n.Payload)
}

// timeLen is the length of the time that begins a key.
const timeLen = 8

// Check returns the error for a notification that cannot be sent, or nil.
func (n *Notification) Check() error {
	const invalid = "22023"
	switch {
	case n.Name == "":
		return pgerr.New(invalid, "channel name cannot be empty")
	case len(n.Name) > maxChannel:
		return pgerr.New(invalid, "channel name too long")
	case len(n.Payload) > maxPayload:
		return pgerr.New(invalid, "payload string too long")
	}
	return nil
}

// Send adds a notification to a transaction that began at a time. That keeps transactions from conflicting
// over it, and leaves those of one transaction that are alike with one key, so that they are sent once.
func (n *Notification) Send(tx txn.Tx, began int64) error {
	key := keys.Append(nil, keys.NotificationTable, binary.BigEndian.AppendUint64(nil, uint64(began)))
	return tx.Write(keys.Delete, wire.Append(key, n), nil)
}

func decode(key keys.Key) (n Notification, err error) {
	err = wire.Decode(key.Columns()[timeLen:], &n)
	return n, err
}
