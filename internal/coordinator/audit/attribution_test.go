package audit

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestOnlyTheSecondTimeoutContainsANodeThatSendsToRepair(t *testing.T) {
	for name, backgroundBytes := range map[string]uint64{"idle": 0, "sending": 100_000} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 50)
			// The served read is no load, and replaces the piece challenges, during which the node would be sending too.
			reads := &auditpb.NodeReads{Alias: uint32(subject), ServedCount: 1, ServedBytes: 128 << 10, BackgroundBytes: backgroundBytes}
			worker := &testWorker{name: "worker", reads: []*auditpb.NodeReads{reads}}
			h.runWorkers(time.Minute, h.requireEveryNodeEligible, worker)
			h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
			for turnCount := 0; !h.hasPending() && turnCount < 100; turnCount++ {
				h.runWorkers(5*time.Second, func() {}, worker)
			}
			if actual := h.getFacts(subject).HasAny(fleet.Contained); actual != (backgroundBytes == 0) {
				t.Errorf("contained is %t after one timeout, expected %t", actual, !actual)
			}
			h.runWorkers(40*time.Second, func() {}, worker)
			if facts := h.getFacts(subject); !facts.HasAny(fleet.Contained) {
				t.Errorf("facts are %b after the retry, expected a contained node", facts)
			}
		})
	}
}
