package detection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// sharedLine divides its rate equally between the running challenges of the nodes up to lastAlias.
type sharedLine struct {
	lastAlias      ids.NodeAlias
	bytesPerSecond float64
	transfers      map[lineTransferKey]*lineTransfer
}

type lineTransferKey struct {
	alias   ids.NodeAlias
	witness servicescore.Witness
}

type lineTransfer struct {
	sentBytes float64
	duration  time.Duration
}

// runStep replaces the modelled results of the line's challenges, which cannot depend on later ones.
func (line *sharedLine) runStep(model *serviceFleet) {
	model.runStep()
	running := map[lineTransferKey]*runningChallenge{}
	for _, witness := range model.witnesses {
		for index := range witness.challenges {
			challenge := &witness.challenges[index]
			isUnfinished := challenge.endsAt > model.now && challenge.result.RequestedBytes > rangeBytes
			if challenge.alias <= line.lastAlias && isUnfinished {
				running[lineTransferKey{challenge.alias, witness.Witness}] = challenge
			}
		}
	}
	for key, challenge := range running {
		if line.transfers[key] == nil {
			line.transfers[key] = &lineTransfer{}
		}
		transfer, result := line.transfers[key], &challenge.result
		transfer.sentBytes += line.bytesPerSecond * model.getStep().Seconds() / float64(len(running))
		transfer.duration += model.getStep()
		result.VerifiedBytes = uint64(transfer.sentBytes) / rangeBytes * rangeBytes
		if uint64(transfer.sentBytes) >= result.RequestedBytes {
			result.VerifiedBytes = result.RequestedBytes
		}
		timeout := model.policy.ResponseTimeout + model.policy.GetTransferTime(result.VerifiedBytes+rangeBytes)
		challenge.endsAt = model.now.Add(time.Hour)
		if result.VerifiedBytes == result.RequestedBytes || transfer.duration >= timeout {
			challenge.endsAt = model.now
			delete(line.transfers, key)
		}
	}
}

// The line serves one challenge at a time above service.minimum_rate. Its outage gives all its nodes a score.
func TestChallengesOfNodesThatShareALineDoNotMakeThemUnserving(t *testing.T) {
	const lineNodeCount, trialCount = 3, 50
	for _, bytesPerSecond := range []float64{106_000, 150_000, 250_000} {
		failedTrialCount := 0
		for trial := range uint64(trialCount) {
			nodes := newServiceFleet(rand.New(rand.NewPCG(trial, 2)), settings.Values{}, 4*serviceRegionCount)
			nodes.runFor(time.Minute, 0)
			endOutage := nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Witness, _ uint64) bool {
				return alias <= lineNodeCount
			})
			nodes.runFor(25*time.Second, 5)
			endOutage()
			line := sharedLine{lineNodeCount, bytesPerSecond, map[lineTransferKey]*lineTransfer{}}
			for range time.Hour / nodes.getStep() {
				line.runStep(nodes)
			}
			if nodes.unservingCount > 0 {
				failedTrialCount++
			}
		}
		if failedTrialCount > 0 {
			t.Errorf("nodes on a line of %.0f B/s became unserving in %d of %d trials, expected 0", bytesPerSecond, failedTrialCount, trialCount)
		}
	}
}

// The workers' reads of the node time out, while they receive backgroundBytesPerSecond of repair's responses.
func TestBackgroundReadsMayYieldButNotStall(t *testing.T) {
	const subject = 1
	for name, test := range map[string]struct {
		backgroundBytesPerSecond float64
		servesRanges, isServing  bool
	}{
		"yields":                   {8000, true, true},
		"trickles":                 {2000, true, false},
		"stalls challenged ranges": {8000, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newTestServiceFleet()
			nodes.stallReads(func(alias ids.NodeAlias, _ servicescore.Witness, byteCount uint64) bool {
				return alias == subject && byteCount > shareBytes && !test.servesRanges
			})
			for index := range 6 * time.Minute / nodes.getStep() {
				nodes.runStep()
				node := nodes.members.Nodes.GetNode(subject)
				worker := servicescore.Witness{Role: servicescore.RoleWorker, Name: []string{"first", "second"}[index%2]}
				byteCount := uint64(test.backgroundBytesPerSecond * nodes.getStep().Seconds())
				nodes.tracker.RecordBackgroundLoad(nodes.policy, node, byteCount, nodes.now)
				nodes.tracker.RecordReads(nodes.policy, worker, node, servicescore.NewSingleRead(rangeBytes, false), nodes.now)
			}
			nodes.requireUnserving(t, func(node *fleet.Node) bool { return node.Alias == subject && !test.isServing })
		})
	}
}
