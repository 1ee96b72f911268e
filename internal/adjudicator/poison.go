package adjudicator

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
)

// spoil poisons a transaction that is about to be recycled. It then looks undecided and has no gateway,
// so that a reference which is left cannot pass over it as one that has ended.
func (x *txn) spoil() {
	for i := range x.items {
		x.items[i] = item{key: poison.Junk(), value: poison.Junk(), next: poison.Junk(), exclusive: true}
	}
	for i := range x.writes {
		x.writes[i] = keys.Write{Op: poison.Byte, Key: poison.Junk(), Value: poison.Junk()}
	}
	*x = txn{intent: intent{items: x.items, state: waiting, txn: x}, program: poison.Junk(), relies: x.relies, writes: x.writes, deltas: x.deltas}
}
