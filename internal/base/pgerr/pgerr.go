// Package pgerr defines the errors that reach a client, with PostgreSQL's SQLSTATE codes.
package pgerr

import (
	"errors"
	"fmt"
)

// Code is a SQLSTATE.
type Code string

// The codes that the contract tells applications to handle.
const (
	SerializationFailure Code = "40001"
	CompletionUnknown    Code = "40003"
	Overloaded           Code = "53000"
	CannotServe          Code = "57P03"
	QueryCanceled        Code = "57014"
	LimitExceeded        Code = "54000"
	NotSupported         Code = "0A000"
	UniqueViolation      Code = "23505"
	LockNotAvailable     Code = "55P03"
	SnapshotTooOld       Code = "72000"
	Internal             Code = "XX000"
)

// Error is an error as a client sees it.
type Error struct {
	Code    Code
	Message string

	Detail, Hint                      string
	Schema, Table, Column, Constraint string
	// Position is the 1-based offset of the mistake in the query's characters, or 0.
	Position int32
}

// New returns an error with a formatted message.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// From returns the Error in err's chain, or an internal error with err's text.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return &Error{Code: Internal, Message: err.Error()}
}
