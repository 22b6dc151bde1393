package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// maxReportAge is the age beyond which a small shard is scanned again for a report.
const maxReportAge = time.Second

// Member is the control group's record of a storage node.
type Member struct {
	NodeID ids.NodeID    `json:"node_id"`
	Alias  ids.NodeAlias `json:"alias"`
	State  fleet.State   `json:"state"`
	Facts  fleet.Facts   `json:"-"`
	Region string        `json:"region"`
	Owner  string        `json:"owner"`
	Profile
	Vetted bool `json:"vetted"`
	Full   bool `json:"full"`
	// Serving is false while the node leaves too many reads unserved.
	Serving bool   `json:"serving"`
	Address string `json:"address"`
	// Heartbeat is nil if the current control leader has received none.
	Heartbeat *Heartbeat `json:"heartbeat"`
	JoinedAt  time.Time  `json:"joined_at"`
	// Offline also holds if State shows a more restrictive fact.
	Offline bool `json:"offline"`
	// ObservedIP is the address from which the node connects.
	ObservedIP netip.Addr `json:"observed_ip"`
	// RegionPinned holds if the join token or an operator, not the CIDR map, named Region.
	RegionPinned bool `json:"region_pinned"`
	// MaintenanceSeconds is the remaining time of announced maintenance, or 0.
	MaintenanceSeconds int64 `json:"maintenance_seconds"`

	offlineSince clustertime.Time
	isRetired    bool
}

// IsUnreported holds for a node that counts as reachable only because it has not timed out under the current control leader.
func (member Member) IsUnreported() bool {
	return member.Heartbeat == nil && member.Facts.IsReachable() && !member.Facts.IsFinal()
}

// Profile identifies a node's owner and program. The node states Contact, PayoutAddress and Version itself.
type Profile struct {
	Contact       string `json:"contact"`
	PayoutAddress string `json:"payout_address"`
	// TokenID is the JoinToken.ID that admitted the node, if it is recorded.
	TokenID string `json:"token_id"`
	Version string `json:"version"`
	// Outdated holds while Version is below node.minimum_version.
	Outdated bool `json:"outdated"`
}

func convertProfile(record *controlpb.NodeRecord) Profile {
	return Profile{
		Contact:       record.GetProfile().GetContact(),
		PayoutAddress: record.GetProfile().GetPayoutAddress(),
		TokenID:       record.GetTokenDigest(),
		Version:       record.GetProfile().GetVersion(),
		Outdated:      fleet.Facts(record.GetFacts()).HasAny(fleet.Outdated),
	}
}

// DescribeVersion returns Version and Outdated as text.
func (profile Profile) DescribeVersion() string {
	version := cmp.Or(profile.Version, "unknown")
	if profile.Outdated {
		return version + " (outdated)"
	}
	return version
}

// Heartbeat is a node's last report of itself.
type Heartbeat struct {
	AgeSeconds float64 `json:"age_seconds"`
	FreeBytes  int64   `json:"free_bytes"`
	UsedBytes  int64   `json:"used_bytes"`
	// TrashBytes is the part of UsedBytes that awaits the end of gc.trash_retention.
	TrashBytes int64 `json:"trash_bytes"`
	// DuplicateInstance holds while two processes run the node's identity.
	DuplicateInstance bool `json:"duplicate_instance"`
}

// Node is a Member with the figures from metadata and audits.
type Node struct {
	Member
	PieceCount    uint64 `json:"piece_count"`
	PieceBytes    uint64 `json:"piece_bytes"`
	AuditsPassed  uint64 `json:"audits_passed"`
	AuditsFailed  uint64 `json:"audits_failed"`
	AuditsPending uint32 `json:"audits_pending"`
	// LastAuditPassedAt is nil if no pass is recorded.
	LastAuditPassedAt *time.Time `json:"last_audit_passed_at"`
}

// ListMembers returns every node in order of joining. It needs only the control group,
// and causes no scan, so it suits polling.
func (client *Client) ListMembers(ctx context.Context) ([]Member, error) {
	response, err := client.fetchNodes(ctx)
	return convertMembers(response), err
}

func (client *Client) fetchNodes(ctx context.Context) (*adminpb.ListNodesResponse, error) {
	return callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.ListNodes, &adminpb.ListNodesRequest{})
}

