package processlimit

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxHugeHeapSize covers the heap of a coordinator with 20,000 nodes.
const maxHugeHeapSize = 8 << 30

// RequestHugePages asks the kernel to back the future heap with transparent huge pages,
// which most distributions provide only on request. It advises an untouched allocation and
// frees it, so the heap grows into that address range. Call it when the process starts.
// journal/coordinator-cost.md has the gain.
func RequestHugePages() error {
	availableSize, err := GetAvailableMemory()
	if err != nil {
		return err
	}
	defer debug.FreeOSMemory()
	size := min(availableSize/4, maxHugeHeapSize)
	// The factor leaves address space for the mappings outside the heap.
	if err := checkMappable(2 * int(size)); err != nil {
		return err
	}
	if err := unix.Madvise(allocateUntouched(int(size)), unix.MADV_HUGEPAGE); err != nil {
		return fmt.Errorf("request huge pages for %d bytes: %w", size, err)
	}
	return nil
}

// CollapseProgramPages asks the kernel to map the program's code and constants with huge pages. Each request runs code
// all over them, mostly after another process has had the processor. Kernels before 6.1, and many file systems, refuse.
func CollapseProgramPages() error {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil {
			return fmt.Errorf("parse mapping %q: %w", line, err)
		}
		if !strings.HasSuffix(line, " "+executable+"\n") || strings.Contains(permissions, "w") {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE); errno != 0 {
			return fmt.Errorf("request huge pages for %d bytes of the program: %w", end-start, errno)
		}
	}
	return nil
}

// checkMappable returns an error if a resource limit or the overcommit policy refuses size
// bytes. The same refusal is fatal for an allocation on the heap.
func checkMappable(size int) error {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map %d bytes: %w", size, err)
	}
	return unix.Munmap(mapping)
}

// allocateUntouched returns size bytes of heap with undefined content. strings.Builder does not
// clear its buffer. make writes every page if any part of the range has been in use.
func allocateUntouched(size int) []byte {
	var builder strings.Builder
	builder.Grow(size)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), size)
}
