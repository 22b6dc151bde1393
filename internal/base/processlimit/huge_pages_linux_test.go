package processlimit

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"slices"
	"strconv"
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

func getPeakResidentBytes(t *testing.T) int {
	var usage unix.Rusage
	testcheck.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return int(usage.Maxrss) << 10
}

// The later rounds reuse the address range of the first, which make would clear.
func TestUntouchedAllocationIsNotResident(t *testing.T) {
	const size = 1 << 30
	previousBytes := getPeakResidentBytes(t)
	for range 3 {
		runtime.KeepAlive(allocateUntouched(size))
		runtime.GC()
	}
	if growth := getPeakResidentBytes(t) - previousBytes; growth > size/4 {
		t.Errorf("the peak resident size grew by %d bytes, expected at most %d", growth, size/4)
	}
}

func TestDataLimitFailsTheRequestWithoutACrash(t *testing.T) {
	const childVariable = "NIMBARA_TEST_DATA_LIMIT"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%.500s", child, err, output)
		}
		return
	}
	content, err := os.ReadFile("/proc/self/statm")
	testcheck.RequireNoError(t, err)
	dataPageCount, err := strconv.Atoi(strings.Fields(string(content))[5])
	testcheck.RequireNoError(t, err)
	limit := uint64(dataPageCount*os.Getpagesize() + 256<<20)
	testcheck.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}))
	if err := RequestHugePages(); !errors.Is(err, unix.ENOMEM) {
		t.Errorf("RequestHugePages returned %v, expected %v", err, unix.ENOMEM)
	}
}
