package workload

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A stockConn is a connection that pgx drives itself, by the calls that its Query makes for a cached statement.
type stockConn struct {
	pg       *pgconn.PgConn
	prepared map[string]*pgconn.StatementDescription
}

func prepareStock(ctx context.Context, pg *pgconn.PgConn, statements []*pgproto3.Parse) (_ *stockConn, err error) {
	s := &stockConn{pg, map[string]*pgconn.StatementDescription{}}
	for _, p := range statements {
		if s.prepared[p.Name], err = pg.Prepare(ctx, p.Name, p.Query, p.ParameterOIDs); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (c *conn) executeStock(bind *pgproto3.Bind, row func(values [][]byte)) (int64, error) {
	if c.closed.Load() {
		return 0, errNotSent
	}
	pg := c.stock.pg
	c.begin()
	rows := pg.ExecStatement(context.Background(), c.stock.prepared[bind.PreparedStatement],
		bind.Parameters, bind.ParameterFormatCodes, bind.ResultFormatCodes)
	for rows.NextRow() {
		c.addRow(rows.Values(), row)
	}
	_, err := rows.Close()
	c.end(pg.TxStatus())
	if pg.IsClosed() {
		c.close()
	}
	return c.answer, err
}
