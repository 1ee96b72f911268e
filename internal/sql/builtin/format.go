package builtin

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	pgquery "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	text := types.Text
	functions.add("concat", text, onTexts(func(texts []value) (value, error) { return joinTexts(texts, "") }), anyType).lax().stable().repeated()
	functions.add("concat_ws", text, onTexts(func(texts []value) (value, error) {
		if texts[0].IsNull() {
			return null, nil
		}
		return joinTexts(texts[1:], texts[0].Text())
	}), text, anyType).lax().stable().repeated()
	functions.add("format", text, onTexts(format), text).lax().stable()
	functions.add("format", text, onTexts(format), text, anyType).lax().stable().repeated()

	functions.add("quote_ident", text, mapText(QuoteIdentifier), text)
	for _, t := range []typ{text, anyElement} {
		functions.add("quote_literal", text, quoter, t).stable()
		functions.add("quote_nullable", text, quoter, t).stable().lax()
	}

	functions.add("pg_typeof", types.Regtype, func(args []typ) any {
		return func(value) value { return types.NewInt(int64(args[0].OID)) }
	}, anyType).lax()
}

// onTexts binds a function that needs only the text forms of its arguments.
func onTexts(f func(texts []value) (value, error)) func([]typ) any {
	return func(argTypes []typ) any {
		return func(env Env, args []value) (value, error) {
			texts, size := make([]value, len(args)), 0
			for i, arg := range args {
				if !arg.IsNull() {
					texts[i] = types.NewText(types.Format(argTypes[i], arg, env.Zone()))
				}
				if size += texts[i].Size(); size > types.MaxSize {
					return null, types.ErrTooLarge
				}
			}
			return f(texts)
		}
	}
}

// joinTexts leaves out NULLs.
func joinTexts(texts []value, separator string) (value, error) {
	parts, size := make([]string, 0, len(texts)), 0
	for _, text := range texts {
		if !text.IsNull() {
			parts, size = append(parts, text.Text()), size+len(text.Text())+len(separator)
		}
	}
	if err := checkLen(size); err != nil {
		return null, err
	}
	return types.NewText(strings.Join(parts, separator)), nil
}

var plainIdentifier = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

// QuoteIdentifier quotes a name if SQL needs that.
func QuoteIdentifier(name string) string {
	if plainIdentifier.MatchString(name) {
		const longestKeyword = 63
		if len(name) > longestKeyword {
			return name
		}
		if scan, err := pgquery.Scan(name); err == nil && scan.Tokens[0].KeywordKind <= pgquery.KeywordKind_UNRESERVED_KEYWORD {
			return name
		}
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

func quoteLiteral(text value) string {
	if text.IsNull() {
		return "NULL"
	}
	quoted := "'" + strings.ReplaceAll(text.Text(), "'", "''") + "'"
	if strings.Contains(quoted, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

func quoter(args []typ) any {
	convert := asText(args[0])
	return func(env Env, v value) (_ value, err error) {
		if !v.IsNull() {
			v, err = convert(env, v)
		}
		quoted := quoteLiteral(v)
		return types.NewText(quoted), cmp.Or(err, checkLen(len(quoted)))
	}
}

var formatSpecifier = regexp.MustCompile(`(?s)^%(?:(\d+)\$)?(-*)(\d*)(.?)`)

func format(texts []value) (value, error) {
	if texts[0].IsNull() {
		return null, nil
	}
	var out strings.Builder
	position := 0
	for rest := texts[0].Text(); ; {
		literal, _, found := strings.Cut(rest, "%")
		out.WriteString(literal)
		if !found {
			return types.NewText(out.String()), nil
		}
		parts := formatSpecifier.FindStringSubmatch(rest[len(literal):])
		rest = rest[len(literal)+len(parts[0]):]
		if parts[0] == "%%" {
			out.WriteByte('%')
			continue
		}
		position++
		if parts[1] != "" {
			position, _ = strconv.Atoi(parts[1]) // if out of range, it is too large below
		}
		if position < 1 || position >= len(texts) {
			return null, pgerr.New(codeBadParameter, "too few arguments for format()")
		}
		text, err := formatArgument(parts[4], texts[position])
		if err != nil {
			return null, err
		}
		width, _ := strconv.ParseInt(parts[3], 10, 32) // none is 0, and too large fails below
		if err := checkLen(out.Len() + len(text) + int(width)); err != nil {
			return null, err
		}
		if padding := strings.Repeat(" ", max(int(width)-utf8.RuneCountInString(text), 0)); parts[2] == "" {
			out.WriteString(padding + text)
		} else {
			out.WriteString(text + padding)
		}
	}
}

func formatArgument(verb string, text value) (string, error) {
	switch verb {
	case "s":
		return text.Text(), nil
	case "L":
		return quoteLiteral(text), nil
	case "I":
		if text.IsNull() {
			return "", pgerr.New(codeNullArgument, "null values cannot be formatted as an SQL identifier")
		}
		return QuoteIdentifier(text.Text()), nil
	case "*":
		return "", pgerr.New(pgerr.NotSupported, "format() with a width from an argument is not supported")
	}
	return "", pgerr.New(codeBadParameter, "unrecognized format() type specifier %q", verb)
}
