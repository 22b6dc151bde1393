package processlimit

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestDefaultPacingResumesAfterTheDelayedCollection(t *testing.T) {
	t.Setenv("GOGC", "")
	readGCPercent := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	runtime.GC()
	DelayNextCollection()
	if actual := readGCPercent(); actual != startupGCPercent {
		t.Fatalf("the GC percent is %d, expected %d", actual, startupGCPercent)
	}
	runtime.GC()
	testcheck.WaitUntil(t, "the GC percent is the default", func() bool { return readGCPercent() == defaultGCPercent })
}
