package schedule

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// maxReportedLoad exceeds the cores of any fleet, and keeps every sum and product of reports finite.
const maxReportedLoad = 1e9

var backgroundRateGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "nimbara_repair_background_rate_cores",
	Help: "On the control leader, the estimated load of the nodes that repair may cause unless it is urgent, or 0 for no limit.",
})

func validateLoads(loads ...float64) error {
	for _, load := range loads {
		if !(load >= 0 && load <= maxReportedLoad) {
			return fmt.Errorf("a reported load is %v, expected 0 to %v: %w", load, maxReportedLoad, rpcerror.ErrInvalidArgument)
		}
	}
	return nil
}

// ReportCustomerLoad implements repairpb.CustomerLoadServiceServer.
func (service *Service) ReportCustomerLoad(
	_ context.Context, report *repairpb.CustomerLoadReport,
) (*repairpb.CustomerLoadResponse, error) {
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if err := validateLoads(report.NodeSeconds, report.LatencyHeadroom); err != nil {
		return nil, err
	}
	term.rateMutex.Lock()
	defer term.rateMutex.Unlock()
	return term.rate.AddCustomerReport(report, time.Now()), nil
}

// ReportRepairLoad implements repairpb.RepairLoadServiceServer.
func (service *Service) ReportRepairLoad(
	_ context.Context, report *repairpb.RepairLoadReport,
) (*repairpb.RepairLoadResponse, error) {
	term, err := service.getTerm()
	if err != nil {
		return nil, err
	}
	if err := validateLoads(report.BackgroundLoad, report.UrgentLoad, report.Rate); err != nil {
		return nil, err
	}
	view, _ := service.fleet.GetView()
	excessBytes := term.addBacklog(ranking.WorkerID(report.WorkerId), report.Backlog, view.Settings)
	term.rateMutex.Lock()
	defer term.rateMutex.Unlock()
	response := term.rate.AddWorkerReport(report, time.Now())
	response.ExcessBytes = uint64(excessBytes)
	backgroundRateGauge.Set(float64(term.rate.GetRate()))
	return response, nil
}

func (term *term) hasCustomers() bool {
	term.rateMutex.Lock()
	defer term.rateMutex.Unlock()
	return term.rate.hasCustomers(time.Now())
}
