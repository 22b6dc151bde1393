//go:build !amd64 || purego

package sha256batch

const hasKernel = false

func compressBlocks(*laneState, *[LaneCount]*byte, int, int) {
	panic("sha256batch: this platform has no vector kernel")
}
