package workload

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"
)

// An export's file has the entries in the order of their cards, each as six varints. Then it says where each span of cards
// begins, and where the last ends. So an audit reads it as it reads the table, a span at a time.

const offsetBytes = 8

// exportTable writes a table of entries to a new file in a folder.
func exportTable(ctx context.Context, s *session, table, folder string, spans spans) (path string, entries int64, err error) {
	if folder, err = filepath.Abs(folder); err == nil {
		err = os.MkdirAll(folder, 0o755)
	}
	if err != nil {
		return "", 0, err
	}
	err = s.retry(ctx, func(ctx context.Context, c *pgconn.PgConn) error {
		file, err := os.CreateTemp(folder, table+".*")
		if err != nil {
			return err
		}
		w := &exportWriter{out: bufio.NewWriter(file), spans: spans}
		_, err = c.CopyTo(ctx, w, "COPY (SELECT "+entryColumns+" FROM "+table+" ORDER BY card_id) TO STDOUT (FORMAT binary)")
		if err = errors.Join(err, w.finish(), file.Close()); err != nil {
			return errors.Join(err, os.Remove(file.Name()))
		}
		path, entries = file.Name(), w.entries
		return nil
	})
	return path, entries, err
}

// An exportWriter is given the messages of a binary COPY, each of which has at most one row.
type exportWriter struct {
	out           *bufio.Writer
	spans         spans
	offsets       []byte
	size, entries int64
	begun         bool
}

func (w *exportWriter) Write(message []byte) (int, error) {
	const header, count, length = 19, 2, 4
	rest := message
	if !w.begun {
		w.begun, rest = true, rest[header:]
	}
	if len(rest) <= count {
		return len(message), nil
	}
	var row [6][]byte
	rest = rest[count:]
	for i := range row {
		end := length + binary.BigEndian.Uint32(rest)
		row[i], rest = rest[length:end], rest[end:]
	}
	e := entryOfRow(row[:])
	w.reach(min(max(w.spans.of(e.Card), 0), w.spans.count()-1))
	encoded := w.out.AvailableBuffer()
	for _, field := range [...]int64{e.Card, e.Request, int64(e.Op), e.Amount, e.Counterparty, e.BalanceAfter} {
		encoded = binary.AppendVarint(encoded, field)
	}
	w.size, w.entries = w.size+int64(len(encoded)), w.entries+1
	_, err := w.out.Write(encoded)
	return len(message), err
}

// reach begins the spans up to this one.
func (w *exportWriter) reach(span int) {
	for len(w.offsets) <= span*offsetBytes {
		w.offsets = binary.BigEndian.AppendUint64(w.offsets, uint64(w.size))
	}
}

func (w *exportWriter) finish() error {
	w.reach(w.spans.count())
	_, err := w.out.Write(w.offsets)
	return errors.Join(err, w.out.Flush())
}

// appendExported appends the entries of one span from an export's file.
func appendExported(entries []entry, path string, spans spans, span int) ([]entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w; audit an aged run on the machine that has its exports", err)
	}
	defer file.Close()
	var bounds [2]int64
	if _, err = file.Seek(int64(span-len(spans))*offsetBytes, io.SeekEnd); err == nil {
		err = binary.Read(file, binary.BigEndian, &bounds)
	}
	for in := bufio.NewReader(io.NewSectionReader(file, bounds[0], bounds[1]-bounds[0])); err == nil; {
		if _, err := in.Peek(1); errors.Is(err, io.EOF) {
			return entries, nil
		}
		var f [6]int64
		for i := 0; i < len(f) && err == nil; i++ {
			f[i], err = binary.ReadVarint(in)
		}
		entries = append(entries, entry{f[0], f[1], op(f[2]), f[3], f[4], f[5]})
	}
	return nil, fmt.Errorf("reading the export %s: %w", path, err)
}

// findShed tells the audit where the entries are that the table no longer has.
func (a *siteAudit) findShed(ctx context.Context, from source) (err error) {
	s, text := from.session(), func(row [][]byte) string { return string(row[0]) }
	defer s.close()
	if a.exports, err = collect(ctx, s, "SELECT file FROM exports", text); err != nil {
		return err
	}
	a.detached, err = collect(ctx, s, detachedTables, text)
	return err
}
