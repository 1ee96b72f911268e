package pgwire

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"time"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/session"
	"tidewater/internal/transport/nowait"
)

// The first message of a connection begins with one of these.
const (
	protocol3     = 3 << 16
	cancelRequest = 1234<<16 | 5678
	tlsRequest    = 1234<<16 | 5679
	gssRequest    = 1234<<16 | 5680
)

const (
	// maxLoginMessage bounds what a stranger can make the node hold.
	maxLoginMessage = 10000

	invalidAuthorization pgerr.Code = "28000"
)

// logIn takes a connection as far as its first ReadyForQuery. Until then it reads exactly what it
// needs, so that nothing that was sent in the clear can pass for part of a TLS stream. It fills in claimed for the audit log.
func (c *conn) logIn(claimed *audit.Client) error {
	opts := &c.server.opts
	if err := c.socket.SetDeadline(time.Now().Add(opts.LoginTimeout)); err != nil {
		return err
	}
	if c.killed.Load() {
		return io.EOF
	}
	if c.server.draining.Load() {
		return errShutdown
	}
	parameters, err := c.readStartup()
	if err != nil {
		return err
	}
	user := parameters["user"]
	switch {
	case opts.TLS != nil && !c.encrypted():
		return pgerr.New(invalidAuthorization, "this node accepts only TLS; connect with sslmode=verify-full")
	case user == "":
		return pgerr.New(invalidAuthorization, "no user name was given in the startup message")
	}
	login, err := c.authenticate(user, cmp.Or(parameters["database"], user))
	if login.UserOID != 0 || user == catalog.Founder { // Any other name may be a password, typed in the wrong place.
		claimed.User, claimed.Database = user, cmp.Or(parameters["database"], user)
	}
	if err == nil {
		err = c.server.countSession(c, user)
	}
	if err != nil {
		return err
	}
	return c.startSession(login, parameters)
}

func (c *conn) startSession(login session.Login, parameters map[string]string) error {
	settings, err := parseOptions(parameters["options"])
	if err != nil {
		return err
	}
	for name, value := range parameters {
		if name != "user" && name != "database" && name != "options" && name != "replication" {
			settings[strings.ToLower(name)] = value
		}
	}
	copyBoth, err := c.replication(parameters)
	if err != nil {
		return err
	}
	opts := &c.server.opts
	address, _ := netip.ParseAddrPort(fmt.Sprint(c.socket.RemoteAddr())) // It stays invalid for any other kind of address.
	c.session, err = opts.Engine.NewSession(session.Options{
		Database: opts.Database, Output: c, Login: login, Parameters: settings, Status: opts.Status, MaxConnections: opts.MaxConnections,
		ProcessID: c.id, Address: address, Kill: c.kill, Wake: c.wake, Logger: opts.Logger, Audit: opts.Audit, CopyBoth: copyBoth, Reader: c,
		SetKeepalive: func(k nowait.Keepalive) error { return nowait.SetKeepalive(c.socket, k) },
	})
	if err != nil {
		return err
	}
	c.running.Store(c.session)
	c.request(authOK, "")
	c.message('K', append(binary.BigEndian.AppendUint32(nil, c.id), c.secret[:]...))
	c.session.Sync()
	return nil
}

// readBody reads a length and what it counts. A TLS handshake may come in place of the connection's first message.
func (c *conn) readBody(first bool) (*message, error) {
	var header [4]byte
	if _, err := io.ReadFull(c.stream, header[:]); err != nil {
		return nil, err
	}
	if first && header[0] == tlsHandshake {
		if err := c.acceptDirectTLS(header[:]); err != nil {
			return nil, err
		}
		return c.readBody(false)
	}
	length := binary.BigEndian.Uint32(header[:])
	if length < 4 || length > maxLoginMessage {
		return nil, pgerr.New(protocolViolation, "invalid length %d of a message before login; this port speaks PostgreSQL's protocol", length)
	}
	body := make([]byte, length-4)
	_, err := io.ReadFull(c.stream, body)
	return &message{rest: body}, err
}

// readStartup answers the client's requests for encryption, and returns its startup parameters.
func (c *conn) readStartup() (map[string]string, error) {
	for asked := map[int]bool{}; ; {
		m, err := c.readBody(len(asked) == 0)
		if err != nil {
			return nil, err
		}
		c.stranger.Spoke()
		switch code := m.int32(); {
		case code == cancelRequest:
			c.server.serveCancel(c.login, m)
			return nil, io.EOF
		case (code == tlsRequest || code == gssRequest) && !asked[code]:
			asked[code] = true
			if err := c.negotiate(code == tlsRequest && c.server.opts.TLS != nil && !c.encrypted()); err != nil {
				return nil, err
			}
		case code>>16 == protocol3>>16:
			return c.decodeStartup(m, code != protocol3)
		default:
			return nil, pgerr.New(pgerr.NotSupported, "unsupported frontend protocol %d.%d: the server supports 3.0", uint32(code)>>16, code&0xffff)
		}
	}
}

// decodeStartup returns the parameters. A client that wants a newer protocol, or extensions, is told that
// it gets plain 3.0.
func (c *conn) decodeStartup(m *message, newer bool) (map[string]string, error) {
	parameters := map[string]string{}
	var extensions []string
	for name := string(m.string()); name != ""; name = string(m.string()) {
		if value := string(m.string()); strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
		} else {
			parameters[name] = strings.ToValidUTF8(value, "?")
		}
	}
	if !m.whole() {
		return nil, pgerr.New(protocolViolation, "invalid layout of the startup message")
	}
	if newer || len(extensions) > 0 {
		start := c.open('v')
		c.int32(protocol3)
		c.int32(uint32(len(extensions)))
		for _, name := range extensions {
			c.string(name)
		}
		c.finish(start)
	}
	return parameters, nil
}

// parseOptions reads the settings in the startup parameter "options": -c name=value, or --name=value.
func parseOptions(options string) (map[string]string, error) {
	const space, backslash = "\x00", "\xff" // neither can be in a parameter
	settings := map[string]string{}
	for word := range strings.FieldsSeq(strings.NewReplacer(`\ `, space, `\\`, backslash).Replace(options)) {
		if word == "-c" {
			continue
		}
		word = strings.NewReplacer(space, " ", backslash, `\`).Replace(word)
		name, value, ok := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(word, "-c"), "--"), "=")
		if !ok {
			return nil, pgerr.New("42601", "invalid option %q for the server; use -c name=value", word)
		}
		settings[strings.ToLower(strings.ReplaceAll(name, "-", "_"))] = value
	}
	return settings, nil
}
