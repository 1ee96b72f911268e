package workload

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// UUIDsName is what people call Peak when a plan has UUIDs.
const UUIDsName = "uuids"

// uuidRequests rewrites the schema for requests that are named by random keys, as most idempotency keys are.
var uuidRequests = strings.NewReplacer("request_id    bigint", "request_id    uuid", "p_request bigint", "p_request uuid")

const uuidBytes = 16

// appendUUID appends the key that stands for a request's id. Its bits look random to the database, and the audit can undo them.
func appendUUID(dst []byte, request int64) []byte {
	high := mix(uint64(request))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, high), uint64(request)^mix(high))
}

// requestOf reads a column that has a request's id, or its key. It reports false for a key that stands for no id.
func requestOf(column []byte) (request int64, valid bool) {
	if len(column) != uuidBytes {
		return integer(column), true
	}
	high := binary.BigEndian.Uint64(column)
	request = int64(binary.BigEndian.Uint64(column[8:]) ^ mix(high))
	return request, mix(uint64(request)) == high
}

// requestParameter returns which of a statement's parameters is the request's id, or -1.
func (o op) requestParameter() int {
	switch {
	case o.movesMoney():
		return 0
	case o == opAddEntry:
		return 1
	}
	return -1
}

// withUUID returns a statement that takes the request's key in place of its id.
func (o op) withUUID() *pgproto3.Parse {
	statement := statements[o]
	if i := o.requestParameter(); i >= 0 {
		statement.ParameterOIDs = slices.Clone(statement.ParameterOIDs)
		statement.ParameterOIDs[i] = pgtype.UUIDOID
	}
	return &statement
}

// greetingOf is that of a connection which sends some of Ferrolink's statements.
func (r *run) greetingOf(d driver, ops ...op) *greeting {
	if !r.data.UUIDs {
		return greetingOf(d, ops...)
	}
	g := &greeting{driver: d, uuids: true}
	for _, o := range ops {
		g.statements = append(g.statements, o.withUUID())
	}
	return g
}

func requestsAreUUIDs(ctx context.Context, s *session) (uuids bool, err error) {
	const sql = "SELECT atttypid = 'uuid'::regtype FROM pg_attribute WHERE attrelid = 'entries'::regclass AND attname = 'request_id'"
	err = s.query(ctx, sql, nil, func(row [][]byte) { uuids = integer(row[0]) == 1 })
	return uuids, err
}
