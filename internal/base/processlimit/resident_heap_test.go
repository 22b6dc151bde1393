package processlimit

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func TestHeapBecomesResidentUnlessTheEnvironmentTunesTheCollector(t *testing.T) {
	const limit = 128 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	defer debug.SetGCPercent(debug.SetGCPercent(defaultGCPercent))
	for _, variable := range []string{"GOGC", "GOMEMLIMIT", ""} {
		t.Setenv("GOGC", "")
		t.Setenv("GOMEMLIMIT", "")
		if variable != "" {
			t.Setenv(variable, "100")
		}
		debug.FreeOSMemory()
		MakeHeapResident(t.Context(), limit)
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		metrics.Read(samples)
		retainedSize := samples[0].Value.Uint64() - samples[1].Value.Uint64()
		percent := debug.SetGCPercent(defaultGCPercent)
		if isExpected := variable == ""; (percent == -1) != isExpected || (retainedSize >= limit/2) != isExpected {
			t.Errorf("with variable %q, GOGC is %d and the runtime retains %d of %d bytes", variable, percent, retainedSize, limit)
		}
	}
}
