package session

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// Basis stands for a part of a session on which its shortcuts rest. A shortcut that parses nothing is valid for any session that
// has the same basis of settings, and of the statements that its request names. A shortcut runs as the role that made it,
// so the hash is one for which no client can find a collision.
type Basis [sha256.Size]byte

// SettingsBasis returns that of the session's identity and of all its settings.
func (s *Session) SettingsBasis() Basis {
	l := &s.loan
	if l.basisOf != s.settings {
		data := appendString(nil, s.settings.identity.encoded)
		for _, name := range slices.Sorted(maps.Keys(s.settings.values)) {
			data = appendString(appendString(data, name), s.settings.values[name])
		}
		l.basis, l.basisOf = sha256.Sum256(data), s.settings
	}
	return l.basis
}

// StatementsBasis returns that of some named statements. It reports false if any is missing, or keeps more of the time
// at which it was prepared than its shape and its labels.
func (s *Session) StatementsBasis(names []string) (Basis, bool) {
	var data []byte
	for _, name := range names {
		p := s.prepared[name]
		switch {
		case name == "", p == nil, s.walsender != nil:
			return Basis{}, false
		case p.shape == nil, p.executes(), p.target != nil, p.under == nil, p.under.encoded != s.settings.identity.encoded:
			return Basis{}, false
		}
		var labels []byte
		if p.labels != nil {
			labels = p.labels.meanings
		}
		data = appendString(appendString(data, p.appendPinnedKey(nil)), labels)
		data = binary.LittleEndian.AppendUint64(data, uint64(p.shape.hash)<<32|uint64(p.shape.wholeHash))
	}
	return sha256.Sum256(data), true
}

// Parses reports whether the shortcut's request has a Parse.
func (sc *Shortcut) Parses() bool { return sc.unnamed != nil }

// OnlyReads reports whether the request is a read.
func (sc *Shortcut) OnlyReads() bool { return sc.onlyReads }

// Equal reports whether two shortcuts for the same request do the same.
func (sc *Shortcut) Equal(other *Shortcut) bool {
	return sc.template == other.template && sc.runs == other.runs && sc.onlyReads == other.onlyReads && sc.unnamed == other.unnamed &&
		slices.Equal(sc.guesses, other.guesses)
}
