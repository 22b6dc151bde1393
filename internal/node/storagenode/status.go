package storagenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	statusTimeout = 5 * time.Second
	exitTimeout   = 20 * time.Second
	// writeProbeTimeout exceeds the spin-up of a hard disk.
	writeProbeTimeout = 15 * time.Second
)

// Status is what a node's owner sees.
type Status struct {
	NodeID          ids.NodeID `json:"node_id"`
	Running         bool       `json:"running"`
	Address         string     `json:"address"`
	AllocationBytes int64      `json:"allocation_bytes"`
	// Space is the node's own account at SpaceUpdatedAt. It is nil before the first run.
	Space          *piecestore.Usage `json:"space"`
	SpaceUpdatedAt time.Time         `json:"space_updated_at,omitzero"`
	// HeartbeatProblem says why the node's last heartbeat was not accepted.
	HeartbeatProblem string `json:"heartbeat_problem,omitempty"`
	// DiskProblem says why the node takes no new pieces, or cannot read stored ones.
	DiskProblem string `json:"disk_problem,omitempty"`
	// NetworkStatus is nil, and NetworkError says why, if no coordinator answered.
	*NetworkStatus
	NetworkError string `json:"network_error,omitempty"`
	// isRefused holds if NetworkError is a coordinator's decision about the node.
	isRefused bool
}

// NetworkStatus is the coordinators' record of a node.
type NetworkStatus struct {
	State                   string        `json:"state"`
	Region                  string        `json:"region"`
	Vetted                  bool          `json:"vetted"`
	VettingRequiredPasses   uint64        `json:"vetting_required_passes"`
	VettingRemainingSeconds int64         `json:"vetting_remaining_seconds"`
	AuditsPassed            uint64        `json:"audits_passed"`
	AuditsFailed            uint64        `json:"audits_failed"`
	OwedAudits              []AuditRecord `json:"owed_audits"`
	FailedAudits            []AuditRecord `json:"failed_audits"`
	PaidPieceCount          uint64        `json:"paid_piece_count"`
	PaidBytes               uint64        `json:"paid_bytes"`
	Earnings                Earnings      `json:"earnings"`
	// Serving is false while the node leaves too many reads unserved.
	Serving bool     `json:"serving"`
	Notices []Notice `json:"notices"`
	// Exit is nil unless the node has requested an exit.
	Exit *ExitProgress `json:"exit"`
}

// AuditRecord is an owed or a failed challenge.
type AuditRecord struct {
	SegmentID   string    `json:"segment_id"`
	PieceNumber uint32    `json:"piece_number"`
	StripeIndex uint32    `json:"stripe_index"`
	Time        time.Time `json:"time"`
	Cause       string    `json:"cause"`
}

// Earnings has amounts in millionths of Currency.
type Earnings struct {
	PeriodByteHours  float64 `json:"period_byte_hours"`
	PeriodMicrounits int64   `json:"period_microunits"`
	ClosedMicrounits int64   `json:"closed_microunits"`
	Currency         string  `json:"currency"`
	// PeriodServedBytes went to customers and to repair.
	PeriodServedBytes uint64 `json:"period_served_bytes"`
	// HeldMicrounits and ForfeitedMicrounits are parts of ClosedMicrounits.
	HeldMicrounits      int64 `json:"held_microunits"`
	ForfeitedMicrounits int64 `json:"forfeited_microunits"`
	// BalanceMicrounits is carried forward to the next payout, and may be negative.
	BalanceMicrounits int64 `json:"balance_microunits"`
	// PayoutAddress is the one that the coordinators have recorded.
	PayoutAddress string `json:"payout_address"`
}

// ExitProgress describes a graceful exit.
type ExitProgress struct {
	RequestedAt         time.Time `json:"requested_at"`
	InitialPieceCount   uint64    `json:"initial_piece_count"`
	RemainingPieceCount uint64    `json:"remaining_piece_count"`
	Blocker             string    `json:"blocker"`
}

