// Package coordinatormetrics exports the state of a coordinator to Prometheus.
//
// Only a group's leader exports the state of that group, and it does so at scrape
// time, so a former leader leaves no outdated series behind. A part that cannot be
// read is omitted rather than reported as 0.
package coordinatormetrics

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/gcpb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// collectTimeout is below the default scrape timeout of Prometheus, so that a group
// without a quorum does not hide the other metrics.
const collectTimeout = 3 * time.Second

// Collector is a prometheus.Collector. Its functions are local calls that fail unless
// this coordinator leads the group.
type Collector struct {
	GetReplicationStatus func() replication.Status
	Fleet                fleet.Source
	GetShardReport       func(context.Context, *repairpb.GetShardReportRequest) (*repairpb.ShardReport, error)
	ListNodes            func(context.Context) (*adminpb.ListNodesResponse, error)
	ListUnlistedNodes    func() []ids.NodeAlias
	GetLastBackupTime    func() clustertime.Time
	IsBackupContinuous   func() bool
	GetGarbageStatus     func(context.Context, *gcpb.GetStatusRequest) (*gcpb.Status, error)
}

// Describe describes nothing, because the set of metrics changes with leadership.
func (*Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (collector *Collector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	output := sink(metrics)
	status := collector.GetReplicationStatus()
	collectReplication(output, status)
	var groups sync.WaitGroup
	for _, group := range status.Groups {
		switch {
		case group.State != replication.ReplicaLeader:
		case group.ID == ids.ControlGroup:
			groups.Go(func() { collector.collectControl(ctx, output) })
		default:
			groups.Go(func() { collector.collectShard(ctx, output, group.ID.Shard()) })
		}
	}
	groups.Wait()
}

type sink chan<- prometheus.Metric

func (output sink) addGauge(description *prometheus.Desc, value float64, labels ...string) {
	output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func (output sink) addCounter(description *prometheus.Desc, value uint64, labels ...string) {
	output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
}

func (output sink) addFlag(description *prometheus.Desc, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	output.addGauge(description, value, labels...)
}

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, labels, nil)
}
