package keys

// Op is what a write does to its row.
type Op uint8

// The three kinds of write.
const (
	Insert Op = iota + 1
	Update
	Delete
)

// String returns the name that the change feed shows.
func (op Op) String() string { return [...]string{"", "insert", "update", "delete"}[op] }

// Write is one transaction's net effect on one key.
type Write struct {
	Op  Op
	Key Key
	// Value is nil for a Delete, and may be empty but is not nil otherwise.
	Value []byte
	// Changed is for the conflict check. It is the Whole unless the write is an Update.
	Changed ColumnMask
}

// EncodedSize returns about how many bytes Fields takes for it.
func (w *Write) EncodedSize() int { return len(w.Key) + len(w.Value) + 8 }
