package adminaction

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

func TestChangeWithManyCallsTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 100
		proposal := Proposal{ApplySteps: func(ctx context.Context, reportProgress func()) (Output, error) {
			for index := 0; index < stepCount && poll.SleepFor(ctx, time.Second) == nil; index++ {
				reportProgress()
			}
			<-ctx.Done()
			return Output{}, ctx.Err()
		}}
		startedAt := time.Now()
		_, err := applyWithIdleTimeout(t.Context(), proposal, defaultTimeout)
		if elapsed, expected := time.Since(startedAt), stepCount*time.Second+defaultTimeout; err == nil || elapsed != expected {
			t.Errorf("the change returned %v after %s, expected an error after %s", err, elapsed, expected)
		}
	})
}
