package place

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
)

// Key encrypts files in the format of age, so that its own tool can read them too. The zero value is no key.
type Key struct {
	recipients []age.Recipient
	// identities is empty if only public keys are known, which cannot decrypt.
	identities []age.Identity
}

// NewKeyFile writes a new secret key to a new file, and returns its public key.
func NewKeyFile(path string) (public string, err error) {
	secret, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	public = secret.Recipient().String()
	text := fmt.Sprintf("# public key: %s\n%s\n", public, secret)
	if err := disk(filepath.Dir(path)).create(context.Background(), filepath.Base(path), strings.NewReader(text), otherContent); err != nil {
		return "", fmt.Errorf("no key was written to %s: %w", path, err)
	}
	return public, nil
}

// ReadKeyFile reads a file of secret keys, or of public ones. Any one of them decrypts what is encrypted with the result.
func ReadKeyFile(path string) (k Key, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return k, fmt.Errorf("cannot read the key: %w", err)
	}
	// The parsers' errors may quote a secret.
	k.recipients, _ = age.ParseRecipients(bytes.NewReader(text))
	k.identities, _ = age.ParseIdentities(bytes.NewReader(text))
	for _, identity := range k.identities {
		switch secret := identity.(type) {
		case *age.X25519Identity:
			k.recipients = append(k.recipients, secret.Recipient())
		case *age.HybridIdentity:
			k.recipients = append(k.recipients, secret.Recipient())
		}
	}
	if len(k.recipients) == 0 {
		return k, fmt.Errorf("%s must hold either secret or public keys of age, one a line; `tidewater backup keygen` makes one", path)
	}
	return k, nil
}

func (k Key) encrypt(stored io.Writer, write func(io.Writer) error) error {
	if len(k.recipients) == 0 {
		return write(stored)
	}
	content, err := age.Encrypt(stored, k.recipients...)
	if err != nil {
		return err
	}
	if err := write(content); err != nil {
		return err
	}
	return content.Close()
}

// decrypt passes on a file that is not encrypted, since a restore may need files from before there was a key.
func (k Key) decrypt(stored io.Reader) (io.Reader, error) {
	const mark = "age-encryption.org/"
	buffered := bufio.NewReader(stored)
	if start, err := buffered.Peek(len(mark)); err != nil && err != io.EOF {
		return nil, err
	} else if string(start) != mark {
		return buffered, nil
	}
	if len(k.identities) == 0 {
		return nil, errors.New("it is encrypted; give the secret key with --key-file")
	}
	content, err := age.Decrypt(buffered, k.identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errors.New("it was encrypted with another key, or its start is damaged")
	} else if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	return content, nil
}
