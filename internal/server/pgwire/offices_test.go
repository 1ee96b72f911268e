package pgwire_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func office(t *testing.T, settings string) *pgconn.PgConn {
	n := start(t, true, nil)
	connect(t, n.url).must("CREATE TABLE fee (id int PRIMARY KEY, name varchar(6) CHECK (name <> 'bad'), day date NOT NULL DEFAULT '2024-01-01')")
	conn, err := pgconn.Connect(t.Context(), n.url+settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(t.Context()) })
	return conn
}

func TestClientHasItsOwnEncodingAndOrderOfDates(t *testing.T) {
	conn := office(t, "&client_encoding=WIN1252&datestyle=dmy")
	for statement, data := range map[string]string{"COPY fee FROM STDIN CSV": "1,Caf\xe9 \x80,03/04/2024\n", "COPY fee FROM STDIN (ENCODING utf8)": "2\tMühle\t5.6.24\n"} {
		if _, err := conn.CopyFrom(t.Context(), strings.NewReader(data), statement); err != nil {
			t.Fatal(err)
		}
	}
	for range 3 { // by when a loop might serve it
		r := conn.ExecParams(t.Context(), "INSERT INTO fee VALUES (3, $1 || '\xe9', $2) ON CONFLICT (id) DO UPDATE SET id = 3 RETURNING upper(name) \"\xe4\", day",
			[][]byte{{0xfc}, []byte("1/2/2024")}, nil, nil, nil).Read()
		if r.Err != nil || r.FieldDescriptions[0].Name != "\xe4" || string(r.Rows[0][0]) != "\xdc\xc9" || string(r.Rows[0][1]) != "2024-02-01" {
			t.Fatalf("got %q, %v", r.Rows, r.Err)
		}
	}
	for option, want := range map[string]string{
		"":                "Caf\xe9 \x80\t2024-04-03\nM\xfchle\t2024-06-05\n\xfc\xe9\t2024-02-01\n",
		"(ENCODING utf8)": "Café €\t2024-04-03\nMühle\t2024-06-05\nüé\t2024-02-01\n",
	} {
		var got strings.Builder
		if _, err := conn.CopyTo(t.Context(), &got, "COPY (SELECT name, day FROM fee ORDER BY id) TO STDOUT "+option); err != nil || got.String() != want {
			t.Errorf("COPY %s gave %q, %v", option, &got, err)
		}
	}
	for _, sql := range []string{"SELECT '\x81'", "DELETE FROM fee RETURNING chr(1078)", "COPY fee TO STDOUT (ENCODING latin1)"} {
		if _, err := conn.Exec(t.Context(), sql).ReadAll(); code(err) != "22P05" {
			t.Errorf("%q gave %v", sql, err)
		}
	}
	if err := conn.ExecParams(t.Context(), "SELECT name FROM fee", nil, nil, nil, []int16{1}).Read().Err; code(err) != "0A000" {
		t.Errorf("a binary result gave %v", err)
	}
}

// The later runs of a prepared statement take shorter ways.
func TestParametersHaveTheDayFirst(t *testing.T) {
	conn := office(t, "&datestyle=dmy")
	if _, err := conn.Prepare(t.Context(), "add", "INSERT INTO fee (id, day) VALUES ($1, $2) RETURNING day", nil); err != nil {
		t.Fatal(err)
	}
	for day := 1; day <= 28; day++ {
		r := conn.ExecPrepared(t.Context(), "add", [][]byte{fmt.Append(nil, day), fmt.Appendf(nil, "%d/2/2024", day)}, nil, nil).Read()
		if want := fmt.Sprintf("2024-02-%02d", day); r.Err != nil || string(r.Rows[0][0]) != want {
			t.Fatalf("got %q, %v; want %s", r.Rows, r.Err, want)
		}
	}
}

func TestErrorsOfCopyNameTheirPlace(t *testing.T) {
	conn := office(t, "")
	const first, last = "id,name,day\n1,a,2024-01-01\n", "8,a,2024-01-01\n9,a,never\n"
	for row, want := range map[string]string{
		"2,too long,2024-01-01\n": "line 3 of the COPY's data, column name.",
		"2,a,\n":                  "line 3 of the COPY's data.",
		"2,bad,2024-01-01\n":      "line 3 of the COPY's data.",
		"1,a,2024-01-01\n":        "line 3 of the COPY's data.",
		"2,a,2024-01-01\n":        "line 5 of the COPY's data, column day.",
	} {
		_, err := conn.CopyFrom(t.Context(), strings.NewReader(first+row+last), "COPY fee FROM STDIN CSV HEADER")
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.HasSuffix(e.Detail, want) || strings.Count(e.Detail, "line") != 1 {
			t.Errorf("%q gave %#v", row, err)
		}
	}
}
