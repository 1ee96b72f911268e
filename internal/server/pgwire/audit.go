package pgwire

import (
	"errors"
	"fmt"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/pgerr"
)

const insufficientPrivilege pgerr.Code = "42501"

// auditLogin records how a login has ended, unless the client simply went away. An error's message is
// left out, since it repeats what the client sent.
func (c *conn) auditLogin(claimed audit.Client, err error) {
	if err == nil {
		c.server.opts.Audit.Record(audit.Logins, audit.Event{Kind: "login", Client: c.session.AuditClient()})
	} else if refusal, ok := errors.AsType[*pgerr.Error](err); ok {
		claimed.Address = fmt.Sprint(c.socket.RemoteAddr())
		c.server.opts.Audit.Record(audit.Refusals, audit.Event{Kind: "login refused", Client: claimed, Code: string(refusal.Code)})
	}
}

// noteError is told of each error that the client is sent.
func (c *conn) noteError(err *pgerr.Error) {
	opts := &c.server.opts
	if opts.OnError != nil {
		opts.OnError(err.Code)
	}
	if err.Code == insufficientPrivilege && c.session != nil {
		opts.Audit.Record(audit.Refusals, audit.Event{Kind: "permission denied", Client: c.session.AuditClient(), Code: string(err.Code), Message: err.Message})
	}
}
