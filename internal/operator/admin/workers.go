package admin

import (
	"context"

	"github.com/nimbara/nimbara/proto/repairpb"
)

// WorkerStatus is the last report of one running worker.
type WorkerStatus struct {
	Name string `json:"name"`
	// WorkShare is the part of its capacity that it uses: 0 while it is suspended, 1 normally.
	WorkShare float64 `json:"work_share"`
	// ReachableFraction is the part of the online nodes that answers it.
	ReachableFraction float64 `json:"reachable_fraction"`
	// Bottleneck has the values of RepairStatus.Bottleneck.
	Bottleneck string `json:"bottleneck"`
}

// fetchWorkers returns nil after an error. Another alert reports an unavailable control leader.
func (client *Client) fetchWorkers(ctx context.Context) *repairpb.ListWorkersResponse {
	response, _ := callControl(ctx, client, repairpb.NewWorkerServiceClient,
		repairpb.WorkerServiceClient.ListWorkers, &repairpb.ListWorkersRequest{})
	return response
}

func (status *Status) addWorkers(reports []*repairpb.WorkerReport) {
	status.Workers = []WorkerStatus{}
	workerCounts := map[repairpb.Bottleneck]int{}
	mostFrequent := repairpb.Bottleneck_BOTTLENECK_NONE
	for _, report := range reports {
		status.Workers = append(status.Workers, WorkerStatus{
			Name:              report.Name,
			WorkShare:         report.WorkShare,
			ReachableFraction: report.Scores.GetReachableFraction(),
			Bottleneck:        report.Bottleneck.GetLabel(),
		})
		if report.WorkShare == 0 {
			status.addAlert("worker_suspended",
				"worker %s takes no repair work, because %s", report.Name, report.Problem)
		}
		if report.SpoolProblem != "" {
			status.addAlert("worker_spool_failing",
				"worker %s may discard rebuilt pieces that wait for slow nodes: %s", report.Name, report.SpoolProblem)
		}
		if report.UnreachableShardCount > 0 {
			status.addAlert("worker_shards_unreachable",
				"worker %s gets no repair work from %d shards, whose leaders do not answer it", report.Name, report.UnreachableShardCount)
		}
		if report.Bottleneck != repairpb.Bottleneck_BOTTLENECK_NONE {
			workerCounts[report.Bottleneck]++
		}
		if workerCounts[report.Bottleneck] > workerCounts[mostFrequent] {
			mostFrequent = report.Bottleneck
		}
	}
	if status.Repair != nil {
		status.Repair.Bottleneck = mostFrequent.GetLabel()
	}
}
