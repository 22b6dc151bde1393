//go:build !purego

package record

import "golang.org/x/sys/cpu"

var hasVectorKernel = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI

// wordPermutation moves the first 4 bytes of each of 10 slots into one 32-bit lane.
var wordPermutation = func() (indexes [64]byte) {
	for index := range indexes {
		indexes[index] = byte(index/4*slotSize + index%4)
	}
	return indexes
}()

func compactSlots(slots *[slotsSize]byte, aliases *aliasBuffer) (count uint32, hasLostSlot bool) {
	if hasVectorKernel {
		return compactSlotsAVX512(slots, aliases, &wordPermutation)
	}
	return compactSlotsGeneric(slots, aliases)
}

//go:noescape
func compactSlotsAVX512(slots *[slotsSize]byte, aliases *aliasBuffer, permutation *[64]byte) (count uint32, hasLostSlot bool)
