package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/lab"
)

// subscriber is a replication connection, which reads pgoutput.
type subscriber struct {
	client
	pgoutput
}

func subscribe(t *testing.T, l *lab.Lab, target string) *subscriber {
	t.Helper()
	s, err := subscribeAs(t, l, target, "tidewater")
	check(t, err)
	return s
}

func subscribeAs(t *testing.T, l *lab.Lab, target, user string) (*subscriber, error) {
	return subscribeIn(t, l, target, user, "tidewater")
}

func subscribeIn(t *testing.T, l *lab.Lab, target, user, database string) (*subscriber, error) {
	s := &subscriber{client: client{t: t, node: l.Select(target)[0]}, pgoutput: pgoutput{}}
	config, err := pgx.ParseConfig(s.node.SQL)
	check(t, err)
	config.User, config.Database, config.RuntimeParams["replication"] = user, database, "database"
	if s.conn, err = pgx.ConnectConfig(s.context(), config); err == nil {
		t.Cleanup(func() { s.conn.Close(context.Background()) })
	}
	return s, err
}

func (s *subscriber) send(m pgproto3.FrontendMessage) error {
	s.conn.PgConn().Frontend().Send(m)
	return s.conn.PgConn().Frontend().Flush()
}

// await passes over messages until one of a type comes, or an error.
func await[M pgproto3.BackendMessage](ctx context.Context, s *subscriber) (wanted M, err error) {
	for {
		switch m, err := s.conn.PgConn().ReceiveMessage(ctx); m := m.(type) {
		case nil:
			return wanted, err
		case *pgproto3.ErrorResponse:
			return wanted, pgconn.ErrorResponseToPgError(m)
		case M:
			return m, nil
		}
	}
}

func lsnText(lsn uint64) string { return fmt.Sprintf("%X/%X", lsn>>32, uint32(lsn)) }

func (s *subscriber) start(slot string, from uint64, publication string) error {
	query := fmt.Sprintf(`START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s')`, slot, lsnText(from), publication)
	err := s.send(&pgproto3.Query{String: query})
	if err == nil {
		_, err = await[*pgproto3.CopyBothResponse](s.context(), s)
	}
	return err
}

func (s *subscriber) stop() {
	s.t.Helper()
	check(s.t, s.send(&pgproto3.CopyDone{}))
	_, err := await[*pgproto3.ReadyForQuery](s.context(), s)
	check(s.t, err)
}

func (s *subscriber) confirm(lsn uint64) error {
	position := binary.BigEndian.AppendUint64(nil, lsn)
	return s.send(&pgproto3.CopyData{Data: bytes.Join([][]byte{{'r'}, position, position, position, make([]byte, 9)}, nil)})
}

// transaction returns the changes of the next commit, and the position after it.
func (s *subscriber) transaction() (changes []string, end uint64, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	for {
		m, err := await[*pgproto3.CopyData](ctx, s)
		if err != nil {
			return nil, 0, err
		}
		if m.Data[0] != 'w' {
			continue
		}
		switch data := m.Data[25:]; data[0] {
		case 'C':
			return changes, binary.BigEndian.Uint64(data[10:]), nil
		case 'R', 'Y', 'B':
			s.show(data)
		default:
			changes = append(changes, s.show(data))
		}
	}
}

func (s *subscriber) expectChanges(want ...string) (end uint64) {
	s.t.Helper()
	got, end, err := s.transaction()
	if check(s.t, err); strings.Join(got, "\n") != strings.Join(want, "\n") {
		s.t.Fatalf("the next commit has %.300q, want %.300q", got, want)
	}
	return end
}

// pgoutput has the names of the relations that have been described.
type pgoutput map[int]string

// show returns a message as text, without the positions, times and OIDs in which two servers differ.
func (names pgoutput) show(data []byte) string {
	in, shown := bytes.NewBuffer(data[1:]), string(data[:1])
	number := func(size int) (n int) {
		for _, b := range in.Next(size) {
			n = n<<8 | int(b)
		}
		return n
	}
	name := func() string {
		text, _ := in.ReadString(0)
		return strings.TrimSuffix(text, "\x00")
	}
	switch data[0] {
	case 'Y':
		number(4)
		shown += " " + name() + "." + name()
	case 'R':
		oid, schema := number(4), name()
		names[oid] = name()
		shown += fmt.Sprintf(" %s.%s %c", schema, names[oid], number(1))
		for range number(2) {
			shown += fmt.Sprintf(" %d:%s:%d:%d", number(1), name(), min(number(4), 16384), int32(number(4)))
		}
	case 'T':
		count, options := number(4), number(1)
		for range count {
			shown += " " + names[number(4)]
		}
		shown += []string{"", " CASCADE", " RESTART", " RESTART CASCADE"}[options]
	case 'I', 'U', 'D':
		for shown += " " + names[number(4)]; in.Len() > 0; {
			kind, values := number(1), make([]string, number(2))
			for i := range values {
				if values[i] = "null"; number(1) != 'n' {
					values[i] = string(in.Next(number(4)))
				}
			}
			shown += fmt.Sprintf(" %c(%s)", kind, strings.Join(values, "|"))
		}
	}
	return shown
}
