package node

import (
	"errors"
	"os"

	"tidewater/internal/txn/spill"
)

// openScratch returns a file in the data folder that has no name, so that nothing is left of it after a crash.
func (n *node) openScratch() (spill.File, error) {
	f, err := os.CreateTemp(n.DataDir, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
