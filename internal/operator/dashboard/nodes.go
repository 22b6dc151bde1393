package dashboard

import (
	"context"
	"errors"
	"net/http"
	"slices"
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

var errNodeUnavailable = errors.New("the state of this node is unknown, because the coordinators do not answer")

// nodeFilter matches every node in its zero value.
type nodeFilter struct {
	Region string
	State  fleet.State
	// Search is a prefix of the node ID or a part of the address or the owner, in lowercase.
	Search string
}

func (filter nodeFilter) matchesMember(member admin.Member) bool {
	return (filter.Region == "" || filter.Region == member.Region) &&
		(filter.State == "" || slices.Contains(listMemberStates(member), filter.State)) &&
		(filter.Search == "" || filter.matchesSearch(member))
}

func (filter nodeFilter) matchesSearch(member admin.Member) bool {
	return strings.Contains(strings.ToLower(member.Address), filter.Search) ||
		strings.Contains(strings.ToLower(member.Owner), filter.Search) ||
		strings.HasPrefix(member.NodeID.String(), filter.Search)
}

type nodeListView struct {
	nodeFilter
	States     []fleet.State
	Regions    []regionRow
	Members    []admin.Member
	MatchCount int
	// UnreportedNodes is that of admin.Status.
	UnreportedNodes int
	pagination
}

type nodeView struct {
	admin.NodeAudit
	States       []fleet.State
	IsUnreported bool
}

// newNodeView takes the node's heartbeat from the last poll, and calls the node unreported unless that is current.
func (latest *snapshot) newNodeView(report admin.NodeAudit) nodeView {
	hasReported := latest.checkCurrent() == nil && slices.ContainsFunc(latest.overview.Members, func(member admin.Member) bool {
		return member.NodeID == report.NodeID && member.Heartbeat != nil
	})
	isUnreported := !hasReported && admin.Member{Facts: report.Facts}.IsUnreported()
	return nodeView{NodeAudit: report, States: listStates(report.State, report.Offline, isUnreported), IsUnreported: isUnreported}
}

func (dashboard *Dashboard) serveNodeList(response http.ResponseWriter, request *http.Request) {
	latest := dashboard.latest.Load()
	query := request.URL.Query()
	view := nodeListView{States: displayedStates, Regions: listRegions(latest.overview.Members), nodeFilter: nodeFilter{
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
	view.UnreportedNodes = latest.overview.UnreportedNodes
	view.Members, view.pagination = selectPage(matches, nodesPerPage, query.Get("page"))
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
		data := page{Title: "Node", ReceivedAt: time.Now(), RefreshSeconds: nodeRefreshSeconds}
		data.Content = dashboard.latest.Load().newNodeView(report)
		writePage(response, http.StatusOK, "node.html", data)
	case errors.Is(err, controlerror.ErrNotFound), errors.Is(err, rpcerror.ErrInvalidArgument):
		writePage(response, http.StatusNotFound, "node.html", page{Title: "Node", Error: err})
	default:
		writeUnavailableNode(response, err)
	}
}

// writeUnavailableNode writes a page that keeps updating, and so recovers with the cluster.
func writeUnavailableNode(response http.ResponseWriter, cause error) {
	data := page{Title: "Node", RefreshSeconds: nodeRefreshSeconds, Error: errNodeUnavailable, ErrorDetail: cause.Error()}
	writePage(response, http.StatusServiceUnavailable, "node.html", data)
}
