package app

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
)

// A Conn carries timed traffic.
type Conn interface {
	// Query runs one of Mix.Statements. Its arguments are of the types that AppendText knows.
	Query(sql string, args ...any) ([]Row, error)
	// Transact calls body between BEGIN and COMMIT. If body fails, it rolls back and returns that error.
	Transact(body func() error) error
}

// QueryRow runs a statement that must give exactly one row.
func QueryRow(c Conn, sql string, args ...any) (Row, error) {
	rows, err := c.Query(sql, args...)
	if err != nil {
		return nil, err
	}
	if len(rows) != 1 {
		return nil, WrongAnswer(fmt.Sprintf("%d rows, not one, for %v from: %s", len(rows), args, sql))
	}
	return rows[0], nil
}

// A WrongAnswer is one that no state of the tables explains. It fails the run's audit.
type WrongAnswer string

func (w WrongAnswer) Error() string { return string(w) }

// A DB does the reading that is not timed, and tries again after a fault.
type DB interface {
	// Scan hands each row of a query to row, which must not keep it. Before each try it calls reset.
	Scan(ctx context.Context, sql string, reset func(), row func(Row)) error
	// Each does jobs 0 to n-1, several at a time, and gives each a DB of its own.
	Each(ctx context.Context, n int, do func(ctx context.Context, db DB, job int) error) error
}

// Collect returns the rows of a query, each made by decode.
func Collect[T any](ctx context.Context, db DB, sql string, decode func(Row) T) (rows []T, err error) {
	err = db.Scan(ctx, sql, func() { rows = rows[:0] }, func(r Row) { rows = append(rows, decode(r)) })
	return rows, err
}

// A Row holds values in text format.
type Row [][]byte

// Null reports whether column i is NULL.
func (r Row) Null(i int) bool { return r[i] == nil }

// Text returns column i as it came.
func (r Row) Text(i int) string { return string(r[i]) }

// Int returns column i, or 0 for NULL.
func (r Row) Int(i int) int64 { return parseInt(r[i]) }

// Ints returns an array of integers.
func (r Row) Ints(i int) (list []int64) {
	for field := range bytes.FieldsFuncSeq(r[i], func(c rune) bool { return c == '{' || c == ',' || c == '}' }) {
		list = append(list, parseInt(field))
	}
	return list
}

// Cents returns a numeric that has two digits after the point, or 0 for NULL.
func (r Row) Cents(i int) Cents {
	whole, fraction, _ := bytes.Cut(r[i], []byte("."))
	return Cents(parseInt([]byte(string(whole) + (string(fraction) + "00")[:2])))
}

func parseInt(text []byte) int64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return n
}

// Cents is an amount that SQL sees as a numeric with two digits after the point.
type Cents int64

func (c Cents) String() string {
	if c < 0 {
		return "-" + (-c).String()
	}
	return fmt.Sprintf("%d.%02d", int64(c)/100, int64(c)%100)
}

// AppendText appends a value in text format.
func AppendText(text []byte, value any) []byte {
	switch v := value.(type) {
	case int:
		return strconv.AppendInt(text, int64(v), 10)
	case int64:
		return strconv.AppendInt(text, v, 10)
	case string:
		return append(text, v...)
	case Cents:
		return append(text, v.String()...)
	case []int64:
		return appendArray(text, v)
	case []Cents:
		return appendArray(text, v)
	case []string: // which must need no quotes
		return appendArray(text, v)
	}
	panic(fmt.Sprintf("no text format for %T", value))
}

func appendArray[T any](text []byte, list []T) []byte {
	text = append(text, '{')
	for i, v := range list {
		if i > 0 {
			text = append(text, ',')
		}
		text = AppendText(text, v)
	}
	return append(text, '}')
}

// Add appends a row. A nil value is NULL, and strings must need no escapes.
func (c *Copy) Add(values ...any) {
	for _, v := range values {
		if v == nil {
			v = `\N`
		}
		c.Text = append(AppendText(c.Text, v), '\t')
	}
	c.Text[len(c.Text)-1] = '\n'
}
