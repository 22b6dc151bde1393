package rebuild

import (
	"errors"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/internal/rpc/workwire"
)

// takeCachedSources returns the jobs that need no read.
func (group *jobGroup) takeCachedSources() (cachedJobs []*job) {
	for _, job := range group.jobs {
		if job.phase != phaseRebuilding && !job.hasTimelyProbe() {
			continue
		}
		job.sources = group.worker.memory.takeCachedSources(job.segment.ID)
		if job.sources != nil {
			job.phase = phaseRebuilding
			cachedJobs = append(cachedJobs, job)
		}
	}
	return cachedJobs
}

// startReads requests all ranges that the phases of jobs need.
func (group *jobGroup) startReads(session *pacedSession, jobs []*job) {
	if len(jobs) == 0 {
		return
	}
	view, _ := group.worker.Fleet.GetView()
	failingRegions := group.worker.getTargetPolicy().failingRegions
	now := time.Now()
	var reads []*transfer.Read
	for _, job := range jobs {
		switch job.phase {
		case phaseCopying:
			for _, output := range job.outputs {
				node := view.Nodes.GetNode(job.slots[output.number].Alias)
				holders := []transfer.Holder{{Node: node, Number: output.number}}
				reads = job.appendReads(reads, job.layout.GetFullRange(), holders, 1)
			}
		case phaseProbing:
			unconfirmedHolders, requiredCount := job.listUnconfirmedHolders(view.Nodes)
			reads = job.appendReads(reads, merkle.StripeRange{Count: 1}, unconfirmedHolders, requiredCount)
		case phaseRebuilding:
			if job.sources == nil {
				job.readStartedAt = now
				reads = job.appendReads(reads, job.layout.GetFullRange(), job.listHolders(view.Nodes, failingRegions), ids.RequiredPieces)
			}
		case phaseEnded:
		}
	}
	session.AddReads(reads...)
}

func (job *job) appendReads(
	reads []*transfer.Read, stripes merkle.StripeRange, holders []transfer.Holder, requiredCount int,
) []*transfer.Read {
	for _, part := range transfer.SplitStripes(stripes) {
		reads = append(reads, &transfer.Read{
			Segment:       &job.segment,
			Stripes:       part,
			PlannedEnd:    stripes.GetEnd(),
			Holders:       holders,
			RequiredCount: requiredCount,
			Traffic:       &job.lease.bytesRead,
			Tag:           job,
		})
	}
	return reads
}

// listHolders returns every online holder. Any may serve, since every range is verified.
func (job *job) listHolders(nodes *fleet.Table, failingRegions []fleet.RegionID) []transfer.Holder {
	// The path of an output has the root of its sibling, which the job must otherwise rebuild and discard.
	var isNeeded [ids.TotalPieces]bool
	for _, output := range job.outputs {
		isNeeded[merkle.GetSibling(output.number)] = true
	}
	holders := make([]transfer.Holder, 0, ids.TotalPieces)
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := job.getHeldSlot(number)
		holder := transfer.Holder{Node: nodes.GetNode(slot.Alias), Number: number, HasNeededRoot: isNeeded[number]}
		switch {
		case holder.Node == nil || !holder.Node.Facts.IsReachable():
			continue
		case slot.Lost || !holder.Node.Facts.IsRetrievable():
			holder.Tier = transfer.TierLastResort
		case !holder.Node.Facts.IsHealthy() || slices.Contains(failingRegions, holder.Node.Region):
			holder.Tier = transfer.TierFallback
		}
		holders = append(holders, holder)
	}
	return holders
}

// listUnconfirmedHolders returns the online holders that are not expected to serve, and how many of
// them the segment needs. Asking them first keeps a failing attempt from reading whole pieces.
func (job *job) listUnconfirmedHolders(nodes *fleet.Table) (holders []transfer.Holder, requiredCount int) {
	requiredCount = ids.RequiredPieces
	for _, holder := range job.listHolders(nodes, nil) {
		if holder.Tier != transfer.TierLastResort {
			requiredCount--
		} else {
			holders = append(holders, holder)
		}
	}
	return holders, max(requiredCount, 0)
}

// handleReads takes the ownership of ended reads, and rebuilds the segments that they complete.
func (group *jobGroup) handleReads(reads []*transfer.Read) {
	var completeJobs []*job
	for _, read := range reads {
		reader := read.Tag.(*job)
		if reader.phase == phaseEnded {
			read.Release() // The job may belong to the delivery.
			continue
		}
		group.recordFailures(reader, read)
		switch {
		case reader.phase == phaseCopying:
			group.handleCopiedRange(reader, read)
		case !read.IsComplete():
			reader.endWithFailure(reader.classifyFailedRead(read))
		case reader.phase == phaseProbing:
			group.handleSuccessfulProbe(reader, read)
		default:
			reader.sources = append(reader.sources, sourceRange{stripes: read.Stripes, pieces: read.Ranges, read: read})
			if len(reader.sources) == reader.getRangeCount() {
				completeJobs = append(completeJobs, reader)
			}
			continue
		}
		read.Release()
	}
	group.rebuildJobs(completeJobs)
}

// recordFailures marks the pieces that are missing or corrupt as lost, and reports suspects. A
// timeout alone marks nothing.
func (group *jobGroup) recordFailures(job *job, read *transfer.Read) {
	for _, failure := range read.Failures {
		holder := failure.Holder
		slot := job.getHeldSlot(holder.Number)
		if slot.Lost {
			continue // It has been accounted for.
		}
		switch failure.Outcome {
		case transfer.OutcomeMissing, transfer.OutcomeCorrupt:
			job.isFoundLost[holder.Number] = true
			job.slots[holder.Number].Lost = job.slots[holder.Number].Alias == slot.Alias
			job.losses = append(job.losses, foundLoss{
				slot:        workwire.Slot{Number: holder.Number, Alias: slot.Alias, Generation: slot.Generation},
				firstStripe: uint32(read.Stripes.First),
			})
		case transfer.OutcomeRejected, transfer.OutcomeUnanswered:
		default:
			continue
		}
		group.worker.ReportSuspect(holder.Node.Alias, ids.PieceID{Segment: job.segment.ID, Number: holder.Number})
	}
}

// classifyFailedRead returns resultUnanswered, and sets unansweredNode, if a holder that was expected to answer did not.
func (job *job) classifyFailedRead(read *transfer.Read) jobResult {
	for _, failure := range read.Failures {
		if isUnanswered(failure.Outcome, failure.Err) && failure.Holder.Tier != transfer.TierLastResort {
			job.unansweredNode = failure.Holder.Node.Alias
			return resultUnanswered
		}
	}
	return resultTooFewSources
}

func isUnanswered(outcome transfer.Outcome, err error) bool {
	if outcome == transfer.OutcomeLocal {
		return !errors.Is(err, transfer.ErrNodeOffline)
	}
	return outcome == transfer.OutcomeUnanswered
}
