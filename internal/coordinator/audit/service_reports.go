package audit

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// sequenceRetention is the time for which the sequence number of a stopped reporter is kept.
const sequenceRetention = time.Hour

// reporterID identifies one run of a gateway or a worker.
type reporterID struct {
	witness     servicescore.Witness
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
	caller := peerauth.GetPeer(ctx)
	witness := newWorkerWitness(caller.Name)
	if caller.Role == pki.RoleGateway {
		witness.Role = servicescore.RoleGateway
	}
	view, _ := service.config.Control.GetView()
	policy := servicescore.NewPolicy(view.Settings)
	response := &auditpb.ReportServiceResponse{IntervalNanos: int64(policy.GetReportInterval())}
	current.mutex.Lock()
	current.recordServiceReport(policy, view.Nodes, witness, request, service.getTime(current))
	response.IsIsolated = current.scores.IsIsolated(witness)
	current.mutex.Unlock()
	if recordTraffic := service.config.RecordTraffic; recordTraffic != nil {
		if err := recordTraffic(ctx, extractTraffic(request)); err != nil {
			return nil, err
		}
	}
	if !settings.AuditPaused.Get(view.Settings) {
		response.Challenges = service.drawPieceChallenges(ctx, current, policy, witness)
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
	policy *servicescore.Policy, nodes *fleet.Table, witness servicescore.Witness,
	request *auditpb.ReportServiceRequest, now clustertime.Time,
) {
	current.scores.RecordReport(witness, now)
	reporter := reporterID{witness, request.Incarnation}
	if request.Sequence <= current.lastReports[reporter].sequence {
		return
	}
	current.lastReports[reporter] = lastReport{request.Sequence, now}
	for _, sums := range request.Nodes {
		node := nodes.GetNode(ids.NodeAlias(sums.Alias))
		if node == nil {
			continue
		}
		current.scores.RecordLoad(policy, witness.Role, node, sums.CustomerBytes+sums.OtherBytes, now)
		current.scores.RecordReads(policy, witness, node, servicescore.Reads{
			ServedCount: sums.ServedCount, UnservedCount: sums.UnservedCount + sums.BusyCount,
			ServedBytes: sums.ServedBytes, UnservedBytes: sums.UnservedBytes,
			RefusedCount: sums.RefusedCount, RefusedBytes: sums.RefusedBytes,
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
		current.scores.RecordChallenge(policy, witness, node, servicescore.ChallengeResult{
			IsRouteCheck:   result.IsRouteCheck,
			RequestedBytes: result.RequestedBytes,
			VerifiedBytes:  result.VerifiedBytes,
			IsRefused:      result.IsRefused,
		}, now)
		pieceChallengeBytesTotal.Add(float64(result.VerifiedBytes))
	}
}

// closeInterval updates the service scores and judges exits, if service.interval has passed.
// The next interval derives a verdict again that was not replicated.
func (service *Service) closeInterval(ctx context.Context, current *term) error {
	view, _ := service.config.Control.GetView()
	changes, isClosed := current.closeServiceInterval(view, service.getTime(current))
	if !isClosed || service.group.GetFeatureVersion() < feature.Version2 {
		return nil
	}
	return errors.Join(service.updateService(ctx, view, changes), service.judgeExits(ctx, current))
}

func (service *Service) updateService(ctx context.Context, view fleet.View, changes servicescore.Changes) error {
	if !service.AllowsDisqualification() {
		changes.Unserving = nil
	}
	if len(changes.Unserving)+len(changes.Serving) == 0 {
		return nil
	}
	command := &auditpb.UpdateService{}
	for _, alias := range changes.Unserving {
		command.Unserving = append(command.Unserving, uint32(alias))
		service.config.Logger.Warn("node leaves too many reads unserved", "node", view.Nodes.GetNode(alias).ID)
	}
	for _, alias := range changes.Serving {
		command.Serving = append(command.Serving, uint32(alias))
		service.config.Logger.Info("node serves reads again", "node", view.Nodes.GetNode(alias).ID)
	}
	return service.proposer.UpdateService(ctx, command)
}

func (current *term) closeServiceInterval(
	view fleet.View, now clustertime.Time,
) (changes servicescore.Changes, isClosed bool) {
	policy := servicescore.NewPolicy(view.Settings)
	usage := current.usage.Load()
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if len(usage.weights) == 0 || now.Sub(current.intervalStartedAt) < policy.Interval {
		return servicescore.Changes{}, false
	}
	current.intervalStartedAt = now
	maps.DeleteFunc(current.lastReports, func(_ reporterID, report lastReport) bool {
		return now.Sub(report.receivedAt) > sequenceRetention
	})
	members := servicescore.Fleet{Nodes: view.Nodes, GetPieceCount: usage.getPieceCount}
	return current.scores.CloseInterval(policy, members, now), true
}
