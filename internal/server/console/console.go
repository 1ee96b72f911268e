// Package console is the page that every node serves at /.
//
// It is three files with no library and no build step. Once a second its script asks the node that
// served it for /status and /traffic. It asks no other, so it shows what that node believes, also
// when the majority is lost.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed page
var files embed.FS

// Handler serves the page's files.
func Handler() http.Handler {
	page, _ := fs.Sub(files, "page") // It fails only for a malformed name.
	server := http.FileServerFS(page)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The page shows keys that clients chose, so the browser is told to load nothing from elsewhere.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