func convertMembers(response *adminpb.ListNodesResponse) []Member {
	regionNames := map[uint32]string{}
	for _, region := range response.GetRegions() {
		regionNames[region.Id] = region.Name
	}
	members := make([]Member, len(response.GetNodes()))
	for index, status := range response.GetNodes() {
		node := status.Record.ToFleetNode()
		observedIP, _ := netip.ParseAddr(status.Record.ObservedIp) // The control group has validated it.
		maintenance := time.Duration(status.Record.MaintenanceUntil - response.ControlTime)
		members[index] = Member{
			NodeID:             node.ID,
			Alias:              node.Alias,
			State:              node.Facts.Summarize(),
			Facts:              node.Facts,
			Region:             regionNames[status.Record.Region],
			Vetted:             !node.Facts.HasAny(fleet.Unvetted),
			Full:               node.Facts.HasAny(fleet.Full),
			Serving:            !node.Facts.HasAny(fleet.Unserving),
			Owner:              status.Record.Owner,
			Address:            node.Address,
			Profile:            convertProfile(status.Record),
			JoinedAt:           convertTime(status.JoinedUnixNanos),
			Offline:            node.Facts.HasAny(fleet.Offline),
			ObservedIP:         observedIP.Unmap(),
			RegionPinned:       status.Record.TokenRegion != "",
			MaintenanceSeconds: int64(math.Ceil(max(maintenance, 0).Seconds())),
			offlineSince:       clustertime.Time(status.Record.OfflineSince),
			isRetired:          status.Record.IsRetired,
		}
		if status.HasHeartbeat {
			members[index].Heartbeat = &Heartbeat{
				AgeSeconds: time.Duration(status.HeartbeatAge).Seconds(),
				FreeBytes:  status.FreeBytes, UsedBytes: status.UsedBytes, TrashBytes: status.TrashBytes,
				DuplicateInstance: status.DuplicateInstance,
			}
		}
	}
	return members
}

// fetchReports accepts the last scan of each shard if maxAge is 0.
func (client *Client) fetchReports(
	ctx context.Context, maxAge time.Duration, includeNodes bool,
) ([]*repairpb.ShardReport, error) {
	ctx, cancel := context.WithTimeout(ctx, maxCallDuration)
	defer cancel()
	return checker.FetchReports(ctx, client.router, &repairpb.GetShardReportRequest{
		MaxAgeMs: uint32(maxAge.Milliseconds()), IncludeNodes: includeNodes,
	})
}

// ListNodes returns every node in order of joining. It fails unless every shard reports,
// because a partial piece count would be wrong.
func (client *Client) ListNodes(ctx context.Context) ([]Node, error) {
	var (
		calls                sync.WaitGroup
		reports              []*repairpb.ShardReport
		audits               *auditpb.ListNodeAuditsResponse
		reportsErr, auditErr error
	)
	calls.Go(func() { reports, reportsErr = client.fetchReports(ctx, maxReportAge, true) })
	calls.Go(func() {
		audits, auditErr = callControl(
			ctx,
			client,
			auditpb.NewAuditAdminClient,
			auditpb.AuditAdminClient.ListNodeAudits,
			&auditpb.ListNodeAuditsRequest{},
		)
	})
	members, err := client.ListMembers(ctx)
	calls.Wait()
	if err = cmp.Or(err, auditErr, reportsErr); err != nil {
		return nil, fmt.Errorf("list nodes: %w", err)
	}
	return composeNodes(members, reports, audits), nil
}

func composeNodes(members []Member, reports []*repairpb.ShardReport, audits *auditpb.ListNodeAuditsResponse) []Node {
	auditsByAlias := map[ids.NodeAlias]*auditpb.ListNodeAuditsResponse_Node{}
	for _, audit := range audits.GetNodes() {
		auditsByAlias[ids.NodeAlias(audit.Alias)] = audit
	}
	nodes := make([]Node, len(members))
	for index, member := range members {
		audit := auditsByAlias[member.Alias]
		node := Node{
			Member:        member,
			AuditsPassed:  audit.GetPassed(),
			AuditsFailed:  audit.GetFailed(),
			AuditsPending: audit.GetPending(),
		}
		node.LastAuditPassedAt = convertPassTime(clustertime.Time(audit.GetLastPassAt()))
		for _, report := range reports {
			usage := report.GetNodes()
			if int(member.Alias) < min(len(usage.GetPieceCounts()), len(usage.GetPieceBytes())) {
				node.PieceCount += usage.PieceCounts[member.Alias]
				node.PieceBytes += usage.PieceBytes[member.Alias]
			}
		}
		nodes[index] = node
	}
	return nodes
}
