//go:build !amd64 || purego

package record

func compactSlots(slots *[slotsSize]byte, aliases *aliasBuffer) (count uint32, hasLostSlot bool) {
	return compactSlotsGeneric(slots, aliases)
}
