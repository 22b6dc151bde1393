package rebuild

import "github.com/nimbara/nimbara/internal/model/ranking"

// promotePredictedJobs treats the cheap repairs of a batch as urgent if an outage in progress is about to make them so.
// They then end before its last node is marked offline. It promotes none if they exceed ranking.MaxPredictedRepairs, which
// bounds the calls that a wrong prediction exempts from the background rate.
func promotePredictedJobs(jobs []*job) {
	var predictedJobs []*job
	for _, job := range jobs {
		if job.plan.IsUrgencyPredicted && job.plan.CountTransfers()*job.layout.PieceLength <= ranking.MaxCheapRepairBytes {
			predictedJobs = append(predictedJobs, job)
		}
	}
	if len(predictedJobs) > ranking.MaxPredictedRepairs {
		return
	}
	for _, job := range predictedJobs {
		job.class = classUrgent
	}
}
