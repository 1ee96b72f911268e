package pgwire

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"

	"tidewater/internal/base/pgerr"
)

const (
	// alpn is the name of PostgreSQL's protocol in a TLS handshake.
	alpn = "postgresql"
	// tlsHandshake is the first byte that a TLS client sends. As that of a length, it would announce over 300 MB.
	tlsHandshake = 0x16
)

// withALPN returns a configuration that speaks only PostgreSQL's protocol, or nil for nil.
func withALPN(config *tls.Config) *tls.Config {
	if config = config.Clone(); config != nil {
		config.NextProtos = []string{alpn}
	}
	return config
}

// negotiate answers a request for encryption.
func (c *conn) negotiate(encrypt bool) error {
	if !encrypt {
		_, err := c.stream.Write([]byte{'N'})
		return err
	}
	if _, err := c.stream.Write([]byte{'S'}); err != nil {
		return err
	}
	stream := tls.Server(c.socket, c.server.opts.TLS)
	c.stream = stream
	return c.stranger.Handshake(stream)
}

// acceptDirectTLS serves a client that has begun its handshake without asking, as under sslnegotiation=direct. Such a client
// must name the protocol, so that a connection that was meant for another service with the same certificate cannot be led here.
func (c *conn) acceptDirectTLS(first []byte) error {
	if c.server.opts.TLS == nil {
		return io.EOF // The client could not read an error.
	}
	stream := tls.Server(rewound{c.socket, io.MultiReader(bytes.NewReader(first), c.socket)}, c.server.opts.TLS)
	c.stream = stream
	if err := c.stranger.Handshake(stream); err != nil {
		return err
	}
	if stream.ConnectionState().NegotiatedProtocol != alpn {
		return pgerr.New(protocolViolation, "a client that begins with a TLS handshake must name the protocol %q by ALPN", alpn)
	}
	return nil
}

// rewound is a connection whose first bytes are read again.
type rewound struct {
	net.Conn
	input io.Reader
}

func (r rewound) Read(p []byte) (int, error) { return r.input.Read(p) }

func (c *conn) encrypted() bool {
	_, is := c.stream.(*tls.Conn)
	return is
}