// GetStatus describes the running or stopped node in dataDirectory. It succeeds also
// when no coordinator is reachable. probeWrites has the result of ProbeWrites.
func GetStatus(ctx context.Context, dataDirectory string, probeWrites func(directory string) error) (Status, error) {
	loaded, err := loadMember(dataDirectory)
	if err != nil {
		return Status{}, err
	}
	// Both files may be damaged after a power loss; their figures are then absent.
	saved, _ := loadSession(loaded.getPath(sessionFileName))
	local := loaded.loadSnapshot()
	isRunning, err := piecestore.IsLocked(GetPieceDirectory(dataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		local.HeartbeatProblem = addStoreRemedy(err).Error()
	} else if err != nil {
		return Status{}, err
	}
	// A node cannot record a fault of the disk that holds its snapshot.
	if err := probeWithTimeout(probeWrites, dataDirectory); err != nil {
		local.DiskProblem = fmt.Sprintf("the disk fails writes, so these figures may be outdated: %v", err)
	}
	return loaded.buildStatus(ctx, saved, local, isRunning), nil
}

// probeWithTimeout leaves a blocked probe running, because no call can interrupt it.
func probeWithTimeout(probeWrites func(directory string) error, directory string) error {
	result := make(chan error, 1)
	go func() { result <- probeWrites(directory) }()
	select {
	case err := <-result:
		return err
	case <-time.After(writeProbeTimeout):
		return fmt.Errorf("a write to %s has been blocked for %s", directory, writeProbeTimeout)
	}
}

// ProbeWrites returns the error of a write to directory, unless that is a lack of permission. While the disk blocks
// writes, the calling process cannot exit.
func ProbeWrites(directory string) error {
	file, err := os.CreateTemp(directory, ".write-probe")
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	if err != nil {
		return err
	}
	removalError := os.Remove(file.Name())
	_, err = file.WriteString("probe")
	return cmp.Or(err, removalError, file.Close())
}

func (m *member) buildStatus(ctx context.Context, current *session, local snapshot, isRunning bool) Status {
	result := Status{
		NodeID:           m.id,
		Running:          isRunning,
		Address:          m.config.Address,
		SpaceUpdatedAt:   local.UpdatedAt,
		HeartbeatProblem: local.HeartbeatProblem,
	}
	result.DiskProblem = local.DiskProblem
	result.AllocationBytes, _ = m.config.parseAllocation() // loadMember has validated it.
	if !local.UpdatedAt.IsZero() {
		result.Space = &local.Usage
	}
	reply, err := m.fetchRecord(ctx, current)
	if err != nil {
		result.NetworkError = err.Error()
		result.isRefused = isRefusal(err)
		return result
	}
	result.NetworkStatus = convertNetworkStatus(reply)
	result.Notices = listNotices(reply, result.AllocationBytes)
	return result
}

func (m *member) fetchRecord(ctx context.Context, current *session) (*nodepb.GetStatusResponse, error) {
	return callHedged(ctx, m, current, statusTimeout,
		func(ctx context.Context, service nodepb.NodeServiceClient) (*nodepb.GetStatusResponse, error) {
			return service.GetStatus(ctx, &nodepb.GetStatusRequest{})
		})
}

func convertNetworkStatus(reply *nodepb.GetStatusResponse) *NetworkStatus {
	vetting := reply.GetVetting()
	earnings := reply.GetEarnings()
	result := &NetworkStatus{
		State:                   reply.GetState(),
		Region:                  reply.GetRegion(),
		Serving:                 !fleet.Facts(reply.GetFacts()).HasAny(fleet.Unserving),
		Vetted:                  vetting.GetVetted(),
		VettingRequiredPasses:   vetting.GetRequiredPasses(),
		VettingRemainingSeconds: vetting.GetRemainingNanos() / int64(time.Second),
		AuditsPassed:            reply.GetAuditsPassed(),
		AuditsFailed:            reply.GetAuditsFailed(),
		OwedAudits:              convertAuditRecords(reply.GetOwedAudits()),
		FailedAudits:            convertAuditRecords(reply.GetFailedAudits()),
		PaidPieceCount:          reply.GetPaidPieceCount(),
		PaidBytes:               reply.GetPaidBytes(),
		Earnings: Earnings{
			PeriodByteHours: earnings.GetPeriodByteHours(), PeriodMicrounits: earnings.GetPeriodMicrounits(),
			ClosedMicrounits: earnings.GetClosedMicrounits(), Currency: earnings.GetCurrency(),
			PeriodServedBytes: earnings.GetPeriodServedBytes(), PayoutAddress: earnings.GetPayoutAddress(),
			HeldMicrounits: earnings.GetHeldMicrounits(), ForfeitedMicrounits: earnings.GetForfeitedMicrounits(),
			BalanceMicrounits: earnings.GetBalanceMicrounits(),
		},
	}
	if exit := reply.GetExit(); exit != nil {
		result.Exit = &ExitProgress{
			RequestedAt: clustertime.Time(exit.GetRequestedAt()).ToUTC(), Blocker: exit.GetBlocker(),
			InitialPieceCount: exit.GetInitialPieceCount(), RemainingPieceCount: exit.GetRemainingPieceCount(),
		}
	}
	return result
}

func convertAuditRecords(records []*nodepb.AuditRecord) []AuditRecord {
	converted := make([]AuditRecord, len(records))
	for index, record := range records {
		converted[index] = AuditRecord{
			SegmentID:   fmt.Sprintf("%x", record.GetSegmentId()),
			PieceNumber: record.GetPieceNumber(),
			StripeIndex: record.GetStripeIndex(),
			Time:        clustertime.Time(record.GetTime()).ToUTC(),
			Cause:       record.GetCause(),
		}
	}
	return converted
}

// RequestExit starts the irrevocable graceful exit of the node in dataDirectory.
func RequestExit(ctx context.Context, dataDirectory string) error {
	loaded, err := loadMember(dataDirectory)
	if err != nil {
		return err
	}
	saved, _ := loadSession(loaded.getPath(sessionFileName)) // The token has addresses too.
	_, err = callHedged(ctx, loaded, saved, exitTimeout,
		func(ctx context.Context, service nodepb.NodeServiceClient) (*nodepb.RequestExitResponse, error) {
			return service.RequestExit(ctx, &nodepb.RequestExitRequest{})
		})
	if err != nil {
		return fmt.Errorf("request exit of node %s: %w", loaded.id, err)
	}
	return nil
}
