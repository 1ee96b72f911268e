package pgwire_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/sql/types"
)

var (
	// Both are off, so that the scripts judge Tidewater by what is recorded. Give them to record PostgreSQL's answers to a new
	// script. See journal/sql-against-postgres.md.
	postgresURL = flag.String("postgres", "", "run testdata/postgres against this PostgreSQL, whose schema public is emptied")
	rewrite     = flag.Bool("rewrite", false, "replace the scripts' expected output with what happens")
)

// TestAsPostgreSQL runs scripts whose expected output was recorded from PostgreSQL 15.
func TestAsPostgreSQL(t *testing.T) { runScripts(t, "postgres") }

// TestContract runs scripts about what is Tidewater's own. They also show how many round trips a request takes.
func TestContract(t *testing.T) { runScripts(t, "contract") }

func runScripts(t *testing.T, folder string) {
	paths, err := filepath.Glob(filepath.Join("testdata", folder, "*.txt"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts, with %v", len(paths), err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".txt")
		if folder == "postgres" && *postgresURL != "" {
			t.Run(name, func(t *testing.T) {
				connect(t, *postgresURL).must("DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC")
				runScript(t, path, *postgresURL, nil)
			})
			continue
		}
		for _, rerun := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/rerun=%t", name, rerun), func(t *testing.T) {
				node := start(t, rerun, nil)
				var trips func() int64
				if folder == "contract" {
					trips = node.db.RoundTrips
				}
				runScript(t, path, node.url, trips)
			})
		}
	}
}

