package processlimit

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// readMappingFlags returns the kernel's flags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	t.Helper()
	content, err := os.ReadFile("/proc/self/smaps")
	testcheck.RequireNoError(t, err)
	containsAddress := false
	for line := range strings.Lines(string(content)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		}
		if flags, found := strings.CutPrefix(line, "VmFlags:"); found && containsAddress {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestLaterAllocationsAreEligibleForHugePages(t *testing.T) {
	err := RequestHugePages()
	if errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no transparent huge pages")
	}
	testcheck.RequireNoError(t, err)
	allocation := make([]byte, 256<<20)
	flags := readMappingFlags(t, reflect.ValueOf(&allocation[len(allocation)-1]).Pointer())
	if !slices.Contains(flags, "hg") {
		t.Errorf("a new allocation has the flags %v, expected hg among them", flags)
	}
}

func countPageFaults(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return int64(usage.Minflt) //nolint:unconvert // The field has 32 bits on some architectures.
}

// The later rounds reuse the address range of the first, which make would clear.
func TestUntouchedAllocationCausesNoPageFaults(t *testing.T) {
	const size, hugePageSize = 1 << 30, 2 << 20
	var faultCounts []int64
	for range 5 {
		runtime.GC()
		previousCount := countPageFaults(t)
		runtime.KeepAlive(allocateUntouched(size))
		faultCounts = append(faultCounts, countPageFaults(t)-previousCount)
	}
	if slices.Min(faultCounts[1:]) >= size/hugePageSize {
		t.Errorf("allocations caused %v page faults, expected fewer than %d", faultCounts, size/hugePageSize)
	}
}
