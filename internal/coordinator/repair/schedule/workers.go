package schedule

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// workerReportLifetime is several times the interval of a worker's reports.
	workerReportLifetime = 5 * time.Second
	// maxWorkerCount and maxWorkerTextLength keep ListWorkers below the size limit of a message.
	maxWorkerCount      = 2048
	maxWorkerTextLength = 1024
	// maxProbedNodeCount bounds one ProbeNodes request, and probeTimeout its handshakes.
	maxProbedNodeCount = 16
	probeTimeout       = 2 * time.Second
)

type timedReport struct {
	*repairpb.WorkerReport
	receivedAt time.Time
}

// workerRegistry holds the last report of each worker. The zero value is empty.
type workerRegistry struct {
	mutex             sync.Mutex
	reportsByInstance map[uint64]timedReport
}

// recordReport returns the best scores of the other workers that take work.
func (registry *workerRegistry) recordReport(
	report *repairpb.WorkerReport, now time.Time,
) (*repairpb.WorkerScores, error) {
	best := &repairpb.WorkerScores{}
	peerCount := 0
	for _, peer := range registry.listReports(now) {
		if peer.InstanceId == report.InstanceId {
			continue
		}
		peerCount++
		if peer.WorkShare > 0 {
			best.ReachableFraction = max(best.ReachableFraction, peer.Scores.GetReachableFraction())
			best.SuccessFraction = max(best.SuccessFraction, peer.Scores.GetSuccessFraction())
		}
	}
	if peerCount >= maxWorkerCount {
		return nil, fmt.Errorf("%d workers are running, which is the limit: %w", peerCount, rpcerror.ErrInvalidArgument)
	}
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if registry.reportsByInstance == nil {
		registry.reportsByInstance = map[uint64]timedReport{}
	}
	registry.reportsByInstance[report.InstanceId] = timedReport{WorkerReport: report, receivedAt: now}
	return best, nil
}

// listReports removes the expired reports and returns the others.
func (registry *workerRegistry) listReports(now time.Time) (reports []*repairpb.WorkerReport) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	maps.DeleteFunc(registry.reportsByInstance, func(_ uint64, report timedReport) bool {
		return now.Sub(report.receivedAt) > workerReportLifetime
	})
	for _, report := range registry.reportsByInstance {
		reports = append(reports, report.WorkerReport)
	}
	return reports
}

// ReportWorker implements repairpb.WorkerServiceServer.
func (service *Service) ReportWorker(
	_ context.Context, report *repairpb.WorkerReport,
) (*repairpb.ReportWorkerResponse, error) {
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if length := len(report.Name) + len(report.Problem); length > maxWorkerTextLength {
		return nil, fmt.Errorf("name and problem have %d bytes, expected at most %d: %w",
			length, maxWorkerTextLength, rpcerror.ErrInvalidArgument)
	}
	best, err := term.workers.recordReport(report, time.Now())
	return &repairpb.ReportWorkerResponse{BestPeerScores: best}, err
}

// ProbeNodes implements repairpb.WorkerServiceServer.
func (service *Service) ProbeNodes(ctx context.Context, request *repairpb.ProbeNodesRequest) (*repairpb.ProbeNodesResponse, error) {
	if count := len(request.Aliases); count > maxProbedNodeCount {
		return nil, fmt.Errorf("aliases has %d elements, expected at most %d: %w", count, maxProbedNodeCount, rpcerror.ErrInvalidArgument)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	view, _ := service.fleet.GetView()
	return &repairpb.ProbeNodesResponse{ReachableAliases: dialback.ListReachable(ctx, dialback.Dial, view, request.Aliases)}, nil
}

// ListWorkers implements repairpb.WorkerServiceServer.
func (service *Service) ListWorkers(
	context.Context, *repairpb.ListWorkersRequest,
) (*repairpb.ListWorkersResponse, error) {
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	reports := term.workers.listReports(time.Now())
	slices.SortFunc(reports, func(left, right *repairpb.WorkerReport) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.InstanceId, right.InstanceId))
	})
	view, _ := service.fleet.GetView()
	isEmergency := term.updateEmergency(view.Settings)
	term.rateMutex.Lock()
	defer term.rateMutex.Unlock()
	return &repairpb.ListWorkersResponse{Workers: reports, BackgroundRate: term.rate.GetStatus(), IsEmergency: isEmergency}, nil
}
