package pgwire

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/password"
	"tidewater/internal/sql/session"
)

// The requests that a server makes of a client that is logging in.
const (
	authOK           = 0
	authSASL         = 10
	authSASLContinue = 11
	authSASLFinal    = 12
)

// longestHash is more than a password takes to check, unless the node is kept from its processor meanwhile.
const longestHash = 10 * time.Millisecond

// founder is what a server keeps of Options.Passwords, which are those of the superuser catalog.Founder.
type founder struct {
	verifier password.Verifier
	// decoySecret is the same on every node, so that all give one salt for a user who does not exist.
	decoySecret [sha256.Size]byte
}

// SetPasswords replaces Options.Passwords for later logins. It cannot take them all away.
func (s *Server) SetPasswords(list []string) {
	if len(list) > 0 {
		s.founder.Store(&founder{verifier: password.New(list[0], list[1:]...), decoySecret: password.Stretch(slices.Min(list))})
	}
}

// NeedsPassword reports whether clients must give one.
func (s *Server) NeedsPassword() bool { return s.founder.Load() != nil }

// Access is what a password is given for.
type Access int

const (
	// ForFigures is for pages that show only a node's state. They are wanted most while it is behind, so its catalog may be as old as the role allows.
	ForFigures Access = iota
	// ForPages is for the other HTTP pages, which go by the site's catalog unless the node is behind.
	ForPages
	// forSQL tries a fresh catalog first.
	forSQL
)

// account returns a user, and the verifier that its password must match. An unknown user is given
// one that nothing matches, and so fails in the same way and at the same step as a wrong password.
func (s *Server) account(ctx context.Context, user, database string, access Access) (session.Account, password.Verifier, error) {
	ctx, cancel := context.WithTimeout(ctx, s.opts.LoginTimeout)
	defer cancel()
	behind, age := s.opts.Database.Behind(), s.opts.Database.Age() // The node may catch up just after its catalog has been read.
	account, err := s.opts.Engine.Account(ctx, s.opts.Database, user, database, access == forSQL)
	founder := s.founder.Load()
	if err != nil || founder == nil {
		return account, password.Verifier{}, err
	}
	if user == catalog.Founder {
		return account, founder.verifier, nil
	}
	if account.Provisional { // The password may have been changed, or its role dropped, long ago.
		if behind != nil && access != ForFigures {
			return account, password.Verifier{}, behind
		}
		if err := account.CheckAge(age); err != nil {
			return account, password.Verifier{}, err
		}
	}
	if verifier, ok := password.Decode(account.Verifier); ok {
		return account, verifier, nil
	}
	return account, password.Decoy(founder.decoySecret[:], user), nil
}

func errWrongPassword(user string) error {
	return pgerr.New("28P01", "password authentication failed for user %q", user)
}

// Authorize is for a node's HTTP pages. It returns nil if the password is the user's, and the user has
// the privilege to execute tidewater.status(), or if the server has no Passwords. Otherwise its error
// is a *pgerr.Error: 28P01 or 28000 for a bad login, 42501 for a lack of privilege, or 57P03.
func (s *Server) Authorize(ctx context.Context, user, secret string, access Access) error {
	if !s.NeedsPassword() {
		return nil
	}
	switch account, verifier, err := s.account(ctx, user, catalog.DefaultDatabase, access); {
	case err != nil:
		return err
	case !s.matches(ctx, verifier, secret):
		return errWrongPassword(user)
	case account.Refusal != nil:
		return account.Refusal
	case !account.Monitor:
		return pgerr.New(insufficientPrivilege, "permission denied: role %q needs GRANT EXECUTE ON FUNCTION tidewater.status", user)
	}
	return nil
}

// matches checks a password, which takes milliseconds of the node's time and none of a guesser's. So it
// checks one at a time, and rests after a wrong one: guesses get a tenth of one core.
func (s *Server) matches(ctx context.Context, verifier password.Verifier, secret string) bool {
	select {
	case s.hashing <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	defer func() { <-s.hashing }()
	began := time.Now()
	if verifier.Matches(secret) {
		return true
	}
	time.Sleep(9 * min(time.Since(began), longestHash))
	return false
}

func (c *conn) authenticate(user, database string) (session.Login, error) {
	needsPassword := c.server.NeedsPassword()
	account, verifier, err := c.server.account(c.login, user, database, forSQL)
	if err == nil && needsPassword {
		err = c.challenge(user, verifier)
	}
	if err == nil {
		err = account.Refusal
	}
	return account.Login, err
}

// challenge runs a SCRAM-SHA-256 exchange.
func (c *conn) challenge(user string, verifier password.Verifier) error {
	m, err := c.ask(authSASL, password.Mechanism+"\x00\x00")
	if err != nil {
		return err
	}
	mechanism, first := string(m.string()), m.take(m.int32())
	exchange := verifier.Challenge()
	reply, err := exchange.Step(string(first))
	if mechanism != password.Mechanism || err != nil {
		return pgerr.New(protocolViolation, "the client's first SCRAM message is malformed, or not for %s", password.Mechanism)
	}
	if m, err = c.ask(authSASLContinue, reply); err != nil {
		return err
	}
	if reply, err = exchange.Step(string(m.rest)); err != nil || !exchange.Valid() {
		// The name is left out, since people type passwords into it by mistake.
		if now := time.Now().Unix(); c.server.warnedAt.Swap(now) != now {
			c.server.opts.Logger.Warn("a client gave a wrong password", "client", c.socket.RemoteAddr())
		}
		return errWrongPassword(user)
	}
	c.request(authSASLFinal, reply)
	return nil
}

// request sends an authentication message.
func (c *conn) request(kind uint32, data string) {
	c.message('R', append(binary.BigEndian.AppendUint32(nil, kind), data...))
}

// ask sends a request, and returns the client's response.
func (c *conn) ask(kind uint32, data string) (*message, error) {
	c.request(kind, data)
	if _, err := c.stream.Write(c.out); err != nil {
		return nil, err
	}
	c.out = c.out[:0]
	var header [1]byte
	if _, err := io.ReadFull(c.stream, header[:]); err != nil {
		return nil, err
	}
	if header[0] != 'p' {
		return nil, pgerr.New(protocolViolation, "expected a SCRAM response, and got a message of type %d", header[0])
	}
	return c.readBody(false)
}
