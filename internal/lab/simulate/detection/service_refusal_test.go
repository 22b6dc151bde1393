package detection

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/servicescore"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// With a wrong order key or clock every read is refused, and with faulty memory a random part.
func TestRefusalsThatTheGatewaysCauseMakeNoNodeUnserving(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for _, refusedFraction := range []float64{1, 0.25} {
		for _, readsPerStep := range []int{0, 1, 20} {
			nodes := newTestServiceFleet()
			deliverHonestly := nodes.deliver
			nodes.deliver = func(alias ids.NodeAlias, reporter servicescore.Reporter, byteCount uint64) delivery {
				if reporter.Role == servicescore.RoleGateway && random.Float64() < refusedFraction {
					return delivery{isRefused: true}
				}
				return deliverHonestly(alias, reporter, byteCount)
			}
			nodes.runFor(2*time.Hour, readsPerStep)
			faults := nodes.tracker.ListReporterFaults(nodes.policy)
			if nodes.unservingCount > 0 || refusedFraction == 1 && len(faults) != 2 {
				t.Errorf("with %v of %d reads per step refused, %d nodes became unserving, expected 0; faults are %v",
					refusedFraction, readsPerStep, nodes.unservingCount, faults)
			}
		}
	}
}
