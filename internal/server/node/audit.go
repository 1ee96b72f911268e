package node

import (
	"net/http"
	"path"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
)

func pageEvent(kind string, r *http.Request) audit.Event {
	user, _, _ := r.BasicAuth()
	return audit.Event{Kind: kind, Client: audit.Client{User: user, Address: r.RemoteAddr}, Page: r.URL.Path}
}

// auditRefusal passes over a request with no password, which is how every browser begins.
func (n *node) auditRefusal(r *http.Request, code pgerr.Code) {
	if _, _, tried := r.BasicAuth(); !tried {
		return
	}
	e := pageEvent("permission denied", r)
	if e.Code = string(code); code != insufficientPrivilege {
		if e.Kind = "login refused"; e.User != catalog.Founder {
			e.User = "" // People type passwords there by mistake.
		}
	}
	n.audit.Record(audit.Refusals, e)
}

const insufficientPrivilege pgerr.Code = "42501"

// auditCopy serves a page of backups and restores. Rows that leave are recorded before they do, and a step of a restore once it has committed.
func (n *node) auditCopy(page http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			answer := &watchedResponse{ResponseWriter: w}
			if page(answer, r); !answer.failed && auditedSteps[path.Base(r.URL.Path)] != "" {
				n.audit.Record(audit.Changes, pageEvent(auditedSteps[path.Base(r.URL.Path)], r))
			}
			return
		}
		switch r.URL.Path {
		case "/backup":
			n.audit.Record(audit.Changes, pageEvent("backup begun", r))
		case "/archive": // An archiver comes for every file, which would push the changes out.
			n.audit.Record(audit.Logins, pageEvent("archive read", r))
		}
		page(w, r)
	}
}

// auditedSteps are the kinds of event, by the last part of a page's path.
var auditedSteps = map[string]string{"backup": "backup finished", "begin": "restore begun", "finish": "restore finished"}

type watchedResponse struct {
	http.ResponseWriter
	failed bool
}

func (w *watchedResponse) WriteHeader(status int) {
	w.failed = status != http.StatusOK
	w.ResponseWriter.WriteHeader(status)
}
