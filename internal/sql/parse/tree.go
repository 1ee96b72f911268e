package parse

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/parse/child"
)

// The limits on a query. They are checked on the tree that the parser has made, not guessed from the text.
const (
	MaxBytes = 64 << 20
	// MaxDepth bounds the height of a tree, and so every recursion over one. An operator takes two levels.
	MaxDepth = 6000
	// An encoded tree may be leastTree, and treePerByte for each byte of text, but at most maxTree more
	// than the text. The densest texts come to 30 a byte, unless the parser copies parts of them.
	leastTree, treePerByte, maxTree = 128 << 10, 64, 32 << 20
	// decodedPerByte is about how much memory a byte of an encoded tree takes once it is decoded.
	decodedPerByte = 12
)

func treeLimit(textBytes int) int { return min(leastTree+treePerByte*textBytes, textBytes+maxTree) }

// MemoryLimit returns about the most memory that the tree of so much text can take.
func MemoryLimit(textBytes int) int { return treeMemory(treeLimit(textBytes), textBytes) }

// treeMemory estimates a decoded tree. What is long in a text is mostly strings, which do not grow.
func treeMemory(encodedBytes, textBytes int) int {
	return 2*textBytes + decodedPerByte*max(encodedBytes-textBytes, 0)
}

// parseTree returns the tree of a text, and about how much memory that takes.
func (p Parser) parseTree(text string) (tree *pg.ParseResult, memory int, err error) {
	if len(text) > MaxBytes {
		return nil, 0, pgerr.New(pgerr.LimitExceeded, "the query has %d bytes, and the limit is %d; use COPY or parameters", len(text), MaxBytes)
	}
	encoded, err := child.Parse(p.caller, text, treeLimit(len(text)))
	if err != nil {
		return nil, 0, clientError(err)
	}
	tree = new(pg.ParseResult)
	if (proto.UnmarshalOptions{RecursionLimit: MaxDepth}).Unmarshal(encoded, tree) != nil {
		return nil, 0, errTooComplex
	}
	return tree, treeMemory(len(encoded), len(text)), nil
}

var errTooComplex = pgerr.New(pgerr.LimitExceeded,
	"the query is nested too deeply, or is too complex to parse: the limits are about %d levels, and 2 million tokens; use COPY, or split it", MaxDepth/2)

func clientError(err error) error {
	if _, gotNoTurn := errors.AsType[*pgerr.Error](err); gotNoTurn {
		return err
	}
	if errors.Is(err, child.ErrUnavailable) {
		return pgerr.New(pgerr.Overloaded, "this node cannot parse the query: %v; retry after a pause", err)
	}
	e, ok := errors.AsType[*child.Error](err)
	if !ok || strings.HasPrefix(e.Message, "out of memory") || strings.HasPrefix(e.Message, "memory exhausted") {
		return errTooComplex
	}
	code := SyntaxError
	switch {
	case strings.HasPrefix(e.Message, "invalid byte sequence"):
		code = "22021"
	case strings.HasPrefix(e.Message, "frame "):
		code = "42P20"
	case strings.Contains(e.Message, "not implemented"), strings.Contains(e.Message, "not yet implemented"):
		code = pgerr.NotSupported
	}
	return &pgerr.Error{Code: code, Message: e.Message, Position: e.Position}
}
