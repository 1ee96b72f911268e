package workload

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/harness/workload/app"
)

// A greeting is what a connection sends before its traffic.
type greeting struct {
	driver     driver
	settings   []string
	statements []*pgproto3.Parse
	// uuids says that the statements take requests' keys in place of their ids.
	uuids bool
	// names finds a load's statement by its text.
	names map[string]string
}

func greetingOf(d driver, ops ...op) *greeting {
	g := &greeting{driver: d}
	for _, o := range ops {
		g.statements = append(g.statements, &statements[o])
	}
	return g
}

func greetingFor(d driver, l Load, mix app.Mix) *greeting {
	g := greetingOf(d, opBegin, opCommit, opRollback)
	g.settings, g.names = mix.Settings, map[string]string{}
	if l.Replay {
		g.settings = append(g.settings, "SET tidewater.replay = on")
	}
	for i, sql := range mix.Statements {
		g.names[sql] = l.Name + strconv.Itoa(i)
		g.statements = append(g.statements, &pgproto3.Parse{Name: g.names[sql], Query: sql})
	}
	return g
}

// An appConn implements app.Conn.
type appConn struct {
	*conn
	names map[string]string
}

// Query implements app.Conn.
func (c appConn) Query(sql string, args ...any) (rows []app.Row, err error) {
	bind := pgproto3.Bind{PreparedStatement: c.names[sql], Parameters: make([][]byte, len(args))}
	if bind.PreparedStatement == "" {
		return nil, app.WrongAnswer("the statement is not in the application's mix: " + sql)
	}
	for i, arg := range args {
		bind.Parameters[i] = app.AppendText([]byte{}, arg)
	}
	_, err = c.execute(&bind, func(values [][]byte) {
		row := make(app.Row, len(values))
		for i, v := range values {
			row[i] = bytes.Clone(v)
		}
		rows = append(rows, row)
	})
	return rows, err
}

// Transact implements app.Conn.
func (c appConn) Transact(body func() error) error {
	_, err := c.call(opBegin)
	if err == nil {
		err = body()
	}
	if err == nil {
		_, err = c.call(opCommit)
		return err
	}
	if c.inTransaction {
		if _, err := c.call(opRollback); err != nil {
			c.close()
		}
	}
	if _, answered := err.(app.WrongAnswer); c.closed.Load() && !answered && inDoubt(err) {
		return fmt.Errorf("%w (%w)", err, errNotSent) // It is the COMMIT that counts.
	}
	return err
}
