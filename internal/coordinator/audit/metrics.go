package audit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/proto/auditpb"
)

var (
	attemptsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nimbara_audit_attempts_total", Help: "Attempts at audit challenges by outcome.",
	}, []string{"outcome"})
	serviceReadsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nimbara_audit_service_reads_total", Help: "First attempts at reads that gateways and workers reported.",
	}, []string{"result"})
	servedReadsTotal   = serviceReadsTotal.WithLabelValues("served")
	unservedReadsTotal = serviceReadsTotal.WithLabelValues("unserved")
	busyReadsTotal     = serviceReadsTotal.WithLabelValues("busy")

	pieceChallengeBytesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_audit_piece_challenge_bytes_total", Help: "Verified bytes of piece challenges.",
	})
)

// The gauges are 0 on a coordinator that does not lead the control group.
var (
	breakerGauge = newGauge("nimbara_audit_brake_engaged",
		"1 while over half of the challenged nodes fail or cannot be reached.")
	workersAbsentGauge = newGauge("nimbara_audit_workers_absent",
		"1 while no worker asks for challenges.")
	unreachableRegionsGauge = newGauge("nimbara_audit_silent_regions",
		"Regions in which over half of the online nodes are contained.")
	unroutedNodesGauge = newGauge("nimbara_audit_unrouted_nodes",
		"Nodes that answer the audits of a coordinator and not those of the workers.")
	pendingChallengesGauge = newGauge("nimbara_audit_owed_challenges",
		"Pending challenges.")
	unservingNodesGauge = newGauge("nimbara_audit_unserving_nodes",
		"Online nodes that leave too many reads unserved.")
	massUnservingGauge = newGauge("nimbara_audit_mass_unserving",
		"1 while at least 5 nodes, and 1% of all, are unserving.")
	faultyReportersGauge = newGauge("nimbara_audit_faulty_witnesses",
		"Gateways and workers that fail to read from most nodes, or from a region that their peers reach.")
	massVerdictGauge = newGauge("nimbara_audit_mass_verdict",
		"1 while at least 5 nodes, and 1% of all, were suspended or disqualified in the last hour.")
	coverageLowGauge = newGauge("nimbara_audit_coverage_low",
		"1 while over 5% of the online nodes with pieces have not passed a challenge recently.")
)

func newGauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

func setFlag(gauge prometheus.Gauge, isSet bool) {
	if isSet {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}

func publishStatus(status *auditpb.AuditStatus) {
	setFlag(breakerGauge, status.BreakerOpen)
	setFlag(workersAbsentGauge, status.WorkersAbsent)
	setFlag(massUnservingGauge, status.MassUnserving)
	setFlag(massVerdictGauge, status.MassVerdict)
	setFlag(coverageLowGauge, status.CoverageLow)
	unreachableRegionsGauge.Set(float64(status.UnreachableRegions))
	unroutedNodesGauge.Set(float64(status.UnroutedNodes))
	pendingChallengesGauge.Set(float64(status.OwedChallenges))
	unservingNodesGauge.Set(float64(status.UnservingNodes))
	faultyReportersGauge.Set(float64(status.FaultyWitnesses))
}
