package gateway

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// A refusal costs as much as a HEAD, of which one core completes about 5,000 a second. A client repeats it at once.
func TestRefusalsLeaveHalfOfTheProcessorsToAdmittedRequests(t *testing.T) {
	const connectionCount, maxRefusalsPerSecond = 6000, 2500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		filter := &requestFilter{idleConnections: newIdleConnections()}
		startedAt := time.Now()
		var refusals sync.WaitGroup
		for range connectionCount {
			exchange := &fasthttp.RequestCtx{}
			exchange.Init2(&clientConnection{}, nil, false)
			refusals.Go((&request{filter: filter, http: exchange, startedAt: startedAt}).delayRefusal)
		}
		refusals.Wait()
		bug := testcheck.KnownBug{Name: "gateway-refusals", ExpectedError: errors.New("the refusals take over half of the core")}
		testcheck.ExpectFailure(t, bug, func() error {
			if rate := connectionCount / time.Since(startedAt).Seconds(); rate > maxRefusalsPerSecond {
				return fmt.Errorf("%.0f a second, expected at most %d: %w", rate, maxRefusalsPerSecond, bug.ExpectedError)
			}
			return nil
		})
	})
}
