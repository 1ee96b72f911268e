//go:build !linux

package syncer

import (
	"errors"

	"tidewater/internal/base/actor"
)

// Pool exists only on Linux.
type Pool struct{}

// New fails.
func New() (*Pool, error) { return nil, errors.ErrUnsupported }

// These are never called.
func (*Pool) Close()                                         {}
func (*Pool) Control(func(fd uintptr)) error                 { return errors.ErrUnsupported }
func (*Pool) Start(uintptr, []actor.Piece, func(error)) bool { return false }
func (*Pool) Reap()                                          {}
