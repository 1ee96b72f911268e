package builtin

import (
	"maps"
	"slices"
	"strings"
	"sync"

	pgquery "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/types"
)

// keywords asks the parser which of its tokens' names are keywords, and of what category.
var keywords = sync.OnceValue(func() (rows []value) {
	for _, token := range slices.Sorted(maps.Keys(pgquery.Token_value)) {
		word := strings.ToLower(strings.TrimSuffix(token, "_P"))
		if scan, err := pgquery.Scan(word); err == nil && scan.Tokens[0].KeywordKind != pgquery.KeywordKind_NO_KEYWORD {
			category := string(" UCTR"[scan.Tokens[0].KeywordKind])
			rows = append(rows, types.NewArray([]value{types.NewText(word), types.NewText(category)}))
		}
	}
	return rows
})

func init() {
	functions.add("pg_get_keywords", types.Record, func(_ Env, _ []value, emit func(value) error) error {
		return emitAll(keywords(), identity, emit)
	}).stable().Fields = []Field{{"word", types.Text}, {"catcode", types.QChar}}
}
