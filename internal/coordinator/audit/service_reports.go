package audit

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// sequenceRetention is the time for which the sequence number of a stopped reporter is kept.
const sequenceRetention = time.Hour

// reporterProcess identifies one run of a gateway or a worker.
type reporterProcess struct {
	reporter    servicescore.Reporter
	incarnation uint64
}

type lastReport struct {
	sequence   uint64
	receivedAt clustertime.Time
}

// ReportService implements auditpb.ServiceReportsServer.
func (service *Service) ReportService(
	ctx context.Context, request *auditpb.ReportServiceRequest,
) (*auditpb.ReportServiceResponse, error) {
	current, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	view, _ := service.config.Control.GetView()
	policy := servicescore.NewPolicy(view.Settings)
	response := &auditpb.ReportServiceResponse{
		IntervalNanos:         int64(policy.GetReportInterval()),
		ResponseTimeoutNanos:  int64(policy.ResponseTimeout),
		MinimumBytesPerSecond: policy.MinimumBytesPerSecond,
	}
	caller := peerauth.GetPeer(ctx)
	if caller.Role == pki.RoleCoordinator {
		response.Challenges = service.exchangeCrossChecks(ctx, current, policy, request.ChallengeResults)
		return response, nil
	}
	reporter := newWorkerReporter(caller.Name)
	if caller.Role == pki.RoleGateway {
		reporter.Role = servicescore.RoleGateway
	}
	current.mutex.Lock()
	current.recordServiceReport(policy, view.Nodes, reporter, request, service.getTime(current))
	response.IsIsolated = current.scores.IsIsolated(reporter)
	current.mutex.Unlock()
	if recordTraffic := service.config.RecordTraffic; recordTraffic != nil {
		if err := recordTraffic(ctx, extractTraffic(request)); err != nil {
			return nil, err
		}
	}
	if !settings.AuditPaused.Get(view.Settings) {
		response.Challenges = service.drawPieceChallenges(ctx, current, policy, reporter)
	}
	return response, nil
}

func extractTraffic(request *auditpb.ReportServiceRequest) *ledgerpb.RecordTraffic {
	traffic := &ledgerpb.RecordTraffic{
		ReporterIncarnation: request.Incarnation,
		Sequence:            request.Sequence,
		Downloads:           request.Downloads,
		RepairReads:         &ledgerpb.ByteCounts{},
	}
	for _, sums := range request.Nodes {
		traffic.RepairReads.AppendCount(uint64(sums.Alias), sums.OtherBytes)
	}
	return traffic
}

// recordServiceReport ignores a report that this term has already recorded. It requires current.mutex.
func (current *term) recordServiceReport(
	policy *servicescore.Policy, nodes *fleet.Table, reporter servicescore.Reporter,
	request *auditpb.ReportServiceRequest, now clustertime.Time,
) {
	current.scores.RecordReport(reporter, now)
	process := reporterProcess{reporter, request.Incarnation}
	if request.Sequence <= current.lastReports[process].sequence {
		return
	}
	current.lastReports[process] = lastReport{request.Sequence, now}
	if request.IsCongested {
		current.scores.RecordCongestion(policy, reporter, now)
	}
	for _, sums := range request.Nodes {
		node := nodes.GetNode(ids.NodeAlias(sums.Alias))
		if node == nil {
			continue
		}
		current.scores.RecordLoad(policy, reporter.Role, node, sums.CustomerBytes+sums.OtherBytes, now)
		if reporter.Role == servicescore.RoleWorker {
			current.scores.RecordBackgroundLoad(policy, node, sums.BackgroundBytes, now)
			current.scores.RecordUrgentLoad(policy, node, sums.UrgentBytes, now)
		}
		current.scores.RecordReads(policy, reporter, node, servicescore.Reads{
			ServedCount: sums.ServedCount, UnservedCount: sums.UnservedCount + sums.BusyCount,
			ServedBytes: sums.ServedBytes, UnservedBytes: sums.UnservedBytes,
			RefusedCount: sums.RefusedCount, RefusedBytes: sums.RefusedBytes,
			BackgroundCount: sums.UnservedBackgroundCount, BackgroundBytes: sums.UnservedBackgroundBytes,
		}, now)
		servedReadsTotal.Add(float64(sums.ServedCount))
		unservedReadsTotal.Add(float64(sums.UnservedCount))
		busyReadsTotal.Add(float64(sums.BusyCount))
	}
	for _, result := range request.ChallengeResults {
		node := nodes.GetNode(ids.NodeAlias(result.Alias))
		if node == nil {
			continue
		}
		current.scores.RecordChallenge(policy, reporter, node, decodeChallengeResult(result), now)
		pieceChallengeBytesTotal.Add(float64(result.VerifiedBytes))
	}
}
