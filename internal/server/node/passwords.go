package node

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/sql/password"
)

const (
	// maxPasswords is the old one and the new one, while it is being changed.
	maxPasswords = 2
	// passwordPeriod is how often their file is read.
	passwordPeriod = time.Second
)

// ReadPasswords reads the superuser's passwords from a file. One on the command line would show to every user of the machine.
func ReadPasswords(path string) ([]string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the password: %w", err)
	}
	lines := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\r' || r == '\n' })
	if len(lines) == 0 || len(lines) > maxPasswords {
		return nil, fmt.Errorf("%s must hold the password of the user tidewater on one line, or the old and the new one on two", path)
	}
	return lines, nil
}

// passwords are the superuser's, of which there are none if the node lets everybody in.
type passwords struct {
	list []string
	// digest lets nodes compare theirs. It goes only to peers, and is as slow to guess from as a verifier. It is never 0.
	digest uint32
}

func newPasswords(clusterName string, list []string) *passwords {
	key := password.Stretch(strings.Join(append(slices.Sorted(slices.Values(list)), clusterName), "\n"))
	return &passwords{list, binary.BigEndian.Uint32(key[:]) | 1}
}

func (p *passwords) accept(given string) (ok bool) {
	hashed := sha256.Sum256([]byte(given))
	for _, own := range p.list {
		want := sha256.Sum256([]byte(own))
		ok = subtle.ConstantTimeCompare(hashed[:], want[:]) == 1 || ok
	}
	return ok
}

// loadPasswords reports whether they have changed.
func (n *node) loadPasswords() (changed bool, err error) {
	var list []string
	if path := n.Security.PasswordFile; path != "" {
		if list, err = ReadPasswords(path); err != nil {
			return false, err
		}
	}
	if current := n.passwords.Load(); current != nil && slices.Equal(list, current.list) {
		return false, nil
	}
	n.passwords.Store(newPasswords(n.Cluster.Name, list))
	return true, nil
}

// watchPasswords takes up a changed file until ctx ends. A mistake in it must not lock the operator out, nor let everybody in.
func (n *node) watchPasswords(ctx context.Context, p *process) {
	for complained := false; n.Security.PasswordFile != ""; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(passwordPeriod):
		}
		changed, err := n.loadPasswords()
		if err != nil && !complained {
			n.Logger.Error("keeping the old password, since its file is bad", "error", err)
		}
		if complained = err != nil; changed {
			list := n.passwords.Load().list
			p.clients.SetPasswords(list)
			n.Logger.Info("loaded the superuser's password", "passwords", len(list))
		}
	}
}

// secrets describes the passwords and the authorities that the node has now.
func (n *node) secrets() cluster.Secrets {
	own := n.passwords.Load()
	s := cluster.Secrets{Passwords: own.digest, PasswordCount: len(own.list)}
	if n.tls.keyring != nil {
		trust := n.tls.keyring.Trust()
		s.Authorities, s.AuthorityCount, s.OldCertificate = trust.Digest, trust.Count, trust.Outdated
	}
	return s
}
