package actor

import "io"

// DurableWrite is some writes to a file, in order, and then a sync of its data.
type DurableWrite struct {
	File interface {
		io.WriterAt
		SyncData() error
	}
	Pieces []Piece
}

// Piece is one write.
type Piece struct {
	Offset int64
	Data   []byte
}

// Do returns when the pieces are on disk.
func (w DurableWrite) Do() error {
	for _, p := range w.Pieces {
		if _, err := w.File.WriteAt(p.Data, p.Offset); err != nil {
			return err
		}
	}
	return w.File.SyncData()
}

// Start is Env.Background with Do as the work.
func (w DurableWrite) Start(env Env, lane Lane, done func(error)) {
	if direct, is := env.(DirectWriter); is && direct.WriteDirectly(lane, w, done) {
		return
	}
	var err error
	env.Background(lane, func() { err = w.Do() }, func() { done(err) })
}

// DirectWriter is an Env that can make a DurableWrite with no goroutine that waits for it.
type DirectWriter interface {
	// WriteDirectly does what Start promises, or else nothing and reports false.
	WriteDirectly(lane Lane, w DurableWrite, done func(error)) bool
}

// DirectFile is a file that allows a DirectWriter to go around its methods.
type DirectFile interface {
	// BeginDirect returns the descriptor to which the pieces are to be written, and a function to call after that.
	// It returns nil if they must take the usual way. Neither waits for the disk.
	BeginDirect(pieces []Piece) (fd uintptr, end func(synced bool) error)
}
