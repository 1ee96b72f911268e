package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
)

// SiteVerb is what an operator wants of a site.
type SiteVerb string

// The verbs. Prefer with no site ends the preference.
const (
	Drain   SiteVerb = "drain"
	Undrain SiteVerb = "undrain"
	Prefer  SiteVerb = "prefer"
)

// siteLimit is several times what the adjudicators take to move to nodes that have only just started. It counts from when they are warm.
const siteLimit = time.Minute

// statusNotYet refuses a request for a state that may pass, such as a second of slow syncs. The command asks again until siteLimit.
const statusNotYet = http.StatusTooEarly

// SiteRequest is one of the commands under `tidewater site`.
type SiteRequest struct {
	Verb SiteVerb     `json:"verb"`
	Site cluster.Site `json:"site"`
}

// apply returns a plan as the request would have it, but for its version.
func (r SiteRequest) apply(plan cluster.SitePlan) cluster.SitePlan {
	switch {
	case r.Verb == Drain:
		plan.Drained = r.Site
	case r.Verb == Undrain && plan.Drained == r.Site:
		plan.Drained = ""
	case r.Verb == Prefer:
		plan.Preferred = r.Site
	}
	return plan
}

// progress says how far the request has come.
func (r SiteRequest) progress(report *status.Report) (text string, done bool) {
	adjudicates := func(inSite bool) bool {
		return slices.ContainsFunc(report.Ranges, func(owned status.Range) bool { return (report.Member(owned.Adjudicator).Site == r.Site) == inSite })
	}
	switch {
	case r.apply(report.SitePlan) != report.SitePlan:
		return "The cluster has yet to agree.", false
	case r.Verb == Drain && adjudicates(true):
		return fmt.Sprintf("The adjudicators have yet to leave %s.", r.Site), false
	case r.Verb == Drain && !report.SurvivesLossOf(r.Site):
		return "The other sites have yet to settle in.", false
	case r.Verb == Drain:
		return fmt.Sprintf("Site %s is drained. Its nodes may be stopped once their clients have moved.", r.Site), true
	case r.Verb == Undrain:
		return fmt.Sprintf("Site %s is not drained.", r.Site), true
	case r.Site == "":
		return "No site is preferred. The adjudicators go where commits are fastest.", true
	case report.SitePlan.Drained == r.Site:
		return fmt.Sprintf("Site %s is preferred, and gets the adjudicators once it is undrained.", r.Site), true
	case adjudicates(false):
		return fmt.Sprintf("Site %s is preferred, and gets the adjudicators once it has been well for some seconds.", r.Site), false
	}
	return fmt.Sprintf("The adjudicators are at %s.", r.Site), true
}

// ChangeSite returns once the request has taken effect. It is safe to repeat.
func (c *Client) ChangeSite(ctx context.Context, r SiteRequest, out io.Writer) error {
	body, _ := json.Marshal(r) // A request is plain data.
	began, overdue := time.Now(), time.NewTimer(siteLimit)
	defer overdue.Stop()
	for said := ""; ; {
		asked := c.Post(ctx, "/sites", body)
		if refusal, ok := errors.AsType[*Refusal](asked); asked != nil && (!ok || refusal.Code != statusNotYet) {
			return asked
		}
		// That is also long enough for the node to learn of a plan that was made elsewhere just before.
		select {
		case <-time.After(askEvery):
		case <-overdue.C:
			if asked != nil {
				return asked
			}
			return fmt.Errorf("stopped waiting after %v, but the change may go on; `tidewater status` says what is wrong", time.Since(began).Round(time.Second))
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting, but the change may go on: %w", ctx.Err())
		}
		report, err := c.Status(ctx)
		if err != nil {
			return err
		}
		text, done := r.progress(report)
		if asked != nil {
			text, done = "The other sites could not commit by themselves just now. That may pass.", false
		}
		if !done && asked == nil && report.Warming && time.Since(began) < control.LongestWarming {
			text += " " + status.WarmingNote
			overdue.Reset(siteLimit)
		}
		if text != said {
			fmt.Fprintln(out, text)
		}
		if said = text; done {
			return nil
		}
	}
}

// ReadSiteChange is the node's end of ChangeSite. It returns what to post to control, or nil if the request is refused or has been granted.
func ReadSiteChange(w http.ResponseWriter, r *http.Request, view *cluster.View) *control.SiteChange {
	var request SiteRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4096)).Decode(&request); err != nil || !slices.Contains([]SiteVerb{Drain, Undrain, Prefer}, request.Verb) {
		http.Error(w, "this is no request of `tidewater site`", http.StatusBadRequest)
		return nil
	}
	if err := request.check(view); err != nil {
		code := http.StatusConflict
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			code = refusal.Code
		}
		http.Error(w, err.Error(), code)
		return nil
	}
	plan := request.apply(view.Epoch.SitePlan)
	if plan == view.Epoch.SitePlan {
		return nil
	}
	plan.Version++
	return &control.SiteChange{SitePlan: plan}
}

func (r SiteRequest) check(view *cluster.View) error {
	switch drained := view.Epoch.SitePlan.Drained; {
	case view.Epoch.Number == 0 || view.Epoch.Member(view.Self().Node) == nil:
		return fmt.Errorf("node %s is not a member; give the URL of a node that is", view.Self().Node)
	case view.Trouble == cluster.CutOff:
		return fmt.Errorf("node %s can change nothing, since %s; give the URL of another node", view.Self().Node, view.Detail)
	case r == SiteRequest{Verb: Prefer}:
	case !slices.Contains(view.Epoch.Sites(), r.Site):
		return fmt.Errorf("the cluster has no site %q; its sites are %q", r.Site, view.Epoch.Sites())
	case r.Verb == Prefer && view.Settings().Spread:
		return errors.New(`every node adjudicates under placement = "spread"; set it to "auto" to prefer a site`)
	case r.Verb == Drain && drained != "" && drained != r.Site:
		return fmt.Errorf("site %s is drained, and commits need two sites; run `tidewater site undrain %[1]s` first", drained)
	case r.Verb == Drain && drained == "":
		if report := status.New("", view); !report.SurvivesLossOf(r.Site) {
			refusal := &Refusal{statusNotYet, fmt.Sprintf("site %s cannot be drained, since the other two could not commit without it. %s",
				r.Site, strings.Join(append([]string{report.Summary}, report.Problems...), " "))}
			if slices.ContainsFunc(report.Sites, func(s status.Site) bool { return s.Name != r.Site && s.NodesUp == 0 }) {
				refusal.Code = http.StatusConflict
			}
			return refusal
		}
	}
	return nil
}
