package dashboard

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	nodesPerPage       = 100
	nodeRefreshSeconds = 10
)

// nodeFilter matches every node in its zero value.
type nodeFilter struct {
	Region string
	State  fleet.State
	// Search is a prefix of the node ID or a part of the address, in lowercase.
	Search string
}

func (filter nodeFilter) matchesMember(member admin.Member) bool {
	return (filter.Region == "" || filter.Region == member.Region) &&
		(filter.State == "" || member.Facts.MatchesState(filter.State)) &&
		(filter.Search == "" || strings.Contains(strings.ToLower(member.Address), filter.Search) || strings.HasPrefix(member.NodeID.String(), filter.Search))
}

type nodeListView struct {
	nodeFilter
	States     []fleet.State
	Regions    []regionRow
	Members    []admin.Member
	MatchCount int
	// Pages are numbered from 1. PreviousPage and NextPage are 0 if there is none.
	Page, PageCount, PreviousPage, NextPage int
}

func (dashboard *Dashboard) serveNodeList(response http.ResponseWriter, request *http.Request) {
	latest := dashboard.latest.Load()
	query := request.URL.Query()
	view := nodeListView{States: fleet.States, Regions: listRegions(latest.overview.Members), nodeFilter: nodeFilter{
		Region: query.Get("region"),
		State:  fleet.State(query.Get("state")),
		Search: strings.ToLower(strings.TrimSpace(query.Get("search"))),
	}}
	var matches []admin.Member
	for _, member := range latest.overview.Members {
		if view.matchesMember(member) {
			matches = append(matches, member)
		}
	}
	view.MatchCount = len(matches)
	view.PageCount = max(1, (len(matches)+nodesPerPage-1)/nodesPerPage)
	requestedPage, _ := strconv.Atoi(query.Get("page")) // An invalid number selects the nearest page.
	view.Page = min(max(requestedPage, 1), view.PageCount)
	view.PreviousPage = view.Page - 1
	if view.Page < view.PageCount {
		view.NextPage = view.Page + 1
	}
	view.Members = matches[(view.Page-1)*nodesPerPage : min(view.Page*nodesPerPage, len(matches))]
	data := latest.newPage("Nodes")
	data.RefreshSeconds = nodeRefreshSeconds
	if latest.overview.Nodes != nil {
		data.Content = view
	} else if data.Error == nil {
		data.Error = errors.New("node states are unknown, because the control group is unavailable")
	}
	writePage(response, http.StatusOK, "nodes.html", data)
}

func (dashboard *Dashboard) serveNode(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), nodeReportTimeout)
	defer cancel()
	report, err := dashboard.config.GetNodeAudit(ctx, request.PathValue("node"))
	switch {
	case err == nil:
		data := page{Title: "Node", ReceivedAt: time.Now(), RefreshSeconds: nodeRefreshSeconds, Content: report}
		writePage(response, http.StatusOK, "node.html", data)
	case errors.Is(err, controlerror.ErrNotFound), errors.Is(err, rpcerror.ErrInvalidArgument):
		writePage(response, http.StatusNotFound, "node.html", page{Title: "Node", Error: err})
	default:
		writePage(response, http.StatusServiceUnavailable, "node.html", page{Title: "Node", Error: err})
	}
}