// runScript runs cases of this form, between which there is an empty line:
//
//	# A comment.
//	@name            the connection, if not the first; name=role logs in as that role
//	one message a line
//	----
//	one reply a line
func runScript(t *testing.T, path, url string, trips func() int64) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	clients := map[string]*client{}
	cases := strings.Split(strings.TrimSpace(string(text)), "\n\n")
	for i, c := range cases {
		input, want, _ := strings.Cut(c, "\n----")
		var name string
		var messages []string
		for line := range strings.SplitSeq(input, "\n") {
			if strings.HasPrefix(line, "@") {
				name = line[1:]
			} else if !strings.HasPrefix(line, "#") {
				messages = append(messages, line)
			}
		}
		if clients[name] == nil {
			as := url
			if _, role, ok := strings.Cut(name, "="); ok {
				as += "&user=" + role
			}
			clients[name] = connect(t, as)
		}
		before := int64(0)
		if trips != nil {
			before = trips()
		}
		got := clients[name].exchange(messages...)
		if trips != nil {
			got += fmt.Sprintf("\nround trips: %d", trips()-before)
		}
		if cases[i] = input + "\n----\n" + got; !*rewrite && got != strings.TrimSpace(want) {
			t.Errorf("%s\n---- got\n%s\n---- want%s", input, got, want)
		}
	}
	if *rewrite {
		if err := os.WriteFile(path, []byte(strings.Join(cases, "\n\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// preamble matches the replies that come before a statement's results. Whether its error is found
// before or after them makes no difference to a client.
var preamble = regexp.MustCompile("^(BindComplete|Columns|CopyOutResponse)")

// exchange sends messages in one write, and returns the replies up to the last Ready that is due. If
// the last line is "Await X", it reads up to a reply that begins with X instead.
func (c *client) exchange(lines ...string) string {
	c.t.Helper()
	due, await := 0, ""
	for _, line := range lines {
		if what, ok := strings.CutPrefix(line, "Await "); ok {
			await = what
			continue
		}
		m := parseMessage(line)
		switch m.(type) {
		case *pgproto3.Query, *pgproto3.Sync:
			due++
		}
		c.Send(m)
	}
	if err := c.Flush(); err != nil {
		c.t.Fatal(err)
	}
	var replies []string
	for {
		m, err := c.Receive()
		if err != nil {
			c.t.Fatalf("after %q, and the replies %q: %v", lines, replies, err)
		}
		reply := formatReply(m)
		for strings.HasPrefix(reply, "ERROR") && len(replies) > 0 && preamble.MatchString(replies[len(replies)-1]) {
			replies = replies[:len(replies)-1]
		}
		if replies = append(replies, reply); strings.HasPrefix(reply, "Ready") {
			due--
		}
		if await == "" && due == 0 || await != "" && strings.HasPrefix(reply, await) {
			return strings.Join(replies, "\n")
		}
	}
}

// parseMessage reads "Kind names…: text". A name of - is empty. Any other line is a simple query.
func parseMessage(line string) pgproto3.FrontendMessage {
	head, text, _ := strings.Cut(line, ": ")
	words := append(strings.Fields(strings.ReplaceAll(head, " -", " \x00")), "", "", "")
	for i := range words {
		words[i] = strings.Trim(words[i], "\x00")
	}
	switch words[0] {
	case "Parse":
		return &pgproto3.Parse{Name: words[1], Query: text}
	case "Bind":
		bind := &pgproto3.Bind{DestinationPortal: words[1], PreparedStatement: words[2]}
		for param := range strings.FieldsSeq(text) {
			if bind.Parameters = append(bind.Parameters, []byte(param)); param == "NULL" {
				bind.Parameters[len(bind.Parameters)-1] = nil
			}
		}
		if words[3] == "binary" {
			bind.ResultFormatCodes = []int16{1}
		}
		return bind
	case "Describe":
		return &pgproto3.Describe{ObjectType: words[1][0], Name: words[2]}
	case "Close":
		return &pgproto3.Close{ObjectType: words[1][0], Name: words[2]}
	case "Execute":
		limit, _ := strconv.Atoi(words[2])
		return &pgproto3.Execute{Portal: words[1], MaxRows: uint32(limit)}
	case "Sync":
		return &pgproto3.Sync{}
	case "Flush":
		return &pgproto3.Flush{}
	case "CopyData":
		data, _ := strconv.Unquote(text)
		return &pgproto3.CopyData{Data: []byte(data)}
	case "CopyDone":
		return &pgproto3.CopyDone{}
	case "CopyFail":
		return &pgproto3.CopyFail{Message: text}
	}
	return &pgproto3.Query{String: line}
}

func formatReply(m pgproto3.BackendMessage) string {
	var parts []string
	switch m := m.(type) {
	case *pgproto3.ReadyForQuery:
		return "Ready " + string(m.TxStatus)
	case *pgproto3.CommandComplete:
		return string(m.CommandTag)
	case *pgproto3.ErrorResponse:
		if m.Code == "42703" {
			return fmt.Sprintf("%s %s at %d", m.Severity, m.Code, m.Position)
		}
		return m.Severity + " " + m.Code
	case *pgproto3.NoticeResponse:
		return m.Severity + " " + m.Code
	case *pgproto3.ParameterStatus:
		return fmt.Sprintf("Parameter %s = %q", m.Name, m.Value)
	case *pgproto3.NotificationResponse:
		return fmt.Sprintf("Notification %s %q", m.Channel, m.Payload)
	case *pgproto3.CopyData:
		return fmt.Sprintf("CopyData %q", m.Data)
	case *pgproto3.ParameterDescription:
		for _, oid := range m.ParameterOIDs {
			parts = append(parts, types.Type{OID: oid}.Name())
		}
		return "Params (" + strings.Join(parts, ", ") + ")"
	case *pgproto3.RowDescription:
		for _, f := range m.Fields {
			parts = append(parts, string(f.Name)+" "+types.Type{OID: f.DataTypeOID}.Name()+strings.Repeat(" binary", int(f.Format)))
		}
		return "Columns (" + strings.Join(parts, ", ") + ")"
	case *pgproto3.DataRow:
		for _, v := range m.Values {
			if parts = append(parts, strings.Trim(strconv.Quote(string(v)), `"`)); v == nil {
				parts[len(parts)-1] = "NULL"
			}
		}
		return "(" + strings.Join(parts, ", ") + ")"
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", m), "*pgproto3.")
}
