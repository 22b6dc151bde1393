package storagenode

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// statusMetrics is a prometheus.Collector of constant metrics.
type statusMetrics []prometheus.Metric

func (metrics *statusMetrics) Describe(chan<- *prometheus.Desc) {}

func (metrics *statusMetrics) Collect(output chan<- prometheus.Metric) {
	for _, metric := range *metrics {
		output <- metric
	}
}

func (metrics *statusMetrics) addMetric(
	valueType prometheus.ValueType, name, help string, value float64, labels prometheus.Labels,
) {
	description := prometheus.NewDesc("nimbara_node_"+name, help, nil, labels)
	*metrics = append(*metrics, prometheus.MustNewConstMetric(description, valueType, value))
}

func (metrics *statusMetrics) addGauge(name, help string, value int64) {
	metrics.addMetric(prometheus.GaugeValue, name, help, float64(value), nil)
}

func (metrics *statusMetrics) addFlag(name, help string, isSet bool, labels prometheus.Labels) {
	value := 0.0
	if isSet {
		value = 1
	}
	metrics.addMetric(prometheus.GaugeValue, name, help, value, labels)
}

// newMetricsHandler omits the coordinators' figures if status lacks them.
func newMetricsHandler(status Status) http.Handler {
	var metrics statusMetrics
	metrics.addGauge("allocation_bytes", "Disk space that the node may use.", status.AllocationBytes)
	metrics.addFlag("heartbeat_failing", "Whether the last heartbeat failed.", status.HeartbeatProblem != "", nil)
	metrics.addFlag("disk_failing", "Whether the disk fails reads or writes.", status.DiskProblem != "", nil)
	if space := status.Space; space != nil {
		metrics.addGauge("used_bytes", "Size of the store's files.", space.DiskBytes)
		metrics.addGauge("free_bytes", "Space for new pieces, within the allocation and the disk.", space.FreeBytes)
		metrics.addGauge("trash_bytes", "Size of the deleted pieces that the node still keeps.", space.TrashBytes)
		metrics.addGauge("pieces", "Stored pieces, without the trash.", space.PieceCount-space.TrashCount)
	}
	if network := status.NetworkStatus; network != nil {
		metrics.addNetworkMetrics(network)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(&metrics)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func (metrics *statusMetrics) addNetworkMetrics(network *NetworkStatus) {
	for _, state := range fleet.States {
		metrics.addFlag("state", "1 for the state that the coordinators have recorded.",
			network.State == string(state), prometheus.Labels{"state": string(state)})
	}
	metrics.addFlag("vetted", "Whether the node is vetted.", network.Vetted, nil)
	metrics.addFlag("serving", "Whether the node serves enough of its reads.", network.Serving, nil)
	metrics.addGauge("paid_bytes", "Size of the pieces whose storage is paid.", int64(network.PaidBytes))
	metrics.addGauge("pending_audits", "Audits that the node has yet to answer.", int64(len(network.OwedAudits)))
	for result, count := range map[string]uint64{"passed": network.AuditsPassed, "failed": network.AuditsFailed} {
		metrics.addMetric(prometheus.CounterValue, "audits_total", "Audits by result.",
			float64(count), prometheus.Labels{"result": result})
	}
}
