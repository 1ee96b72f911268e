//go:build !linux

package uring

import (
	"errors"

	"tidewater/internal/base/actor"
)

// Ring exists only on Linux.
type Ring struct{}

// New fails.
func New(int) (*Ring, error) { return nil, errors.ErrUnsupported }

// These are never called.
func (*Ring) Close()                                         {}
func (*Ring) Control(func(fd uintptr)) error                 { return errors.ErrUnsupported }
func (*Ring) Start(uintptr, []actor.Piece, func(error)) bool { return false }
func (*Ring) Reap()                                          {}
